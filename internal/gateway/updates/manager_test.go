package updates

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
)

func TestAServerWithAManagersKeyEditsTheIncludedName(t *testing.T) {
	t.Parallel()
	w, manager := newWorld(t), record.GenerateKey()
	must(w.client.Claim(t.Context(), "plan", record.Sole(manager.Public()), []byte("old A 192.0.2.9\n"), manager))
	const line = "$INCLUDE plan.ark 1\n"
	own := line + "@ MX 10 mail\n*.users A 192.0.2.2\nsub DS 7 13 2 " + strings.Repeat("ab", 32)
	w.set(own)
	addr, _ := w.serve(Config{Keys: []record.Signer{manager}})
	conn := dial(t, "udp", addr)
	expect := func(m *dns.Msg, want string) {
		t.Helper()
		w.expect(conn, signed(m, "all"), want)
	}
	removing := func(text string) *dns.Msg {
		m := adding()
		m.RemoveRRset([]dns.RR{must(dns.NewRR(text))})
		return m
	}
	setOther := func(data string) {
		must(w.client.Set(t.Context(), must(w.client.Lookup(t.Context(), "b")).Record, []byte(data), w.owner))
	}

	setOther(line)
	expect(adding("www.a.ark. 5 A 192.0.2.1"), "REFUSED") // It would change b.ark too.
	setOther("")
	m := adding("www.a.ark. 86400 A 192.0.2.1")
	m.RRsetUsed([]dns.RR{must(dns.NewRR("a.ark. MX 1 x.")), must(dns.NewRR("old.a.ark. A 0.0.0.0"))})
	expect(m, "NOERROR")
	expect(removing("old.a.ark. A 0.0.0.0"), "NOERROR")
	expect(adding("sub.a.ark. 5 NS ns.example.org."), "NOERROR")
	for _, m := range []*dns.Msg{
		adding("a.ark. 300 MX 1 evil.example."), removing("a.ark. MX 1 x."), adding("a.ark. 5 MX 10 mail.a.ark."),
		adding("x.users.a.ark. 5 TXT hi"), adding("users.a.ark. 5 NS evil.example."),
	} {
		expect(m, "REFUSED")
	}
	w.expectData(own)
	served := must(zone.NewReader(w.client).Records(t.Context(), w.newest()))
	if len(served) != 5 || len(served.Set("sub.a.ark.", dns.TypeDS)) != 1 {
		t.Errorf("the name serves %v", served)
	}
	reply, _, err := (&dns.Client{Timeout: patience}).Exchange(new(dns.Msg).SetQuestion("www.a.ark.", dns.TypeA), addr)
	if got := fmt.Sprint(must(reply, err).Answer); got != "[www.a.ark.\t86400\tIN\tA\t192.0.2.1]" {
		t.Errorf("a tool reads back %s", got)
	}

	w.set("")
	expect(adding("late.a.ark. 5 A 192.0.2.1"), "NOTAUTH")
	asOwner := must(New(Config{
		Registry: w.client, Names: []string{"a.ark"}, Keys: []record.Signer{w.owner}, Dir: faultfs.NewMemory(), Timeout: patience,
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}))
	if err := asOwner.Check(t.Context()); !errors.As(err, new(*OwnersKeyError)) {
		t.Errorf("with the owner's key: %v", err)
	}
}
