package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// The leader's process dies, and so does its successor's. Their machines close the connections.
func TestALeaderThatHasHungUpIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Operators: 7})
		key, writer := record.GenerateKey(), c.Client()
		claim := func(name string) {
			if _, err := writer.Claim(t.Context(), name, record.Sole(key.Public()), nil, key); err != nil {
				t.Fatal(err)
			}
		}
		claim("before.ark")
		c.Stop(0, 1)
		began := time.Now()
		claim("after.ark")
		if took, silence := time.Since(began), limits.Default().Patience/2; took >= silence {
			t.Errorf("a claim took %v, which is as long as a silence", took)
		}
	})
}
