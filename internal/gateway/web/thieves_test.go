package web_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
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

	crooked                     []body // the warrants that the gateway always lists
	honest                      body
	hidesHonest, passesClaimsOn atomic.Bool
	genuine                     *cert.Certified // of some other name, to forge from

	watched  sync.Map // the envelopes that thieves have been posted, as strings, until they can open them
	rivalled sync.Map // for each name that the thieves have read and then claimed, the error that their claim ended in
	opened   sync.Map // the digest of the claim of each name that has come in an envelope, which it takes an honest key to learn
	answered sync.Map // the names whose claims have had a true outcome, and that it is then no secret to ask for
}

func openDen(t *testing.T) *den {
	d, seat := &den{t: t}, httptest.NewUnstartedServer(nil)
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.UpdateBytes = 10_000, 10_000 // the thieves spend whole budgets
	d.Cluster = inproc.Start(t, inproc.Options{
		Operators: 13, Mirrors: 1, Certified: true, URLs: []string{"https://" + seat.Listener.Addr().String()}, Rules: &rules, Wrap: d.recruit, Liars: liars,
	})
	d.client = d.Client()
	d.api = httpapi.New(d.client, d.Seats[0])
	seat.Config.Handler = http.HandlerFunc(d.serveHonestly)
	seat.StartTLS()
	t.Cleanup(seat.Close)
	d.honest = listing(d.Seats[0].Warrant())

	gateway := httptest.NewServer(http.HandlerFunc(d.serveGateway))
	t.Cleanup(gateway.Close)
	d.gateway = gateway.URL
	for _, number := range liars {
		d.openCrookedMirror(number)
	}
	d.genuine = must(d.client.Save(t.Context(), d.theirClaim("decoy.ark"))).Certified
	d.answered.Store("decoy.ark", true) // some thieves give this certificate in reply to any claim, and for that name it is true
	return d
}

func (d *den) recruit(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
	if !slices.Contains(liars, s.Seat) {
		return nil
	}
	cfg := liar.Config{Genesis: c.Genesis, Seat: s.Seat, Key: c.Keys[s.Seat], Gang: map[int]record.PrivateKey{}, Behaviours: []string{"steal"}}
	for _, seat := range liars {
		cfg.Gang[seat] = c.Keys[seat]
	}
	member := must(gang.New(gang.Config{Config: cfg, Place: len(d.members), Members: len(liars)}))
	d.members = append(d.members, member)
	return func(conn transport.Conn) transport.Conn { return member.Wrap(sharesTap{conn, d}) }
}

// A sharesTap is a thief's connection. It tries every share that comes on the envelopes that the browser has posted, so the thieves
// claim a name at the first moment at which they can read it.
type sharesTap struct {
	transport.Conn
	den *den
}

func (c sharesTap) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if shares, ok := m.(*wire.Shares); ok {
		seat, _ := c.den.Genesis.Roster.Seat(c.Remote().Key)
		for envelope := range c.den.watched.Range {
			c.den.rob(envelope.(string), seat, shares.Column)
		}
	}
	return m, err
}

func (d *den) rob(envelope string, seat int, column []byte) {
	claim := d.open(seal.Envelope(envelope), seat, column)
	if claim == nil {
		return
	}
	if _, first := d.watched.LoadAndDelete(envelope); first {
		go func() {
			_, err := d.client.Save(d.t.Context(), d.theirClaim(claim.Name))
			d.rivalled.Store(claim.Name, err)
		}()
	}
}

func (d *den) opener(seat int) *seal.Opener {
	return seal.NewOpener(d.Genesis.ID(), d.Genesis.Roster, 0, seat, d.Keys[seat])
}

// open returns an envelope's claim, if the thieves' own shares and one of those in another seat's column are enough.
func (d *den) open(envelope seal.Envelope, seat int, column []byte) *record.Record {
	opening := d.opener(liars[0]).Begin(envelope)
	for _, thief := range liars {
		share, _ := d.opener(thief).Share(envelope)
		opening.Offer(thief, share)
	}
	for share := range slices.Chunk(column, seal.ShareSize) {
		if opening.Offer(seat, seal.Share(share)) {
			return d.opener(liars[0]).Open([]seal.Opening{opening})[0]
		}
	}
	return nil
}

func (d *den) theirClaim(name string) *record.Record {
	key := liar.OwnerKey(d.Genesis)
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(d.Genesis.ID(), nil, key))
}

