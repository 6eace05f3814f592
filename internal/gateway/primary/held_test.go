package primary

import (
	"slices"
	"testing"

	"github.com/miekg/dns"
)

func TestAHeldEditionIsNotTakenForAnotherOfItsSerial(t *testing.T) {
	for _, others := range [][]uint64{nil, {7}} {
		at := func(pages uint64) edition {
			return edition{serial: firstSerial + uint32(pages), pages: append([]uint64{pages}, others...)}
		}
		plain, held, otherwise := at(9), at(10).holding(map[string]uint64{"a.ark": 1}), at(10).holding(map[string]uint64{"b.ark": 1})
		for _, secondarys := range []edition{plain, held} {
			soa := new(Primary).soa(secondarys).(*dns.SOA)
			for _, primarys := range []edition{plain, held, otherwise} {
				got, found := heldBy(soa, []edition{primarys, at(11)})
				isKnowable := secondarys.held == nil || secondarys.held["a.ark"] == primarys.held["a.ark"]
				if found != isKnowable || found && (!slices.Equal(got.pages, secondarys.pages) || len(got.held) != len(secondarys.held)) {
					t.Errorf("a primary with %v takes %v for %v, %t", primarys, secondarys, got, found)
				}
			}
		}
	}
}
