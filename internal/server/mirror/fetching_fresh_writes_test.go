package mirror

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestAHundredAddressesCannotKeepAMirrorFromFetchingANewcomersFreshWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, names := newRecent(), 0
		isFetched := func(source *admit.Source) bool {
			names++
			return len(r.request(0, []lack{{record.Slot{Name: record.HashName(fmt.Sprint(names)), Version: 2}, source}})) > 0
		}
		for range 100 {
			for source := new(admit.Source); isFetched(source); {
			}
		}
		if !isFetched(new(admit.Source)) {
			t.Error("the newcomer's certificate is not asked for")
		}
	})
}
