package operator_test

import (
	"crypto/rand"
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

func TestASourceOfSpoiltEnvelopesIsFined(t *testing.T) {
	for name, firstBad := range map[string]int{"every share": 0, "all but the seat's own": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const count, source, commitmentsAt = 40, 1, 40
				limits := admit.Default()
				c := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
				key, sealer, seats := record.GenerateKey(), seal.NewSealer(c.Genesis.ID(), c.Genesis.Roster), int(c.Genesis.Roster.Size())
				refusal := func(count int) wire.Reason {
					m := new(wire.Submit)
					for range count {
						content := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public()), Data: []byte(rand.Text())}
						e := sealer.Seal(must(content.Sign(c.Genesis.ID(), nil, key)))
						for seat := firstBad; seat < seats; seat++ {
							e[commitmentsAt+seats*sha256.Size+seat*seal.ShareSize] ^= 1
						}
						m.Envelopes = append(m.Envelopes, e)
					}
					return knock(t, c, source, transport.Dialer{}, m).(*wire.Refusal).Reason
				}
				began := time.Now()
				if reason := refusal(count); reason != wire.Spoilt {
					t.Fatal(reason.Err())
				}
				if took := time.Since(began); firstBad == 0 && took > 500*time.Microsecond {
					t.Errorf("the seat took %v, which is more than the round trip, so it has asked its peers", took)
				}
				time.Sleep(500 * time.Millisecond)
				if reason := refusal(1); reason != wire.Overloaded {
					t.Errorf("the source's next envelope is still looked at: %v", reason.Err())
				}
			})
		})
	}
}
