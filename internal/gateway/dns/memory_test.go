package dns

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

func TestAllStrangersTogetherLeaveOnlySoMuchUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, packet := newHugeRig(t)
		leftUnreadBy := func(strangers int) int64 {
			ctx, hangUp := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer hangUp()
			held := new(atomic.Int64)
			for i := range strangers {
				connection := withBacklog(ctx, nil)
				for range 4 {
					r := httptest.NewRequestWithContext(connection, http.MethodPost, dohPath, bytes.NewReader(packet))
					r.Header.Set("Content-Type", dohType)
					r.RemoteAddr = fmt.Sprintf("[2001:db8:%x::1]:1", strangers+i)
					go s.serveRequest(stalledStream{httptest.NewRecorder(), held, ctx.Done()}, r)
					synctest.Wait()
				}
			}
			return held.Load()
		}
		if held := leftUnreadBy(320); held > 64<<20 {
			t.Errorf("the gateway holds %d MiB", held>>20)
		}
		if held := leftUnreadBy(1); held < maxUnread/2 {
			t.Errorf("once those have gone, another stranger is sent only %d bytes", held)
		}
	})
}

func TestACacheHoldsFewerNamesIfTheyAreLarge(t *testing.T) {
	const names = 100
	registry := &fake{more: map[string]string{}}
	for i := range names {
		registry.more[fmt.Sprintf("n%d.ark", i)] = ";" + strings.Repeat("x", 4000)
	}
	s := must(newServer(Config{Client: registry, Key: newKey(t), CacheFor: time.Hour, CacheNames: names}))
	go s.runWorker(t.Context())
	for name := range registry.more {
		must(s.exchange(t.Context(), must(request(name+".", dns.TypeA).Pack()), origin{overTCP, addrOf("127.0.0.1:1")}))
	}
	held := 0
	for name := range registry.more {
		entry, _ := s.cache.get(name)
		held += len(entry.data)
	}
	if held == 0 || held > names*1200 {
		t.Errorf("a cache for %d names holds %d bytes", names, held)
	}
}
