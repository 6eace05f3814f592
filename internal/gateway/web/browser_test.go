package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var liars = []int{2, 5, 8, 11}

// TestPage drives the page in Chromium, against 13 operators of which 4 lie, through a mirror that can be made to lie too.
func TestPage(t *testing.T) {
	b := openBrowser(t)
	told := &twoFaced{said: map[[3]uint64]*wire.Batch{}}
	cluster := startCluster(t, told)
	owner := cluster.Client()
	m := &mirror{honest: httpapi.New(cluster.Client(), nil)}
	server := httptest.NewServer(m)
	defer server.Close()

	const hostile = `; <img src=x onerror="document.title='injected'"></pre><script>document.title='injected'</script>`
	alice, bob := record.GenerateKey(), record.GenerateKey()
	first := saved(t)(owner.Claim(t.Context(), "alice.ark", record.Sole(alice.Public()), []byte("@ A 192.0.2.1"), alice))
	second := saved(t)(owner.Set(t.Context(), &first, []byte("@ A 192.0.2.2\n"+hostile), alice))
	saved(t)(owner.Transfer(t.Context(), &second, record.Sole(bob.Public()), alice))
	// A starved liar may have had no turn to lie. It gets another write, but only once every lie so far has been caught.
	for i := 0; told.allCaught(t, owner).Len() < len(liars); i++ {
		if t.Log("a liar has not lied yet"); i == 20 {
			t.Fatal("a liar never lied")
		}
		saved(t)(owner.Claim(t.Context(), fmt.Sprint("bait", i), record.Sole(bob.Public()), nil, bob))
	}
	first.Owner = record.Sole(bob.Public())
	forged := must(first.Content.Sign(cluster.Genesis.ID(), nil, bob))

	b.navigate(server.URL)
	b.expect("#trusting", "Page and genesis file from "+server.Listener.Addr().String())
	b.expect("#fingerprint", cluster.Genesis.ID().String())

	t.Log("honest answers")
	b.lookUp("Alice", ".verdict.info", "Verified")
	b.expect(".facts", bob.Public().Checksummed())
	b.expect(".facts pre", hostile)
	b.match("#history", "(?s)v3.*Transferred.*v2.*Updated.*v1.*Claimed.*Every hash link")
	b.match(".ring", "(9|1[0-3])/13")
	b.holds(`document.querySelectorAll('.ring .seat.good').length >= 9 && !document.querySelector('#result img, #result script')`)
	b.tap("#forge")
	b.expect(".verdict.bad", "With one bit changed")
	m.lie("names/xn--.*", func(body) { t.Error("the page has shown a free name to the mirror") })
	b.lookUp("p\u0430ypal", ".verdict.good", "Verified")
	b.expect(".facts", "Nobody has ever claimed")
	b.expect(".lookalike", "looks like paypal.ark")
	b.lookUp("<b>", ".verdict.warn", "Not a name")

	t.Log("the live view")
	b.match("#agreement", "(9|1[0-3]) of 13 in step")
	b.expect("#convictions", "4 operators caught lying")
	b.holds(fmt.Sprintf(`[...document.querySelectorAll('#evidence b')].every(b => %s.some(seat => b.textContent == 'operator-' + seat))`, must(json.Marshal(liars))))

	t.Log("a mirror that lies")
	replayed := m.ask("/v1/names/alice.ark")["answer"]
	for _, lie := range []struct {
		edit         func(body)
		tone, reason string
	}{
		{func(reply body) { reply["answer"] = replayed }, "bad", "answers another question"},
		{inAnswer(func(a *cert.Answer) { a.Items[0].Record, a.Items[0].Certificate = forged, nil }), "bad", "not the one in the checkpoint"},
		{inAnswer(func(a *cert.Answer) { a.Items[0] = cert.Item{} }), "bad", "does not lead to the checkpoint's root"},
		{func(reply body) { reply["answer"] = quote("not base64!") }, "bad", "Forged"},
		{inAnswer(func(a *cert.Answer) { a.Statements = a.Statements[:8] }), "warn", "Not proven fresh"},
	} {
		m.lie("names/alice.ark", lie.edit)
		b.lookUp("alice.ark", ".verdict."+lie.tone, lie.reason)
		b.holds(fmt.Sprintf(`!document.querySelector('.ring .seat.good') && !!document.querySelector('.facts pre') == %v`, lie.tone == "warn"))
	}
	// Checkpoint 0 is authentic, and has no names. Only the operators' horizons show that it is too old.
	m.lie("(leaves|horizons)/0", func(reply body) {
		empty := new(cert.CertifiedCheckpoint)
		if reply["checkpoint"], reply["subtrees"] = quote(codec.Append(nil, empty)), []byte(`["AAA="]`); reply["answer"] != nil {
			inAnswer(func(a *cert.Answer) { a.Checkpoint, a.Items[0] = empty, cert.Item{} })(reply)
		}
	})
	b.lookUp("alice.ark", ".steps li.warn", "operators needed vouch for it")
	m.lie("names/alice.ark/history/.*", func(reply body) { reply["records"] = quote([]any{map[string]any{"encoded": forged.Bytes()}}) })
	b.lookUp("alice.ark", "#history .bad", "history is forged")
	m.lie("evidence", func(reply body) { reply["cases"] = quote([]any{map[string]any{"evidence": forged.Bytes(), "seat": 0}}) })
	b.expect("#convictions.bad", "did not verify")
	m.fraud.Store(nil)

	t.Log("a pinned genesis file")
	other := &roster.Genesis{Roster: must(roster.New("another", cluster.Genesis.Roster.Operators))}
	b.pin(other)
	b.expect("#trusting.bad", "not the one that you pinned")
	b.lookUp("alice.ark", ".verdict.bad", "bad signature")
	b.pin(cluster.Genesis)
	b.expect("#trusting", "your pinned genesis file")
	b.lookUp("alice.ark", ".verdict.info", "Verified")

	t.Log("a change to the roster, which the page remembers when the mirror hides it")
	current := cluster.Genesis.Roster
	newcomer := record.GenerateKey()
	next := must(current.Replace(liars[0], roster.Operator{
		Name: "newcomer", Key: newcomer.Public(), SealingKey: roster.SealingKeyOf(newcomer),
		OfflineKey: record.GenerateKey().Public(), Addrs: current.Operators[liars[0]].Addrs,
	}))
	saved(t)(owner.ChangeRoster(t.Context(), must(next.Sign(cluster.Genesis.ID(), current.Record, cluster.OfflineKeys...))))
	b.expect("#operators", "newcomer")
	dnstest.Eventually(t, "a checkpoint has no retired key", func() bool { return m.ask("/v1/names/alice.ark")["answer"] != nil })
	m.lie(".*", func(reply body) { delete(reply, "roster_changes") })
	b.reload()
	b.expect(".steps", "version 2, with 13 operators")

	t.Log("too few operators")
	cluster.Stop(0, 1, 3, 4, 6)
	b.lookUp("alice.ark", ".verdict.warn", "Not proven fresh")
	b.expect("#operators li", "unreachable")
}

