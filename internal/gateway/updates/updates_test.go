package updates

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

const patience = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func valueOf(secret string) string {
	return base64.StdEncoding.EncodeToString([]byte("the test's secret named " + secret))
}

func keyOf(secret string) string {
	return fmt.Sprintf("key %q {\n\talgorithm hmac-sha256;\n\tsecret %q;\n};\n", secret, valueOf(secret))
}

var testSecrets = keyOf("all") + keyOf("acme") + keyOf("a") + keyOf("other") + `
grant other subdomain a.ark TXT;
grant a subdomain a.ark NS;
grant all subdomain ark ANY;
grant acme name _acme-challenge.a.ark TXT; # and its machines:
grant acme subdomain lan.a.ark A AAAA;`

// A world is a real registry, in which one owner has a.ark and b.ark.
type world struct {
	*testing.T
	cluster *inproc.Cluster
	client  *client.Client
	owner   record.PrivateKey
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, cluster: inproc.Start(t, inproc.Options{}), owner: record.GenerateKey()}
	w.client = w.cluster.Client()
	for _, name := range []string{"a", "b"} {
		must(w.client.Claim(t.Context(), name, record.Sole(w.owner.Public()), nil, w.owner))
	}
	return w
}

func (w *world) newest() *record.Record { return must(w.client.Lookup(w.Context(), "a")).Record }

func (w *world) set(data string) { must(w.client.Set(w.Context(), w.newest(), []byte(data), w.owner)) }

func (w *world) data() string { return string(w.newest().Data) }

func (w *world) expectData(want string) {
	w.Helper()
	if got := w.data(); got != want {
		w.Errorf("the data is\n%s\nwant\n%s", got, want)
	}
}

// serve runs a server for both names, and fills in what cfg leaves out.
func (w *world) serve(cfg Config) (addr string, stop func()) {
	if cfg.Registry == nil {
		cfg.Registry = w.cluster.Client()
	}
	if cfg.Dir == nil {
		cfg.Dir = faultfs.NewMemory()
	}
	if cfg.Timeout == 0 {
		cfg.Timeout = patience
	}
	if cfg.Keys == nil {
		cfg.Keys, cfg.AsOwner = []record.Signer{w.owner}, true
	}
	cfg.Names, cfg.Secrets = []string{"a.ark", "b.ark"}, must(ParseSecrets(testSecrets))
	cfg.Log, cfg.Metrics = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), cmp.Or[prometheus.Registerer](cfg.Metrics, prometheus.NewRegistry())
	ctx, cancel := context.WithCancel(w.Context())
	listening, ended := make(chan string), make(chan error, 1)
	go func() { ended <- must(New(cfg)).Serve(ctx, "127.0.0.1:0", func(addr string) { listening <- addr }) }()
	select {
	case addr = <-listening:
	case err := <-ended:
		w.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		cancel()
		<-ended
	})
	w.Cleanup(stop)
	return addr, stop
}

// adding returns an update of a.ark that adds records.
func adding(records ...string) *dns.Msg {
	m := new(dns.Msg).SetUpdate("a.ark.")
	for _, text := range records {
		m.Insert([]dns.RR{must(dns.NewRR(text))})
	}
	return m
}

func signedAt(m *dns.Msg, secret string, at time.Time) []byte {
	m.SetTsig(secret+".", dns.HmacSHA256, 3600, at.Unix())
	wire, _, err := dns.TsigGenerate(m, valueOf(secret), "", false)
	return must(wire, err)
}

func signed(m *dns.Msg, secret string) []byte { return signedAt(m, secret, time.Now()) }

