package httpapi

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A public is a gateway that the seats do not trust, with callers at many addresses.
type public struct {
	*testing.T
	v       *cert.Verifier
	direct  *client.Client // does not go through the gateway
	key     record.PrivateKey
	network *wan.Memory
	addr    string
}

// The hosts of callers. A mob has those from mob upwards.
const honest, mob = 1, 2

func newPublic(t *testing.T, options inproc.Options) *public {
	options.Limits = new(admit.Default())
	cluster := inproc.StartSimulated(t, options)
	p := &public{T: t, direct: cluster.ClientWith(client.Config{Dial: cluster.DialFrom(1)}), key: record.GenerateKey(), network: new(wan.Memory)}
	listener := p.network.Listen()
	p.v, p.addr = p.direct.Verifier(), listener.Addr().String()
	go Serve(t.Context(), listener, New(cluster.ClientWith(client.Config{Dial: cluster.DialFrom(2)}), nil), admit.Default(), nil)
	return p
}

// ask makes a request from a host, which is a POST if it has a body. It returns the status, or 0 if the caller gave up first.
func (p *public) ask(host byte, patience time.Duration, path, body string) (status int, reply string) {
	caller := http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return p.network.Dial(ctx, netip.AddrFrom4([4]byte{127, 0, 2, host}), p.addr)
	}}}
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	response, err := caller.Do(must(http.NewRequest(method, "http://gateway"+path, strings.NewReader(body))))
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// serves fails the test unless an honest caller's request succeeds within a second.
func (p *public) serves(path, body string) {
	p.Helper()
	if status, reply := p.ask(honest, time.Second, path, body); status != http.StatusOK {
		p.Errorf("an honest caller of %s gets %d: %.200s", path, status, reply)
	}
}

// history returns the versions of a new name, oldest first, once they are in the ledger.
func (p *public) history(name string, versions int, data string) []*record.Record {
	all := []*record.Record{must(p.direct.Claim(p.Context(), name, record.Sole(p.key.Public()), []byte(data), p.key)).Certified.Record}
	for len(all) < versions {
		all = append(all, must(p.direct.Set(p.Context(), all[len(all)-1], fmt.Appendf(nil, "; %d", len(all)), p.key)).Certified.Record)
	}
	time.Sleep(2 * time.Second)
	return all
}

// besiege has eight addresses each begin as many requests as they may have under way, as fast as its budget allows. It runs meanwhile while
// they last.
func (p *public) besiege(path string, every time.Duration, body func() string, meanwhile func()) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for range 32 {
		for host := range byte(8) {
			text := body()
			requests.Go(func() { p.ask(mob+host, time.Minute, path, text) })
		}
		time.Sleep(every)
	}
	meanwhile()
}

func TestEightAddressesCannotHoldEveryPlaceForClaims(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPublic(t, inproc.Options{})
		unopenable := func() string {
			envelope := seal.NewSealer(p.v.ID(), p.v.Roster()).Seal(newClaim(p.v, "a.ark", p.key))
			rand.Read(envelope[len(envelope)-16:])
			return fmt.Sprintf(`{"envelope": %q, "seat": 0}`, base64.StdEncoding.EncodeToString(envelope))
		}
		p.besiege("/v1/claims", 10*time.Millisecond, unopenable, func() {
			p.serves("/v1/claims", sealed(p.v, newClaim(p.v, "b.ark", p.key), `, "seat": 1`))
		})
	})
}

func TestEightAddressesCannotHoldEveryPlaceForHistories(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPublic(t, inproc.Options{})
		p.history("a", 2, "")
		unwritten := "/v1/names/a/history/99/" + strings.Repeat("0", 64)
		p.besiege(unwritten, 80*time.Millisecond, func() string { return "" }, func() { p.serves("/v1/names/a/history", "") })
	})
}

// Each claim that a gateway passes on costs it a handshake, and its lookups come out of the same budget at that seat.
func TestCallersCannotSpendAGatewaysBudgetOfHandshakes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var accepted atomic.Int64
		p := newPublic(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				if s.Seat == 0 {
					accepted.Add(1)
				}
				return conn
			}
		}})
		taken := sealed(p.v, p.history("a", 1, "")[0], `, "seat": 0`)
		p.serves("/v1/claims", taken)
		const seconds = 2
		var callers sync.WaitGroup
		before, until := accepted.Load(), time.Now().Add(seconds*time.Second)
		for host := range byte(32) {
			callers.Go(func() {
				for time.Now().Before(until) {
					p.ask(mob+host, time.Until(until), "/v1/claims", taken)
					time.Sleep(time.Millisecond)
				}
			})
		}
		callers.Wait()
		if made := accepted.Load() - before; made == 0 || made > (1+seconds)*forwardsPerSecond {
			t.Errorf("the gateway made %d connections to one seat in %d s", made, seconds)
		}
	})
}