// twoFaced notes who has really delivered two batches under one number to honest operators.
type twoFaced struct {
	mu    sync.Mutex
	said  map[[3]uint64]*wire.Batch // the first, by seat, epoch and number
	seats roster.Set
}

// allCaught lets the last write reach a checkpoint, demands evidence against all who have lied, and returns them.
func (f *twoFaced) allCaught(t *testing.T, c *client.Client) roster.Set {
	time.Sleep(1500 * time.Millisecond)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		var caught roster.Set
		for _, e := range must(c.Evidence(t.Context())) {
			caught = caught.With(e.Seat())
		}
		f.mu.Lock()
		lied := f.seats
		f.mu.Unlock()
		if lied&^caught == 0 {
			return lied
		}
		if time.Now().After(deadline) {
			t.Fatalf("seats %013b lied, but only %013b were caught", lied, caught)
		}
	}
}

// A tap is an honest operator's connection. Operators pass on only the newest header of each seat, so whether two of them ever
// compare a two-faced batch is a matter of timing. The tap leaves nothing to that: it delivers the other face next.
type tap struct {
	transport.Conn
	*twoFaced
	otherFace *wire.Batch
}

func (c *tap) Recv() (wire.Message, error) {
	if b := c.otherFace; b != nil {
		c.otherFace = nil
		return b, nil
	}
	m, err := c.Conn.Recv()
	if b, ok := m.(*wire.Batch); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		id := [3]uint64{uint64(b.Header.Seat), b.Header.Epoch, b.Header.Number}
		if first, known := c.said[id]; !known {
			c.said[id] = b
		} else if first.Header.Signature != b.Header.Signature {
			c.seats, c.otherFace = c.seats.With(b.Header.Seat), first
		}
	}
	return m, err
}