func dial(t *testing.T, network, addr string) *dns.Conn {
	conn := must(dns.Dial(network, addr))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// receive returns the code of the next reply, and its TSIG error if it has one.
func receive(conn *dns.Conn) string {
	conn.SetReadDeadline(time.Now().Add(2 * patience))
	var reply dns.Msg
	must(0, reply.Unpack(must(conn.ReadMsgHeader(nil))))
	if t := reply.IsTsig(); t != nil && t.Error != 0 {
		return dns.RcodeToString[reply.Rcode] + " " + dns.RcodeToString[int(t.Error)]
	}
	return dns.RcodeToString[reply.Rcode]
}

func exchange(conn *dns.Conn, wire []byte) string {
	must(conn.Write(wire))
	return receive(conn)
}

func (w *world) expect(conn *dns.Conn, wire []byte, want string) {
	w.Helper()
	if got := exchange(conn, wire); got != want {
		w.Errorf("got %s, want %s", got, want)
	}
}

func TestNsupdate(t *testing.T) {
	nsupdate, w := dnstest.Need(t, "nsupdate"), newWorld(t)
	addr, _ := w.serve(Config{})
	const (
		top   = "; mine\n@ MX 10 mail\n"
		www   = "www 60 A 192.0.2.1\n  A 192.0.2.2 ; spare\n"
		alias = "ftp CNAME www\n"
		base  = top + www + alias
		add   = "add x.a.ark 5 TXT hi"
		added = base + "x 5 TXT \"hi\"\n"
	)
	// Each case starts from base, and wants either new data or an error. Commands are parted by "|".
	for _, c := range []struct{ secret, commands, want string }{
		{"all", add, added},
		{"all", "zone ark|" + add, added},
		{"all", "add X.A.ark 5 MX 1 Mail.A.ark", base + "x 5 MX 1 Mail.A.ark.\n"},
		{"all", `add x.a.ark 5 TXT "a;\"(\010$" b`, base + `x 5 TXT "a;\"(\010$" "b"` + "\n"},
		{"all", `add *.a.ark 5 TYPE4000 \# 2 beef`, base + `* 5 TYPE4000 \# 2 beef` + "\n"},
		{"all", `add x.a.ark 5 TYPE4000 \# 0`, "REFUSED"},
		{"all", "add www.a.ark 60 A 192.0.2.2", base},
		{"all", "add www.a.ark 9 A 192.0.2.3", top + alias + "www 9 A 192.0.2.1\nwww 9 A 192.0.2.2 ; spare\nwww 9 A 192.0.2.3\n"},
		{"all", "del www.a.ark A 192.0.2.1", top + alias + "www 60 A 192.0.2.2 ; spare\n"},
		{"all", "del www.a.ark A", top + alias},
		{"all", "del www.a.ark TXT|del a.ark SOA|del nothing.a.ark", base},
		{"all", "del a.ark NS localhost.|add a.ark 300 NS localhost.", base},
		{"all", "del a.ark", "; mine\n" + www + alias},
		{"all", "del ftp.a.ark|add ftp.a.ark 300 CNAME www.a.ark", base},
		{"all", "add ftp.a.ark 5 CNAME b.ark", top + www + "ftp 5 CNAME b.ark.\n"},
		{"all", "add ftp.a.ark 5 A 192.0.2.9|add www.a.ark 5 CNAME b.ark", base},

		{"all", "prereq yxdomain www.a.ark|prereq nxdomain x.a.ark|prereq yxrrset a.ark SOA|prereq nxrrset www.a.ark TXT|" + add, added},
		{"all", "prereq yxrrset www.a.ark A 192.0.2.2|prereq yxrrset www.a.ark A 192.0.2.1|" + add, added},
		{"all", "prereq yxrrset www.a.ark A 192.0.2.1|" + add, "NXRRSET"},
		{"all", "prereq yxrrset x.a.ark A 192.0.2.1|" + add, "NXRRSET"},
		{"all", "prereq yxrrset www.a.ark TXT|" + add, "NXRRSET"},
		{"all", "prereq nxrrset www.a.ark A|" + add, "YXRRSET"},
		{"all", "prereq yxdomain x.a.ark|" + add, "NXDOMAIN"},
		{"all", "prereq nxdomain www.a.ark|" + add, "YXDOMAIN"},

		{"all", "zone ark|" + add + "|add b.ark 5 TXT hi", "NOTZONE"},
		{"all", "zone www.a.ark|del www.a.ark", "NOTAUTH"},
		{"all", "zone c.ark|del c.ark", "NOTAUTH"},
		{"all", add + "|add a.ark 5 NS ns.example.org", "REFUSED"},
		{"all", `add \$ORIGIN.a.ark 5 TXT hi`, base + `\036origin 5 TXT "hi"` + "\n"},
		{"all", "add x.a.ark 5 NS ns.x.a.ark", "REFUSED"},
		{"all", "add x.a.ark 5 NS ns.x.a.ark|add ns.x.a.ark 5 A 192.0.2.9", base + "x 5 NS ns.x.a.ark.\nns.x 5 A 192.0.2.9\n"},
		{"all", "add x.a.ark 5 NS ns.unclaimed.ark", "REFUSED"},
		{"all", "add x.a.ark 5 NS ns.no--name.ark", "REFUSED"},
		{"all", "add x.a.ark 5 NS ns.b.ark", base + "x 5 NS ns.b.ark.\n"},
		{"all", "del www.a.ark|add www.a.ark 5 CNAME ftp.a.ark", "REFUSED"},
		{"all", "add a.ark 5 SOA a. b. 9999 9 9 9 9", "REFUSED"},
		{"all", "add a.ark 5 SOA a. b. 1 9 9 9 9|add www.a.ark 5 SOA a. b. 9999 9 9 9 9|" + add, added},
		{"all", "prereq yxrrset a.ark NS|prereq yxrrset a.ark NS localhost.|" + add, added},
		{"all", "add x.a.ark 5 TXT " + strings.Repeat(strings.Repeat("x", 250)+" ", 16), "REFUSED"},

		{"acme", "add _acme-challenge.a.ark 5 TXT hi", base + "_acme-challenge 5 TXT \"hi\"\n"},
		{"acme", "add pc.lan.a.ark 5 A 192.0.2.9", base + "pc.lan 5 A 192.0.2.9\n"},
		{"acme", "add _acme-challenge.a.ark 5 TXT hi|del www.a.ark A", "REFUSED"},
		{"acme", "add _acme-challenge.a.ark 5 CNAME b.ark", "REFUSED"},
		{"acme", "add x._acme-challenge.a.ark 5 TXT hi", "REFUSED"},
		{"acme", "add plan.a.ark 5 A 192.0.2.9", "REFUSED"},
		{"acme", "del lan.a.ark", "REFUSED"},
		{"", add, "REFUSED"},
		{"stranger", "zone a.ark|" + add, "NOTAUTH(BADKEY)"},
	} {
		w.set(base)
		cmd := exec.Command(nsupdate, "-v", "-t", "120")
		if c.secret != "" {
			cmd.Args = append(cmd.Args, "-k", dnstest.File(t, "key", keyOf(c.secret)))
		}
		cmd.Stdin = strings.NewReader("server " + strings.Replace(addr, ":", " ", 1) + "\n" + strings.ReplaceAll(c.commands, "|", "\n") + "\nsend\n")
		out, err := cmd.CombinedOutput()
		data := w.data()
		saved := err == nil && len(out) == 0 && data == c.want
		refused := string(w.newest().Data) == base && err != nil && strings.Contains(string(out), "update failed: "+c.want+"\n")
		if !saved && !refused {
			t.Errorf("%.200s: %v\n%s\nthe data is\n%s\nwant\n%s", c.commands, err, out, data, c.want)
		}
	}
}

func TestForgedAndMalformedUpdatesChangeNothing(t *testing.T) {
	w := newWorld(t)
	addr, _ := w.serve(Config{})
	update := func() *dns.Msg { return adding("x.a.ark. 5 TXT hi") }
	altered := func(alter func(*dns.Msg)) []byte {
		m := update()
		alter(m)
		return signed(m, "all")
	}
	tampered := func(alter func(*dns.Msg)) []byte {
		var m dns.Msg
		must(0, m.Unpack(signed(update(), "all")))
		alter(&m)
		return must(m.Pack())
	}
	// The holder of "acme" signs a message that will have two TSIG records, and then adds one that names "all".
	impostor := func() []byte {
		m, now := update(), time.Now().Unix()
		m.SetTsig("acme.", dns.HmacSHA256, 300, now)
		wire, _, err := dns.TsigGenerateWithProvider(m, twoRecordSigner{must(ParseSecrets(testSecrets)).keys()}, "", false)
		must(0, m.Unpack(must(wire, err)))
		return must(m.SetTsig("all.", dns.HmacSHA256, 300, now).Pack())
	}
	for what, c := range map[string]struct {
		wire []byte
		want string
	}{
		"a changed record": {tampered(func(m *dns.Msg) { m.Ns[0].Header().Ttl++ }), "NOTAUTH BADSIG"},
		"a shortened MAC":  {tampered(func(m *dns.Msg) { t := m.IsTsig(); t.MAC, t.MACSize = t.MAC[:32], 16 }), "NOTAUTH BADTRUNC"},
		"a stub of a MAC":  {tampered(func(m *dns.Msg) { t := m.IsTsig(); t.MAC, t.MACSize = t.MAC[:2], 1 }), "FORMERR"},
		"no MAC":           {tampered(func(m *dns.Msg) { t := m.IsTsig(); t.MAC, t.MACSize = "", 0 }), "FORMERR"},
		"a weaker hash":    {tampered(func(m *dns.Msg) { m.IsTsig().Algorithm = dns.HmacSHA1 }), "NOTAUTH BADKEY"},
		"an old signature": {signedAt(update(), "all", time.Now().Add(-30*time.Minute)), "NOTAUTH BADTIME"},
		"an early one":     {signedAt(update(), "all", time.Now().Add(30*time.Minute)), "SERVFAIL BADTIME"},
		"two signatures":   {impostor(), "FORMERR"},
		"half a message":   {signed(update(), "all")[:30], "FORMERR"},
		"only a header":    {signed(update(), "all")[:12], "FORMERR"},
		"no zone":          {altered(func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeA }), "FORMERR"},
		"another class":    {altered(func(m *dns.Msg) { m.Ns[0].Header().Class = dns.ClassCHAOS }), "FORMERR"},
		"a deletion's TTL": {altered(func(m *dns.Msg) { m.Ns[0].Header().Class = dns.ClassNONE }), "FORMERR"},
		"no data":          {altered(func(m *dns.Msg) { m.Ns = append(m.Ns, &dns.ANY{Hdr: *m.Ns[0].Header()}) }), "FORMERR"},
		"a NOTIFY":         {altered(func(m *dns.Msg) { m.Opcode = dns.OpcodeNotify }), "NOTIMP"},
	} {
		if got := exchange(dial(t, "udp", addr), c.wire); got != c.want {
			t.Errorf("%s: got %s, want %s", what, got, c.want)
		}
	}
	w.expectData("")

	must(w.client.Release(t.Context(), must(w.client.Lookup(t.Context(), "b")).Record, w.owner))
	w.expect(dial(t, "udp", addr), signed(new(dns.Msg).SetUpdate("b.ark."), "all"), "NOTAUTH")
	must(w.client.Transfer(t.Context(), w.newest(), record.Sole(record.GenerateKey().Public()), w.owner))
	w.expect(dial(t, "udp", addr), signed(update(), "all"), "NOTAUTH")
}

