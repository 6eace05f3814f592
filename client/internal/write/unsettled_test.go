package write

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAnUnsettledClaimWithNoRoomIsNotTakenForANewOne(t *testing.T) {
	claim := func(n int, data string) *record.Record {
		return &record.Record{Content: record.Content{Name: fmt.Sprint("n", n, ".ark"), Data: []byte(data)}}
	}
	var u unsettled
	for n := range mostUnsettled + 1 {
		u.add([]*record.Record{claim(n, "")})
	}
	u.add([]*record.Record{claim(0, "; another claim of that name")})
	for _, n := range []int{0, mostUnsettled} {
		if !u.mayHaveDropped(&claim(n, "").Content) {
			t.Errorf("claim %d is forgotten", n)
		}
	}
	if len(u.byName) > mostUnsettled || u.mayHaveDropped(&claim(-1, "").Content) {
		t.Errorf("%d claims are kept, or a new one passes for a repetition", len(u.byName))
	}
}
