package updates

import (
	"testing"

	"github.com/miekg/dns"
)

func TestATargetIsReadBackInTheCaseThatItWasGiven(t *testing.T) {
	w := newWorld(t)
	w.set("@ 300 MX 1 aspmx.l.example.com. ; aspmx.l.example.com. is the first\n")
	addr, _ := w.serve(Config{})
	conn := dial(t, "tcp", addr)
	for _, text := range []string{
		"a.ark. 300 IN MX 1 ASPMX.L.EXAMPLE.COM.", "shop.a.ark. 300 IN CNAME Shops.Example.NET.", "shop.a.ark. 300 IN CNAME shops.example.net.",
		"www.a.ark. 300 IN CNAME WWW.a.Ark.example.", "_sip._tcp.a.ark. 300 IN SRV 1 1 5060 SIP.a.ark.", "lab.a.ark. 300 IN NS NS1.Example.net.",
	} {
		rr := must(dns.NewRR(text))
		w.expect(conn, signed(adding(text), "all"), "NOERROR")
		reply, _, err := (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion(rr.Header().Name, rr.Header().Rrtype), addr)
		if got := append(must(reply, err).Answer, reply.Ns...); len(got) != 1 || got[0].String() != rr.String() {
			t.Errorf("%s is read back as %v, from\n%s", text, got, w.data())
		}
	}
}
