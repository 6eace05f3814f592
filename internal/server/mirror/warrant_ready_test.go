package mirror_test

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestACertifiedMirrorIsNotReadyOnceItsWarrantsKeyIsReplaced(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, key := newStage(t), record.GenerateKey()
		c, watched, stopped := s.cluster, make(chan mirror.Health, 1), make(chan error)
		signed := warrant.Warrant{Mirror: key.Public(), Expires: uint64(time.Now().Add(time.Hour).Unix())}.Sign(c.Genesis.ID(), c.Keys[0])
		ctx, cancel := context.WithCancel(t.Context())
		defer func() { cancel(); <-stopped }()
		cfg := mirror.Config{
			Genesis: c.Genesis, FS: func(int) disk.FS { return s.disk }, Listener: c.Listen(), Limits: admit.Default(), Dial: c.Dial,
			Seat: relay.NewSeat(key, signed, 1, c.Genesis.Roster.Size()), Watch: func(h mirror.Health) { watched <- h },
		}
		go func() { stopped <- mirror.Run(ctx, cfg) }()
		health := <-watched
		if time.Sleep(10 * time.Second); health.Serving() != nil {
			t.Fatal(health.Serving())
		}
		c.Rekey(ctx, c.Client(), 0)
		if time.Sleep(20 * time.Second); health.Serving() == nil || health.Proving() != nil {
			t.Errorf("serving is %v, and proving is %v", health.Serving(), health.Proving())
		}
	})
}
