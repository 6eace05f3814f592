package updates

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/knownbug"
)

// twoServers returns a connection to each of two servers that have the same secrets.
func (w *world) twoServers() (first, second *dns.Conn) {
	one, _ := w.serve(Config{})
	other, _ := w.serve(Config{})
	return dial(w.T, "tcp", one), dial(w.T, "tcp", other)
}

func TestAnUpdateThatOneServerHasSavedIsNotAppliedByAnother(t *testing.T) {
	w := newWorld(t)
	first, second := w.twoServers()
	w.expect(second, signed(adding("lan.a.ark. 5 A 192.0.2.1"), "acme"), "NOERROR") // It has read the history so far.
	wire, delayed := signed(adding("x.a.ark. 5 TXT hi"), "all"), signed(adding("y.a.ark. 5 TXT hi"), "all")
	w.expect(first, wire, "NOERROR")
	w.set("; since replaced\n")
	w.expect(second, wire, "SERVFAIL")
	w.expectData("; since replaced\n")
	w.expect(second, delayed, "NOERROR")
}

func TestAnUpdateThatOneServerHasRefusedIsNotAppliedByAnother(t *testing.T) {
	knownbug.Expect(t, "update-replayed", "the refused update has been applied")
	w := newWorld(t)
	first, second := w.twoServers()
	conditional := adding("x.a.ark. 5 TXT hi")
	conditional.NameUsed([]dns.RR{must(dns.NewRR("y.a.ark. TXT hi"))})
	wire := signed(conditional, "all")
	w.expect(first, wire, "NXDOMAIN")
	w.set("y TXT hi\n")
	if exchange(second, wire); w.data() != "y TXT hi\n" {
		t.Error("the refused update has been applied")
	}
}