// twoRecordSigner signs a message as if it had one more additional record.
type twoRecordSigner struct{ authority.Keys }

func (s twoRecordSigner) Generate(message []byte, t *dns.TSIG) ([]byte, error) {
	binary.BigEndian.PutUint16(message[10:], 1)
	return s.Keys.Generate(message, t)
}

// hooked is a registry that calls beforeSet ahead of each write.
type hooked struct {
	*client.Client
	beforeSet func()
}

func (h hooked) With(o client.Options) *client.Client {
	h.beforeSet()
	return h.Client.With(o)
}

func TestAnUpdateIsAppliedOnce(t *testing.T) {
	w, dir, writing, proceed := newWorld(t), faultfs.NewMemory(), make(chan struct{}), make(chan struct{})
	addr, stop := w.serve(Config{Dir: dir, Registry: hooked{w.client, sync.OnceFunc(func() { close(writing); <-proceed })}})
	wire, tool := signedAt(adding("x.a.ark. 5 TXT hi"), "all", time.Now().Add(2*time.Second)), dial(t, "udp", addr)
	must(tool.Write(wire))
	<-writing
	must(tool.Write(wire)) // as if it had grown impatient
	w.expect(dial(t, "udp", addr), wire, "NOTAUTH BADTIME")
	close(proceed)
	if got := receive(tool); got != "NOERROR" {
		t.Fatal(got)
	}

	w.set("; since replaced\n")
	w.expect(tool, wire, "NOERROR") // as if the reply had been lost
	w.expect(dial(t, "tcp", addr), append([]byte{^wire[0]}, wire[1:]...), "NOTAUTH BADTIME")

	failing := adding("x.a.ark. 5 TXT hi")
	failing.NameUsed([]dns.RR{must(dns.NewRR("y.a.ark. TXT hi"))})
	failed, tool := signed(failing, "all"), dial(t, "udp", addr)
	w.expect(tool, failed, "NXDOMAIN")
	w.set("y TXT hi\n")
	w.expect(tool, failed, "NXDOMAIN")

	stop()
	addr, _ = w.serve(Config{Dir: dir})
	tool = dial(t, "udp", addr)
	w.expect(dial(t, "tcp", addr), wire, "NOTAUTH BADTIME")
	w.expect(tool, wire, "SERVFAIL") // its sender may still be waiting, and must not think that nothing was saved
	w.expectData("y TXT hi\n")
	w.expect(tool, signed(adding("x.a.ark. 5 TXT hi"), "all"), "NOERROR")
	w.expect(tool, signed(adding("lan.a.ark. 5 A 192.0.2.1"), "acme"), "NOERROR")
}

