package operator_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A forged claim is found out only after every operator has stored and opened it. Whoever brings many must be stopped, but not a
// gateway, which cannot read what it passes on and makes a connection for each.
func TestForgersOfClaimsAreFinedAndGatewaysAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const forgeries, forger, gateway = 40, 1, 2
		limits := admit.Default()
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		key, sealer := record.GenerateKey(), seal.NewSealer(c.Genesis.ID(), c.Genesis.Roster)
		forged := func(count int) *wire.Submit {
			m := new(wire.Submit)
			for range count {
				content := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public()), Data: []byte(rand.Text())}
				claim, _ := content.Sign(record.Digest{}, nil, key) // for another registry
				m.Envelopes = append(m.Envelopes, sealer.Seal(claim))
			}
			return m
		}
		refusal := func(from byte, count int) wire.Reason {
			return knock(t, c, from, transport.Dialer{}, forged(count)).(*wire.Refusal).Reason
		}

		if reason := refusal(forger, forgeries); reason != wire.BadSignature {
			t.Fatal(reason.Err())
		}
		synctest.Wait()
		if reason := refusal(forger, 1); reason != wire.Overloaded {
			t.Errorf("after %d forgeries, the operators still open the forger's next: %v", forgeries, reason.Err())
		}
		for passed := range forgeries {
			if reason := refusal(gateway, 1); reason != wire.BadSignature {
				t.Fatalf("after passing on %d forgeries, a gateway is refused: %v", passed, reason.Err())
			}
		}
	})
}
