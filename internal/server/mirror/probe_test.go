package mirror_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
)

func TestAMirrorIsNotProvingWhileConnectedOperatorsSignNoStatement(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.claim()
		s.start(func(seat int, m wire.Message) wire.Message {
			if statement, ok := m.(*wire.Statement); ok && seat < 2 {
				return &wire.Refusal{ID: statement.ID, Reason: wire.NotReady}
			}
			return m
		})
		time.Sleep(10 * time.Second)
		health := s.health.Load().(mirror.Health)
		if health.Serving() != nil || health.Proving() == nil {
			t.Errorf("with two statements of four, serving is %v and proving is %v", health.Serving(), health.Proving())
		}
		s.use(faithful)
		time.Sleep(2 * time.Second)
		if err := health.Proving(); err != nil {
			t.Error("with all statements:", err)
		}
	})
}
