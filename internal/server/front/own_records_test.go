package front

import (
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAClaimantIsChargedOnlyForMoreBytesThanItHasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, _ := record.Content{Name: "large.ark", Version: 1, Owner: record.Sole(record.GenerateKey().Public()), Data: make([]byte, record.MaxData)}.With(nil)
		for envelopeBytes, want := range map[int]int{len(large.Bytes()) + 700: 0, 900: 3} {
			var bill Bill
			source := admit.NewSource(admit.Default())
			before := source.Claims.Left()
			bill.Add(&wire.Submit{Envelopes: [][]byte{make([]byte, envelopeBytes)}})
			bill.Charge(source, &wire.Outcome{Slot: large.Slot(), Certified: &cert.Certified{Record: large}})
			if charged := before - source.Claims.Left(); charged != want {
				t.Errorf("the outcome of an envelope of %d bytes costs %d claims, want %d", envelopeBytes, charged, want)
			}
		}
	})
}