func TestAnUpdateIsNotAppliedAgainByAServerThatHasLostItsDirectory(t *testing.T) {
	w := newWorld(t)
	for _, lead := range []time.Duration{0, 3 * time.Second, 4 * time.Minute} { // of the tool's clock
		addr, stop := w.serve(Config{})
		wire := signedAt(adding("x.a.ark. 5 TXT hi"), "all", time.Now().Add(lead))
		first := exchange(dial(t, "udp", addr), wire)
		if (first == "NOERROR") != (lead < time.Minute) {
			t.Errorf("an update that is %v ahead gets %s", lead, first)
		}
		w.set("; since replaced\n")
		stop()

		addr, _ = w.serve(Config{})
		if again := exchange(dial(t, "udp", addr), wire); first == "NOERROR" && again != "SERVFAIL" {
			t.Errorf("the copy of an update that was %v ahead, and was saved, gets %s", lead, again)
		}
		w.expectData("; since replaced\n")
	}
}

// The time at which the server restarts is then no guide to what it has seen.
func TestAnUpdateIsRefusedAfterARestartThoughTheClockHasBeenSetBack(t *testing.T) {
	dir, began := faultfs.NewMemory(), time.Now()
	isNew := func(g *replayGuard, secret string, after time.Duration) bool {
		a := &arrival{mac: fmt.Sprint(after), signed: uint64(began.Add(after).Unix())}
		return must(g.admit(secret, a)) == a
	}
	if !isNew(must(openReplayGuard(dir, began)), "all.", 4*time.Minute) {
		t.Fatal("the update is refused the first time")
	}
	g := must(New(Config{Dir: dir, Metrics: prometheus.NewRegistry()})).replays
	g.opened = began
	if isNew(g, "all.", 4*time.Minute) {
		t.Error("the update is let through again")
	}
	if !isNew(g, "all.", 4*time.Minute+time.Second) || !isNew(g, "acme.", time.Second) {
		t.Error("a later update is refused, or another secret's")
	}
}

