package updates

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
)

// twoServers returns a connection to each of two servers that have the same secrets, and take them from each other at
// once.
func (w *world) twoServers() (first, second *dns.Conn) {
	one, _ := w.serve(Config{idle: time.Nanosecond})
	other, _ := w.serve(Config{idle: time.Nanosecond})
	return dial(w.T, "tcp", one), dial(w.T, "tcp", other)
}

func TestAnUpdateThatOneServerHasSavedIsNotAppliedByAnother(t *testing.T) {
	w := newWorld(t)
	first, second := w.twoServers()
	w.expect(second, signed(adding("lan.a.ark. 5 A 192.0.2.1"), "acme"), "NOERROR") // It has read the history so far.
	wire := signed(adding("x.a.ark. 5 TXT hi"), "all")
	w.expect(first, wire, "NOERROR")
	w.set("; since replaced\n")
	w.expect(second, wire, "SERVFAIL")
	w.expectData("; since replaced\n")
	w.expect(second, signed(adding("y.a.ark. 5 TXT hi"), "all"), "NOERROR")
}

func TestAnUpdateThatOneServerHasRefusedIsNotAppliedByAnother(t *testing.T) {
	w := newWorld(t)
	first, second := w.twoServers()
	conditional := adding("x.a.ark. 5 TXT hi")
	conditional.NameUsed([]dns.RR{must(dns.NewRR("y.a.ark. TXT hi"))})
	wire := signed(conditional, "all")
	conditional.Extra, conditional.Id = nil, conditional.Id+1
	another := signed(conditional, "all")
	w.expect(first, wire, "NXDOMAIN")
	w.expect(first, another, "NXDOMAIN")
	w.set("y TXT hi\n")
	w.expect(second, wire, "SERVFAIL") // This makes it take the secret over.
	w.expect(second, another, "SERVFAIL")
	w.expectData("y TXT hi\n")
	w.expect(second, signed(adding("z.a.ark. 5 TXT hi"), "all"), "NOERROR")
}

func TestABusyServerKeepsItsSecretUntilAnotherStarts(t *testing.T) {
	w := newWorld(t)
	send := func(addr, want string) {
		t.Helper()
		w.expect(dial(t, "tcp", addr), signed(adding(fmt.Sprint("x.a.ark. 5 TXT ", time.Now().UnixNano())), "all"), want)
	}
	first, _ := w.serve(Config{idle: time.Hour})
	send(first, "NOERROR")
	second, _ := w.serve(Config{idle: time.Hour})
	for range 2 {
		send(second, "NOERROR")
		send(first, "SERVFAIL")
	}
}

func TestUpdatesThatWaitTogetherAreSavedAsOneVersion(t *testing.T) {
	w, writing, proceed := newWorld(t), make(chan struct{}), make(chan struct{})
	o := startOffline(faultfs.NewMemory())
	s := o.server
	s.cfg.Registry, s.cfg.Keys, s.cfg.AsOwner = w.client, []record.Signer{w.owner}, true
	s.writer.Registry = hooked{w.client, sync.OnceFunc(func() { close(writing); <-proceed })}
	verdicts := make([]error, 10)
	var tools sync.WaitGroup
	for i := range verdicts {
		m := adding(fmt.Sprintf("h%d.a.ark. 5 TXT hi", (i+1)/2)) // All but the first and the last come in pairs.
		m.NameNotUsed(m.Ns)
		must(0, m.Unpack(signed(m, "all")))
		tools.Go(func() { verdicts[i] = s.update(t.Context(), s.cfg.Secrets["all."], m) })
		<-writing
	}
	q := s.queues["a.ark"]
	dnstest.Eventually(t, "the others wait", func() bool { q.mu.Lock(); defer q.mu.Unlock(); return len(q.jobs) == 9 })
	close(proceed)
	tools.Wait()
	refused := slices.DeleteFunc(verdicts, func(err error) bool { return authority.RefusalOf(err).Rcode != dns.RcodeYXDomain })
	if r := w.newest(); r.Version != 3 || strings.Count(w.data(), "TXT") != 6 || len(refused) != 4 {
		t.Errorf("%d are refused, and version %d has\n%s", len(refused), r.Version, r.Data)
	}
}