// spy counts the updates that reach any operator.
type spy struct {
	transport.Conn
	updates *atomic.Int64
	mute    *atomic.Bool // if set, no statement gets through
}

func (s spy) Recv() (wire.Message, error) {
	for {
		m, err := s.Conn.Recv()
		if submit, ok := m.(*wire.Submit); ok {
			s.updates.Add(int64(len(submit.Updates)))
		}
		if _, isStatement := m.(*wire.Statement); !isStatement || !s.mute.Load() {
			return m, err
		}
	}
}

func (s spy) options() inproc.Options {
	return inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return spy{conn, s.updates, s.mute} }
	}}
}

func newSpy() spy { return spy{updates: new(atomic.Int64), mute: new(atomic.Bool)} }

func TestAGatewayPassesOnNoUpdateForWhichASeatCouldFineIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		seats := newSpy()
		p := newPublic(t, seats.options())
		versions := p.history("a", 3, "")
		release := must(p.direct.Release(t.Context(), p.history("b", 1, "")[0], p.key)).Certified.Record
		reclaim := must(client.DraftClaim("b", release, record.Sole(p.key.Public()), nil))
		forgery := func(after *record.Record) *record.Record {
			return must(after.Next().With(make([]record.OwnerSignature, 1)))
		}
		before := seats.updates.Load()
		for what, test := range map[string]struct {
			*record.Record
			status int
		}{
			"a forgery of the next version":    {forgery(versions[2]), http.StatusUnprocessableEntity},
			"a forgery of the newest version":  {forgery(versions[1]), http.StatusConflict},
			"a forgery of an older version":    {forgery(versions[0]), http.StatusConflict},
			"an older version that is saved":   {versions[1], http.StatusOK},
			"an open claim of a released name": {must(reclaim.Sign(p.v.ID(), release, p.key)), http.StatusUnprocessableEntity},
		} {
			if status, reply := p.ask(mob, time.Minute, "/v1/records", submission(test.Bytes())); status != test.status {
				t.Errorf("%s gets %d: %.200s", what, status, reply)
			}
			if now := seats.updates.Load(); now > before {
				t.Errorf("%s is passed on", what)
				before = now
			}
		}
	})
}

func TestAnUpdateIsSavedWhileNoLookupIsFresh(t *testing.T) {
	simulate(t, func(t *testing.T) {
		seats := newSpy()
		p := newPublic(t, seats.options())
		update := newUpdate(p.v, p.history("a", 1, "")[0], "; new", p.key)
		seats.mute.Store(true)
		if status, _ := p.ask(honest, time.Minute, "/v1/names/a", ""); status != http.StatusServiceUnavailable {
			t.Fatalf("a lookup gets %d", status)
		}
		if status, reply := p.ask(honest, time.Minute, "/v1/records", submission(update.Bytes())); status != http.StatusOK {
			t.Errorf("the update gets %d: %s", status, reply)
		}
	})
}

// The outcome of an old version is proved by every version since. Anyone can post any old version, of a name that has millions.
func TestAnOldUpdateDoesNotDrawAWholeHistory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPublic(t, inproc.Options{})
		versions := p.history("a", maxRecalled+3, "")
		if status, reply := p.ask(mob, time.Minute, "/v1/records", submission(versions[1].Bytes())); status != http.StatusGatewayTimeout {
			t.Errorf("the status is %d, with %d bytes", status, len(reply))
		}
		if status, reply := p.ask(honest, time.Minute, "/v1/records", submission(versions[2].Bytes())); status != http.StatusOK {
			t.Errorf("within the bound the status is %d: %s", status, reply)
		}
	})
}

func TestACostlyRequestTakesMoreOfItsSourcesBudget(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPublic(t, inproc.Options{})
		long := ";" + strings.Repeat(" ", record.MaxData-1)
		p.history("short", 1, "")
		p.history("long", 1, long)
		host := byte(mob)
		afforded := func(path, body string) (count int) {
			host++
			for ; count < 200; count++ {
				if status, _ := p.ask(host, time.Minute, path, body); status != http.StatusOK {
					break
				}
			}
			return count
		}
		cheap := afforded("/icon.svg", "")
		for path, body := range map[string]string{
			"/app.js": "", "/rdap/domain/long.ark": "", "/v1/names/short?stale=true": "", "/v1/advice": fmt.Sprintf(`{"name": "a", "data": %q}`, long),
		} {
			if count := afforded(path, body); count == 0 || count > cheap*2/3 {
				t.Errorf("a source can ask %d times for %s, and %d times for a small file", count, path, cheap)
			}
		}
	})
}