func TestAnUpdateKeepsTheCommentOfALineWhoseTTLItChanges(t *testing.T) {
	w := newWorld(t)
	w.set("www A 192.0.2.1 ; the primary\nwww TXT ( \"a;b\" ; one\n \"c\" ) ; two\n")
	addr, _ := w.serve(Config{})
	w.expect(dial(t, "tcp", addr), signed(adding("www.a.ark. 60 A 192.0.2.2", "www.a.ark. 60 TXT d"), "all"), "NOERROR")
	for _, line := range []string{"www 60 A 192.0.2.1 ; the primary\n", "www 60 TXT \"a;b\" \"c\" ; one ; two\n"} {
		if data := string(w.newest().Data); !strings.Contains(data, line) {
			t.Errorf("the data lacks %q:\n%s", line, data)
		}
	}
}

func TestAnUpdateKeepsTheCommentsOfARecordThatIsWrittenTwice(t *testing.T) {
	w := newWorld(t)
	addr, _ := w.serve(Config{})
	for i, ttl := range []string{"9", "60"} {
		w.set("www 9 A 192.0.2.1 ; one\nwww " + ttl + " A 192.0.2.1 ; two\n")
		w.expect(dial(t, "tcp", addr), signed(adding(fmt.Sprint("www.a.ark. 60 A 192.0.2.", 2+i)), "all"), "NOERROR")
		if data := string(w.newest().Data); strings.Count(data, "; one") != 1 || strings.Count(data, "; two") != 1 {
			t.Errorf("each comment should be there once:\n%s", data)
		}
	}
}

func TestAForgottenUpdateIsStillRefused(t *testing.T) {
	g := must(openReplayGuard(faultfs.NewMemory(), time.Unix(0, 0)))
	isNew := func(n uint64) bool {
		a := &arrival{mac: fmt.Sprint(n), signed: 1 + n/100}
		return must(g.admit("all.", a)) == a
	}
	for _, want := range []bool{true, false} {
		for n := range uint64(rememberedUpdates + 500) {
			if isNew(n) != want {
				t.Fatalf("update %d is new: %v", n, !want)
			}
		}
	}
	if held := len(g.recent["all."]); held > rememberedUpdates {
		t.Errorf("%d are held", held)
	}
}

func TestAnUpdateThatLosesIsJudgedAgain(t *testing.T) {
	w := newWorld(t)
	for rival, want := range map[string]struct{ code, data string }{
		"y TXT rival\n": {"NOERROR", "y TXT rival\nx 5 TXT \"hi\"\n"},
		"x TXT rival\n": {"YXDOMAIN", "x TXT rival\n"},
	} {
		w.set("")
		addr, _ := w.serve(Config{Registry: hooked{w.client, sync.OnceFunc(func() { w.set(rival) })}})
		m := adding("x.a.ark. 5 TXT hi")
		m.NameNotUsed(m.Ns)
		w.expect(dial(t, "tcp", addr), signed(m, "all"), want.code)
		w.expectData(want.data)
	}
}

func TestOneSecretCannotTakeEveryPlace(t *testing.T) {
	w, proceed := newWorld(t), make(chan struct{})
	addr, _ := w.serve(Config{Registry: hooked{w.client, func() { <-proceed }}})
	flood := dial(t, "udp", addr)
	for i := range maxWaiting + 1 {
		m := adding("lan.a.ark. 5 A 192.0.2.1")
		m.Id = uint16(i)
		must(flood.Write(signed(m, "acme")))
	}
	if got := receive(flood); got != "SERVFAIL" {
		t.Error(got)
	}
	w.expect(dial(t, "udp", addr), signed(new(dns.Msg).SetUpdate("b.ark."), "all"), "NOERROR")
	close(proceed)
}

