package updates

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/record"
)

func TestAnUpdateIsNotToldSavedForAServerThatHasLapsed(t *testing.T) {
	t.Parallel()
	w, hoster := newWorld(t), record.GenerateKey()
	claimHost := func() *record.Record {
		return must(w.client.Claim(t.Context(), "host", record.Sole(hoster.Public()), []byte("ns A 192.0.2.53"), hoster)).Certified.Record
	}
	host := claimHost()
	addr, _ := w.serve(Config{})
	conn := dial(t, "udp", addr)
	const line = "sub.a.ark. 60 NS ns.host.ark."
	update := func(want string, removes bool, lines ...string) {
		t.Helper()
		m := adding()
		if removes {
			m.RemoveRRset([]dns.RR{must(dns.NewRR(line))})
		}
		m.Ns = append(m.Ns, adding(lines...).Ns...)
		w.expect(conn, signed(m, "all"), want)
	}
	update("NOERROR", false, line)
	must(w.client.Release(t.Context(), host, hoster))
	claimHost()
	reply, _, err := (&dns.Client{Timeout: patience}).Exchange(new(dns.Msg).SetQuestion("sub.a.ark.", dns.TypeNS), addr)
	if must(reply, err).Rcode != dns.RcodeNameError {
		t.Errorf("a tool that compares sees %v", reply)
	}
	update("REFUSED", true, line)
	update("REFUSED", false, "new.a.ark. 60 NS ns.host.ark.")
	update("REFUSED", false, "new.a.ark. 60 NS ns2.host.ark.")
	update("NOERROR", true)
	update("NOERROR", false, line)
}
