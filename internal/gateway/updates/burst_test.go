package updates

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
)

// A lateRegistry calls found between each lookup and its answer.
type lateRegistry struct {
	*client.Client
	found func()
}

func (r lateRegistry) Lookup(ctx context.Context, name string) (*client.Result, error) {
	defer r.found()
	return r.Client.Lookup(ctx, name)
}

func TestABurstIsOneVersionAndIsJudgedByALookupThatFollowsIt(t *testing.T) {
	w, found, proceed := newWorld(t), make(chan struct{}), make(chan struct{})
	s := startOffline(faultfs.NewMemory()).server
	s.cfg.Registry = lateRegistry{w.client, sync.OnceFunc(func() { close(found); <-proceed })}
	s.writer.Registry, s.cfg.Keys, s.cfg.AsOwner = w.client, []record.Signer{w.owner}, true
	var tools sync.WaitGroup
	send := func(host string, want int) {
		m := adding(host + ".a.ark. 5 TXT hi")
		m.NameNotUsed(m.Ns)
		must(0, m.Unpack(signed(m, "all")))
		tools.Go(func() {
			if err := s.update(t.Context(), s.cfg.Secrets["all."], m); authority.RefusalOf(err).Rcode != want {
				t.Errorf("the update of %s ends with %v", host, err)
			}
		})
	}
	send("first", dns.RcodeSuccess)
	<-found
	w.set("taken A 192.0.2.1\n")
	send("taken", dns.RcodeYXDomain)
	for i := range 28 {
		send(fmt.Sprint("h", i), dns.RcodeSuccess)
	}
	q := s.queues["a.ark"]
	dnstest.Eventually(t, "the others wait", func() bool { q.mu.Lock(); defer q.mu.Unlock(); return len(q.jobs) == 29 })
	close(proceed)
	tools.Wait()
	if r := w.newest(); r.Version != 3 || strings.Count(string(r.Data), "TXT") != 29 {
		t.Errorf("version %d has\n%s", r.Version, r.Data)
	}
}