func TestQueriesAndTransfers(t *testing.T) {
	dig, w := dnstest.Need(t, "dig"), newWorld(t)
	addr, _ := w.serve(Config{})
	w.set("www A 192.0.2.1")
	const soa = "a.ark. 0 IN SOA localhost. nobody.invalid. 2 600 300 604800 0"
	key := " -k " + dnstest.File(t, "key", keyOf("acme"))
	for query, want := range map[string]string{
		"a.ark SOA":          "ANSWER SECTION: " + soa,
		"x.A.ark SOA" + key:  "AUTHORITY SECTION: " + soa,
		"a.ark AXFR" + key:   soa + " www.a.ark. 300 IN A 192.0.2.1 a.ark. 300 IN NS localhost. " + soa,
		"a.ark IXFR=1" + key: soa + " www.a.ark.",
		"a.ark AXFR":         "Transfer failed",
		"www.a.ark A":        "ANSWER SECTION: www.a.ark. 300 IN A 192.0.2.1",
		"c.ark SOA":          "REFUSED",
		". SOA":              "REFUSED",
	} {
		out := must(exec.Command(dig, strings.Fields("+time=60 @"+strings.Replace(addr, ":", " -p ", 1)+" "+query)...).CombinedOutput())
		if got := strings.Join(strings.Fields(string(out)), " "); !strings.Contains(got, want) || strings.Contains(got, "verify") {
			t.Errorf("%s: want %q in\n%s", query, want, out)
		}
	}
}

// Tools race through two servers to replace one value, each on condition that it is still what they saw, while operators lose power: one at a time, and then so many
// that nothing can be saved. The name's history must agree with every reply.
func TestRepliesMatchTheHistoryWhileOperatorsFail(t *testing.T) {
	t.Run("one secret", func(t *testing.T) { raceThroughTwoServers(t, "all", "all") })
	t.Run("a secret each", func(t *testing.T) { raceThroughTwoServers(t, "all", "other") })
}

func raceThroughTwoServers(t *testing.T, secrets ...string) {
	w := newWorld(t)
	w.set("n TXT 0\n")
	first, _ := w.serve(Config{Timeout: 2 * time.Second})
	second, _ := w.serve(Config{Timeout: 2 * time.Second})
	var (
		tools         sync.WaitGroup
		replies       sync.Map // by the value that an update tried to write
		saved, failed atomic.Int64
		done          atomic.Bool
		known         atomic.Pointer[[]string] // the value in the last update that was saved or looked up
	)
	txt := func(value []string) []dns.RR {
		return []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: "n.a.ark.", Rrtype: dns.TypeTXT}, Txt: value}}
	}
	valueIn := func(r *record.Record) []string { return must(dns.NewRR(string(r.Data))).(*dns.TXT).Txt }
	known.Store(&[]string{"0"})
	for tool := range 8 {
		conn := dial(t, "tcp", []string{first, second}[tool%2])
		tools.Go(func() {
			for i := 0; !done.Load(); i++ {
				// A value names its own update, and then the value that the update requires.
				from := *known.Load()
				to := []string{fmt.Sprint(tool, "-", i), from[0]}
				m := adding()
				m.Used(txt(from))
				m.RemoveRRset(txt(from))
				m.Insert(txt(to))
				reply := exchange(conn, signed(m, secrets[tool%2]))
				replies.Store(to[0], reply)
				switch reply {
				case "NOERROR":
					saved.Add(1)
					known.Store(&to)
				case "SERVFAIL":
					failed.Add(1)
				default:
					if found, err := w.client.Lookup(t.Context(), "a"); err == nil {
						known.Store(new(valueIn(found.Record)))
					}
				}
			}
		})
	}
	finish := func() { done.Store(true); tools.Wait() }
	defer finish()
	await := func(count *atomic.Int64, more int64) {
		t.Helper()
		want := count.Load() + more
		dnstest.Eventually(t, "more updates are answered", func() bool { return count.Load() >= want })
	}
	await(&saved, 10)
	for _, seats := range [][]int{{0}, {3}, {1, 2}} {
		w.cluster.Stop(seats...)
		if len(seats) == 1 {
			await(&saved, 10)
		} else {
			await(&failed, 8)
		}
		w.cluster.Restart(seats...)
		must(0, w.cluster.AwaitLive(t.Context()))
		await(&saved, 10)
	}
	finish()

	last, found, previous, noted := "0", int64(0), []string{"0"}, []byte(nil)
	for _, r := range must(w.client.History(t.Context(), "a"))[2:] {
		value := valueIn(r)
		if slices.Equal(value, previous) && !bytes.Equal(r.Memo, noted) {
			noted = r.Memo // The version only gives a secret to a server.
			continue
		}
		noted, previous = r.Memo, value
		if reply, _ := replies.Load(value[0]); reply == "NOERROR" {
			found++
		} else if reply != "SERVFAIL" {
			t.Errorf("update %s was saved, and answered %v", value[0], reply)
		}
		if value[1] != last {
			t.Errorf("update %s required %s, and replaced %s", value[0], value[1], last)
		}
		last = value[0]
	}
	if found != saved.Load() {
		t.Errorf("%d updates were answered NOERROR, and the history has %d of them", saved.Load(), found)
	}
}