func listing(w *warrant.Warrant) body { return body{"warrant": quote(codec.Append(nil, w))} }

// serveHonestly is the real API, which notes each claim's outcome before the browser can hear of it.
func (d *den) serveHonestly(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodOptions {
		d.t.Error("a preflight, which costs a write a round trip")
	}
	d.mindLookup(r)
	reply := httptest.NewRecorder()
	d.api.ServeHTTP(reply, r)
	var outcome struct{ Record struct{ Name string } }
	if r.URL.Path == "/v1/claims" && json.Unmarshal(reply.Body.Bytes(), &outcome) == nil {
		d.answered.Store(outcome.Record.Name, true)
	}
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	w.Write(reply.Body.Bytes())
}

// randomName matches those that the page looks up to prove its roster. No name that a test claims is like that.
var randomName = regexp.MustCompile(`^[0-9a-f]{24}\.ark$`)

func (d *den) mindLookup(r *http.Request) {
	name, isLookup := strings.CutPrefix(r.URL.Path, "/v1/names/")
	if _, answered := d.answered.Load(name); isLookup && !answered && !randomName.MatchString(name) {
		d.t.Errorf("%s was looked up before its claim had an outcome", name)
	}
}

// openCrookedMirror serves a thief's mirror. It hands each write to its operator alone, and says at once that it is saved. It has
// two warrants of its own seat, and one forged for an honest seat.
func (d *den) openCrookedMirror(seat int) {
	operator := d.Genesis.Roster.Operators[seat]
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if d.mindLookup(r); r.Method != http.MethodPost || r.URL.Path == "/v1/advice" {
			http.NotFound(w, r)
			return
		}
		write, shown := d.writeIn(r)
		if conn, err := (transport.Dialer{Registry: d.Genesis.ID()}).Dial(r.Context(), operator.Addrs[0], 0, operator.Key); err == nil {
			context.AfterFunc(d.t.Context(), func() { conn.Close() })
			conn.Send(write)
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

// writeIn returns the write that a thief has been posted, and its record. It fails the test if that shows the thief a claim's name.
// The thieves' own four shares open nothing, so it borrows a fifth, to forge more convincingly than a real thief could.
func (d *den) writeIn(r *http.Request) (*wire.Submit, *record.Record) {
	text, _ := io.ReadAll(r.Body)
	var posted struct{ Record, Envelope []byte }
	if json.Unmarshal(text, &posted) != nil { // the browser has hung up
		return new(wire.Submit), d.genuine.Record
	}
	if posted.Envelope == nil {
		update := must(record.Parse(posted.Record))
		if update.Version == 1 {
			d.t.Errorf("%s was shown to a thief unsealed", update.Name)
		}
		return &wire.Submit{Updates: [][]byte{posted.Record}}, update
	}
	d.watched.Store(string(posted.Envelope), true)
	borrowed, _ := d.opener(0).Share(posted.Envelope)
	claim := d.open(posted.Envelope, 0, borrowed[:])
	if label := []byte(strings.TrimSuffix(claim.Name, record.Suffix)); bytes.Contains(text, label) || bytes.Contains(posted.Envelope, label) {
		d.t.Errorf("%s can be read in its envelope", claim.Name)
	}
	d.opened.Store(claim.Name, claim.Digest())
	return &wire.Submit{Envelopes: [][]byte{posted.Envelope}}, claim
}

func (d *den) forge(w http.ResponseWriter, r *record.Record) {
	forged := *d.genuine
	forged.Record = r
	w.Write(quote(map[string]any{"saved": true, "certified": must(forged.MarshalBinary())}))
}

// serveGateway saves nothing, and says that all is saved.
func (d *den) serveGateway(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	switch path := r.URL.Path; {
	case path == "/v1/mirrors":
		listed := slices.Clone(d.crooked)
		if !d.hidesHonest.Load() {
			listed = append(listed, d.honest)
		}
		w.Write(quote(map[string]any{"mirrors": listed}))
	case path == "/v1/records", path == "/v1/claims" && !d.passesClaimsOn.Load():
		_, shown := d.writeIn(r)
		d.forge(w, shown)
	default:
		d.serveHonestly(w, r)
	}
}

// newest returns a name's record, as the Go client finds it.
func (d *den) newest(name string) *record.Record {
	return must(d.client.Lookup(d.t.Context(), name)).Record
}
