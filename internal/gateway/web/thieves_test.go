package web_test

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A den is a registry in which all that can lie does: four operators that steal, their four mirrors, and the gateway. The
// gateway shows the browser one honest mirror at most.
type den struct {
	*inproc.Cluster
	t       *testing.T
	client  *client.Client
	api     http.Handler
	gateway string // its URL
	members []*gang.Member

	crooked     []body // the warrants that the gateway always lists
	honest      body
	hidesHonest atomic.Bool
	genuine     *cert.Certified // of some other name, to forge from

	ripe, revealed sync.Map // the notices that the honest mirror has seen ripen, and the names that it is then no secret to know
	noticed        sync.Map // the notices that have reached an honest operator
}

func openDen(t *testing.T) *den {
	d, seat := &den{t: t}, httptest.NewUnstartedServer(nil)
	rules := roster.DefaultRules()
	rules.NoticeMS = int(roster.MaxNotice.Milliseconds()) // the honest must keep up, even on a busy machine
	rules.ClaimBytes, rules.UpdateBytes = 10_000, 10_000  // the thieves spend whole budgets
	d.Cluster = inproc.Start(t, inproc.Options{
		Operators: 13, Mirrors: 1, Certified: true, URLs: []string{"https://" + seat.Listener.Addr().String()}, Rules: &rules, Wrap: d.recruit,
	})
	d.client = d.Client()
	d.api = httpapi.New(d.client, d.Seats[0])
	seat.Config.Handler = http.HandlerFunc(d.serveHonestly)
	seat.StartTLS()
	t.Cleanup(seat.Close)
	d.honest = listing(d.Seats[0].Warrant)

	gateway := httptest.NewServer(http.HandlerFunc(d.serveGateway))
	t.Cleanup(gateway.Close)
	d.gateway = gateway.URL
	for _, number := range liars {
		d.openCrookedMirror(number)
	}
	d.genuine = must(d.client.Save(t.Context(), d.theirClaim("decoy.ark"))).Certified
	return d
}

func (d *den) recruit(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
	if !slices.Contains(liars, s.Seat) {
		return func(conn transport.Conn) transport.Conn { return noticeTap{conn, d} }
	}
	cfg := liar.Config{Genesis: c.Genesis, Seat: s.Seat, Key: c.Keys[s.Seat], Gang: map[int]record.PrivateKey{}, Behaviours: []string{"steal"}}
	for _, seat := range liars {
		cfg.Gang[seat] = c.Keys[seat]
	}
	member := must(gang.New(gang.Config{Config: cfg, Place: len(d.members), Members: len(liars)}))
	d.members = append(d.members, member)
	return member.Wrap
}

type noticeTap struct {
	transport.Conn
	den *den
}

func (c noticeTap) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if given, ok := m.(*wire.Notices); ok {
		for _, notice := range given.Notices {
			c.den.noticed.Store(notice, true)
		}
	}
	return m, err
}

// contested reports whether the gang has given notice of a claim of its own. It sends the claim only while it could still win.
func (d *den) contested(name string) bool {
	_, noticed := d.noticed.Load(wire.Shorten(d.theirClaim(name).Notice()))
	return noticed
}

func (d *den) theirClaim(name string) *record.Record {
	key := liar.OwnerKey(d.Genesis)
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(d.Genesis.ID(), nil, key))
}

func listing(w *warrant.Warrant) body { return body{"warrant": quote(codec.Append(nil, w))} }

// serveHonestly is the real API, which notes each notice that ripens before the browser can hear of it.
func (d *den) serveHonestly(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodOptions {
		d.t.Error("a preflight, which would make the claim late at the honest seat")
	}
	if r.URL.Path != "/v1/seat/notices" {
		d.api.ServeHTTP(w, r)
		return
	}
	var given struct {
		Notice record.Digest `json:"notice"`
	}
	json.NewDecoder(r.Body).Decode(&given)
	reply := httptest.NewRecorder()
	d.api.ServeHTTP(reply, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.Path, strings.NewReader(string(quote(given)))))
	if reply.Code == http.StatusOK {
		d.ripe.Store(given.Notice, true)
	}
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	w.Write(reply.Body.Bytes())
}

// openCrookedMirror serves a thief's mirror. It drops notices and says at once that they are ripe, hands each record to its
// operator alone, and says at once that it is saved. It has two warrants of its own seat, and one forged for an honest seat.
func (d *den) openCrookedMirror(seat int) {
	operator := d.Genesis.Roster.Operators[seat]
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		shown := recordIn(r)
		if shown == nil {
			w.Write(quote(map[string]int{"seat": seat, "stands_ms": 8000}))
			return
		}
		if _, ripe := d.ripe.Load(shown.Notice()); shown.Version == 1 && !ripe {
			d.t.Errorf("%s was shown to a thief before an honest seat had its notice", shown.Name)
		}
		d.revealed.Store(shown.Name, true)
		if conn, err := (transport.Dialer{Registry: d.Genesis.ID()}).Dial(r.Context(), operator.Addrs[0], 0, operator.Key); err == nil {
			context.AfterFunc(d.t.Context(), func() { conn.Close() })
			conn.Send(&wire.Submit{First: true, Records: [][]byte{shown.Bytes()}})
		}
		if seat%2 == 0 {
			shown = d.genuine.Record // the certificate then verifies, but is of another name
		}
		d.forge(w, shown)
	}))
	d.t.Cleanup(server.Close)
	own := warrant.Warrant{Mirror: record.GenerateKey().Public(), Expires: uint64(time.Now().AddDate(0, 0, 1).Unix()), URL: server.URL}
	second, forged := own, own.Sign(d.Genesis.ID(), d.Keys[seat])
	second.URL += "/"
	forged.Operator = d.Keys[seat+1].Public()
	d.crooked = append(d.crooked, listing(own.Sign(d.Genesis.ID(), d.Keys[seat])), listing(second.Sign(d.Genesis.ID(), d.Keys[seat])), listing(forged))
}

func recordIn(r *http.Request) *record.Record {
	var posted struct{ Record []byte }
	json.NewDecoder(r.Body).Decode(&posted)
	parsed, _ := record.Parse(posted.Record)
	return parsed
}

func (d *den) forge(w http.ResponseWriter, r *record.Record) {
	forged := *d.genuine
	forged.Record = r
	w.Write(quote(map[string]any{"saved": true, "certified": must(forged.MarshalBinary())}))
}

// serveGateway takes for itself any name that it is handed, saves nothing, and says that all is saved.
func (d *den) serveGateway(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	name, isLookup := strings.CutPrefix(r.URL.Path, "/v1/names/")
	if _, revealed := d.revealed.Load(name); isLookup && !revealed {
		d.t.Errorf("%s was looked up before it was claimed", name)
	}
	switch r.URL.Path {
	case "/v1/mirrors":
		listed := slices.Clone(d.crooked)
		if !d.hidesHonest.Load() {
			listed = append(listed, d.honest)
		}
		w.Write(quote(map[string]any{"mirrors": listed}))
	case "/v1/records":
		shown := recordIn(r)
		if shown.Version == 1 {
			d.revealed.Store(shown.Name, true)
			d.client.Save(d.t.Context(), d.theirClaim(shown.Name))
		}
		d.forge(w, shown)
	default:
		d.api.ServeHTTP(w, r)
	}
}

// newest returns a name's record, as the Go client finds it.
func (d *den) newest(name string) *record.Record {
	for {
		if result, err := d.client.Lookup(d.t.Context(), name); err == nil {
			return result.Record
		}
	}
}