func TestSecretsFilesWithSlips(t *testing.T) {
	for text, want := range map[string]string{
		"# nothing":                                        "no key",
		keyOf("a") + keyOf("A."):                           "line 5: each key needs",
		keyOf("a") + "grant b name a.ark A;":               `no key named "b"`,
		keyOf("a") + "grant a name www A;":                 "not under .ark",
		keyOf("a") + "grant a name a.ark TEXT;":            "not a type",
		keyOf("a") + "/*\n*/ grant a name a.ark;":          "line 6: expected",
		keyOf("a") + "grant a name a.ark A":                "line 5: expected",
		testSecrets + "\n" + keyOf("b"):                    "b has no grant",
		keyOf("a"):                                         "a has no grant",
		strings.Replace(keyOf("a"), "sha256", "md5", 1):    "not supported",
		`key a { algorithm hmac-sha256; secret "AAAA"; };`: "at least 16 bytes",
	} {
		if _, err := ParseSecrets(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot %v, want %s", text, err, want)
		}
	}
	slashes := must(ParseSecrets(`key a { algorithm hmac-sha512; secret "` + strings.Repeat("/", 24) + `"; }; // all
		grant a subdomain ark ANY;`))["a."]
	if want := hmac.New(sha512.New, bytes.Repeat([]byte{0xff}, 18)); !hmac.Equal(slashes.MAC(nil), want.Sum(nil)) || !slashes.allows("x.a.ark.", dns.TypeANY) {
		t.Errorf("%+v", slashes)
	}
}

// The library alters these records when it unpacks them, or fails.
func TestRecordsThatTheLibraryMisreadsAreSavedExactly(t *testing.T) {
	w := newWorld(t)
	addr, _ := w.serve(Config{})
	records := func(sets ...map[uint16][]string) (all []dns.RR) {
		for _, set := range sets {
			for rrtype, values := range set {
				for _, value := range values {
					all = append(all, &dns.RFC3597{Hdr: dns.RR_Header{Name: "x.a.ark.", Rrtype: rrtype, Ttl: 5}, Rdata: value})
				}
			}
		}
		return all
	}
	portable := map[uint16][]string{
		dns.TypeURI:      {"00010001615c62", "00010001" + strings.Repeat("78", 1100)},
		dns.TypeCAA:      {"0001615c2200", "000161" + strings.Repeat("78", 300)},
		dns.TypeAMTRELAY: {"0a81cb00710f", "0a83016100"},
		dns.TypeHTTPS:    {"0001000003000201bb0006001000000000000000000000ffffc0000201"},
	}
	unportable := map[uint16][]string{dns.TypeCAA: {"0010" + strings.Repeat("61", 17)}, dns.TypeAPL: {""}, dns.TypeNULL: {""}}
	for _, network := range []string{"udp", "tcp"} {
		m := adding()
		m.Insert(records(portable))
		w.expect(dial(t, network, addr), signed(m, "all"), "NOERROR")
		saved := must(zone.Parse("a.ark", w.newest().Data))
		for _, rr := range records(portable) {
			if !saved.Has(rr) || len(saved) != len(records(portable)) {
				t.Errorf("over %s, %.100s is not in, or not alone with the others in:\n%s", network, rr, w.data())
			}
		}
		data := string(w.newest().Data)
		for _, rr := range records(unportable) { // An update cannot add these, but can remove them.
			data += rrtext.Line(rr) + "\n"
			m = adding()
			m.Insert([]dns.RR{rr})
			w.expect(dial(t, network, addr), signed(m, "all"), "REFUSED")
		}
		w.set(data)
		m = adding()
		m.Used(records(portable, unportable))
		m.Remove(records(portable, unportable))
		w.expect(dial(t, network, addr), signed(m, "all"), "NOERROR")
		w.expectData("")
	}
}

// Each of these is well formed, so only zone.Normalize stands between it and the name. The last would be gone again by the update's end.
func TestARecordThatCannotBeServedIsRefusedWithAllOfItsUpdate(t *testing.T) {
	w := newWorld(t)
	addr, _ := w.serve(Config{})
	for _, network := range []string{"udp", "tcp"} {
		for _, value := range []string{"MX 1 _x.b.", `CAA 0 is-sue "a"`, "SSHFP 1 1 abcd", "HTTPS 1 . mandatory=port", "DNSKEY 257 3 13 YWJj", "NS ."} {
			m := adding("ok.a.ark. 5 TXT hi", "x.a.ark. 5 "+value)
			if value == "NS ." {
				m.RemoveRRset(m.Ns[1:2])
			}
			w.expect(dial(t, network, addr), signed(m, "all"), "REFUSED")
			if saved := w.newest(); saved.Version != 1 {
				t.Fatalf("over %s, %s has saved:\n%s", network, value, saved.Data)
			}
		}
	}
}

