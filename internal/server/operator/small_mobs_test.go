package operator_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestThreeDozenAddressesThatAskForLargeHistoriesDoNotShutOutASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions, readers = 64, 40
		c := behindRelays(t, admit.Default())
		writeHistory(t, c, "large", versions, record.MaxData)
		writeHistory(t, c, "small", 1, 8)
		large := &wire.GetHistory{Slot: record.Slot{Name: record.HashName("large.ark"), Version: versions}}
		small := &wire.GetHistory{Slot: record.Slot{Name: record.HashName("small.ark"), Version: 1}}
		var all sync.WaitGroup
		for host := range byte(36) {
			all.Go(func() { pester(lasting(t, 10*time.Second), c, 10+host, large) })
		}
		time.Sleep(5 * time.Second)
		refused := make(chan struct{}, readers)
		for host := range byte(readers) {
			all.Go(func() {
				if _, served := knock(t, c, 100+host, transport.Dialer{}, small).(*wire.History); !served {
					refused <- struct{}{}
				}
			})
			time.Sleep(47 * time.Millisecond)
		}
		if all.Wait(); len(refused) > 0 {
			t.Errorf("%d of %d requests for a history of one version were refused", len(refused), readers)
		}
	})
}