// startCluster returns a registry whose liars are at work.
func startCluster(t *testing.T, told *twoFaced) *inproc.Cluster {
	var gang []*liar.Liar
	cluster := inproc.Start(t, inproc.Options{Operators: 13, Liars: liars, Wrap: func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		keys := map[int]record.PrivateKey{}
		for _, seat := range liars {
			keys[seat] = c.Keys[seat]
		}
		if _, lies := keys[s.Seat]; !lies {
			return func(c transport.Conn) transport.Conn { return &tap{Conn: c, twoFaced: told} }
		}
		l := must(liar.New(liar.Config{Genesis: c.Genesis, Seat: s.Seat, Key: keys[s.Seat], Gang: keys, Behaviours: []string{"equivocate", "forge", "stale"}}))
		gang = append(gang, l)
		return l.Wrap
	}})
	for _, l := range gang {
		l.Start()
	}
	return cluster
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func saved(t *testing.T) func(*client.Outcome, error) record.Record {
	return func(outcome *client.Outcome, err error) record.Record {
		t.Helper()
		if err != nil {
			t.Fatal("not saved:", err)
		}
		return *outcome.Certified.Record
	}
}

// A mirror is the real HTTP API, but for the paths whose replies it edits.
type mirror struct {
	honest http.Handler
	fraud  atomic.Pointer[fraud]
}

type fraud struct {
	paths *regexp.Regexp
	edit  func(body)
}

type body map[string]json.RawMessage

func quote(value any) json.RawMessage { return must(json.Marshal(value)) }

func (m *mirror) lie(paths string, edit func(body)) {
	m.fraud.Store(&fraud{regexp.MustCompile("^/v1/" + paths + "$"), edit})
}

func (m *mirror) ask(url string) (reply body) {
	w := httptest.NewRecorder()
	m.honest.ServeHTTP(w, httptest.NewRequest(http.MethodGet, url, nil))
	must(0, json.Unmarshal(w.Body.Bytes(), &reply))
	return reply
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if f := m.fraud.Load(); f != nil && f.paths.MatchString(r.URL.Path) {
		if reply := m.ask(r.URL.String()); reply["status"] == nil {
			f.edit(reply)
			w.Write(quote(reply))
			return
		}
	}
	m.honest.ServeHTTP(w, r)
}

func inAnswer(edit func(*cert.Answer)) func(body) {
	return func(reply body) {
		var raw []byte
		var answer cert.Answer
		must(0, json.Unmarshal(reply["answer"], &raw))
		must(0, answer.UnmarshalBinary(raw))
		edit(&answer)
		reply["answer"] = quote(must(answer.MarshalBinary()))
	}
}

func (b *browser) pin(genesis *roster.Genesis) {
	path := filepath.Join(b.t.TempDir(), "genesis.json")
	must(0, os.WriteFile(path, quote(genesis), 0o600))
	b.upload("#pin", path)
}