// The library cannot read such a record. Its own reply has the opcode of a query, so that nsupdate does not even show the code.
func TestAnUpdateThatCannotBeReadIsAnsweredAsAnUpdateAndLogged(t *testing.T) {
	w, logged := newWorld(t), make(logLines, 1)
	addr, _ := w.serve(Config{Log: slog.New(slog.NewTextHandler(logged, nil))})
	for network, rrtype := range map[string]uint16{"udp": dns.TypeAAAA, "tcp": dns.TypeAAAA, "udp4": dns.TypeAMTRELAY, "tcp4": dns.TypeAMTRELAY} {
		m, conn := adding(), dial(t, network, addr)
		m.Insert([]dns.RR{&dns.RFC3597{Hdr: dns.RR_Header{Name: "x.a.ark.", Rrtype: rrtype, Ttl: 5}, Rdata: "0a81cb0071"}})
		must(conn.Write(signed(m, "all")))
		var reply dns.Msg
		if must(0, reply.Unpack(must(conn.ReadMsgHeader(nil)))); reply.Opcode != dns.OpcodeUpdate || reply.Rcode != dns.RcodeFormatError {
			t.Fatalf("over %s the reply is %v", network, &reply.MsgHdr)
		}
		if line := <-logged; !strings.Contains(line, "cannot be read") || !strings.Contains(line, dns.TypeToString[rrtype]) {
			t.Errorf("the log says: %s", line)
		}
	}
	w.expectData("")
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestACNAMEClashIsLoggedAndCounted(t *testing.T) {
	w, logged, metrics := newWorld(t), make(logLines, 3), prometheus.NewRegistry()
	w.set("www A 192.0.2.1\nftp CNAME www\n")
	addr, _ := w.serve(Config{Log: slog.New(slog.NewTextHandler(logged, nil)), Metrics: metrics})
	w.expect(dial(t, "tcp", addr), signed(adding("www.a.ark. 5 CNAME b.ark.", "ftp.a.ark. 5 TXT hi"), "all"), "NOERROR")
	if len(logged) != 2 || !strings.Contains(<-logged, "www.a.ark") || !strings.Contains(<-logged, "ftp.a.ark") {
		t.Error("the log does not name both records")
	}
	counted := 0.0
	for _, family := range must(metrics.Gather()) {
		if family.GetName() == "ark_updates_cname_clashes_total" {
			counted = family.Metric[0].Counter.GetValue()
		}
	}
	if counted != 2 {
		t.Errorf("%v are counted", counted)
	}
}

// A clock that has been set back makes a server take its start for earlier than updates that it has applied.
func TestAnUpdateIsNotAppliedAgainThoughTheDirectoryIsLostAndTheClockSetBack(t *testing.T) {
	w := newWorld(t)
	addr, stop := w.serve(Config{})
	at := time.Now()
	w.expect(dial(t, "tcp", addr), signedAt(adding("x.a.ark. 5 TXT older"), "all", at), "NOERROR")
	older, wire := w.newest().Data, signedAt(adding("x.a.ark. 5 TXT hi"), "all", at.Add(time.Second))
	w.expect(dial(t, "tcp", addr), wire, "NOERROR")
	stop()
	if noted := string(w.newest().Memo); strings.Contains(noted, "all") {
		t.Errorf("the memo names the secret: %s", noted)
	}
	setBack := func() *offlineServer {
		o := startOffline(faultfs.NewMemory())
		o.server.writer.Registry, o.server.cfg.AsOwner = w.client, true
		o.server.cfg.Registry, o.server.cfg.Keys, o.server.replays.opened = w.client, []record.Signer{w.owner}, time.Time{}
		o.server.takeOver(t.Context())
		o.server.queues["a.ark"].floors = floors{} // as if it had taken over by a clock that is far behind
		return o
	}
	for _, since := range []string{"; replaced\n", string(older)} {
		w.set(since)
		setBack().expect(t, wire, "SERVFAIL NOERROR")
		if got := string(w.newest().Data); got != since {
			t.Errorf("the copy has made the data\n%s", got)
		}
	}
	o := setBack()
	o.expect(t, signedAt(adding("lan.a.ark. 5 A 192.0.2.1"), "acme", at), "NOERROR NOERROR")
	o.expect(t, signed(adding("y.a.ark. 5 TXT later"), "all"), "NOERROR NOERROR")
}

func TestDeletingTheTopHostLeavesItsDelegation(t *testing.T) {
	w := newWorld(t)
	delegated := "@ NS ns.example.net.\n@ DS 1 13 2 " + strings.Repeat("ab", 32) + "\n"
	w.set(delegated)
	addr, _ := w.serve(Config{})
	deleting := func(rrtypes ...uint16) []byte {
		m := new(dns.Msg).SetUpdate("a.ark.")
		for _, rrtype := range rrtypes {
			m.RemoveRRset([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: "a.ark.", Rrtype: rrtype}}})
		}
		return signed(m, "all")
	}
	w.expect(dial(t, "tcp", addr), deleting(dns.TypeANY), "NOERROR")
	w.expectData(delegated)
	w.expect(dial(t, "tcp", addr), deleting(dns.TypeNS, dns.TypeDS), "NOERROR")
	w.expectData("")
}
