package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// fakeSeats stands in for the 13 seats of a registry on a simulated clock, so that a test can say just how long a write takes and how
// each seat lies. It has real connections, envelopes and certificates, and no agreement: whatever is bundled is certified.
// Seat 0 is the nearest to a client, and each further seat is one hop farther.
type fakeSeats struct {
	t       *testing.T
	genesis *roster.Genesis
	keys    []record.PrivateKey
	offline []record.PrivateKey

	mu           sync.Mutex
	roster       *roster.Roster
	announced    uint64                    // the version of the roster that seats name in their statements
	latency      time.Duration             // from a bundle to its certificate
	proofTakes   time.Duration             // how long a seat takes to prove the roster
	ponging      roster.Set                // the seats that answer pings
	proofsShed   time.Time                 // until when the seats are too busy for that
	reading      bool                      // the seats answer other lookups too, at once
	proofs       [13]int                   // that each seat has been asked for
	greeting     *cert.CertifiedCheckpoint // that every seat shows in its handshakes, or nil
	conduct      map[int]func(*offer)
	offers       []*offer
	certificates map[record.Digest]*certificate // by the digest of what was submitted
	dials        int
	handshakes   int
	outcomes     atomic.Int64   // that have been sent
	others       []wire.Message // all that clients have sent besides writes, pings, and what they ask to learn the roster
}

const hop = 10 * time.Millisecond

// An offer is one write as one seat got it.
type offer struct {
	*fakeSeats
	seat    int
	conn    transport.Conn
	at      time.Time
	hedge   bool
	overdue bool
	digest  record.Digest
	sealed  seal.Envelope  // nil for an update
	record  *record.Record // nil if the envelope is for another roster
}

type certificate struct {
	bundled bool
	ready   chan struct{}
	*cert.Certified
}

func newFakeSeats(t *testing.T, latency time.Duration) *fakeSeats {
	d := &fakeSeats{t: t, announced: 1, latency: latency, conduct: map[int]func(*offer){}, certificates: map[record.Digest]*certificate{}}
	var operators []roster.Operator
	for seat := range 13 {
		key, offline := record.GenerateKey(), record.GenerateKey()
		d.keys, d.offline = append(d.keys, key), append(d.offline, offline)
		operators = append(operators, roster.Operator{
			Name: fmt.Sprint("operator-", seat), Country: "ZZ", Addrs: []string{fmt.Sprintf("192.0.2.%d:7000", seat)},
			Key: key.Public(), OfflineKey: offline.Public(), SealingKey: roster.SealingKeyOf(key),
		})
	}
	d.roster = must(roster.New("test", operators))
	d.genesis = &roster.Genesis{Roster: d.roster}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // synctest demands that every goroutine ends, and some wait for a timer first
	return d
}

func (d *fakeSeats) client() *client.Client {
	c := must(client.Dial(d.t.Context(), client.Config{Genesis: d.genesis, Memory: client.NoMemory, Reveal: true, Dial: d.dial}))
	d.t.Cleanup(func() { c.Close() })
	return c
}

// connected returns a client that has all the seats at hand, so that no write waits for a connection.
func (d *fakeSeats) connected() *client.Client {
	c := d.client()
	check(d.t, c.Connect(d.t.Context()))
	time.Sleep(14 * hop)
	return c
}

func (d *fakeSeats) claim(name string) *record.Record {
	return must(record.Content{Name: name, Version: 1, Owner: sole(alice)}.Sign(d.genesis.ID(), nil, alice))
}

// direct sets what some seats do with a write, in place of being honest.
func (d *fakeSeats) direct(conduct func(*offer), seats ...int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, seat := range seats {
		d.conduct[seat] = conduct
	}
}

var everySeat = slices.Collect(roster.Size(13).All().Seats())

// seen returns the offers since the last call.
func (d *fakeSeats) seen() (offers []*offer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	offers, d.offers = d.offers, nil
	return offers
}

func (d *fakeSeats) dial(ctx context.Context, addr string) (net.Conn, error) {
	seat := slices.IndexFunc(d.genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr })
	d.mu.Lock()
	d.dials++
	d.mu.Unlock()
	select {
	case <-time.After(time.Duration(1+seat) * hop):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go d.serve(seat, far)
	return near, nil
}

func (d *fakeSeats) serve(seat int, raw net.Conn) {
	generous := func(transport.Remote) transport.Limits { return transport.Generous }
	acceptor := transport.NewAcceptor(d.genesis.ID(), d.keys[seat], []int{0}, generous)
	acceptor.Staple(func(int) *cert.CertifiedCheckpoint { return d.greeting })
	conn, err := acceptor.Accept(context.Background(), raw)
	if err != nil {
		return
	}
	defer conn.Close()
	d.mu.Lock()
	d.handshakes++
	d.mu.Unlock()
	for first := true; ; first = false {
		m, err := conn.Recv()
		if err != nil {
			return
		}
		if _, asksForNews := m.(*wire.GetRosters); asksForNews && first {
			continue
		}
		if ask, ok := m.(*wire.Ask); ok && seeksProof(m) {
			d.prove(seat, conn, ask)
			continue
		}
		if ask, ok := m.(*wire.Ask); ok && d.reading {
			conn.Send(&wire.Answer{ID: ask.ID, Answer: noneClaimed(d.genesis.ID(), 1, d.keys[:9], &ask.Ask)})
			continue
		}
		switch m := m.(type) {
		case *wire.Submit:
			for _, e := range m.Envelopes {
				d.take(&offer{seat: seat, conn: conn, hedge: m.Hedge, overdue: m.Overdue, digest: seal.Envelope(e).Digest(), sealed: e})
			}
			for _, raw := range m.Updates {
				d.take(&offer{seat: seat, conn: conn, hedge: m.Hedge, digest: record.Sum(raw), record: must(record.Parse(raw))})
			}
		case *wire.GetStatus:
			if m.Ping && d.ponging.Has(seat) {
				conn.Send(&wire.Status{ID: m.ID})
			}
		default:
			d.mu.Lock()
			d.others = append(d.others, m)
			d.mu.Unlock()
		}
	}
}

// seeksProof reports whether a message asks only for nobody's name, as a client does in shard 0 to learn that its roster is current.
// A trial of the panel asks for that hash too, and the two may share an ask.
func seeksProof(m wire.Message) bool {
	ask, ok := m.(*wire.Ask)
	return ok && slices.Equal(ask.Names, slices.Repeat([]record.NameHash{{1}}, len(ask.Names)))
}

func (d *fakeSeats) prove(seat int, conn transport.Conn, ask *wire.Ask) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.proofs[seat]++
	if time.Now().Before(d.proofsShed) {
		conn.Send(&wire.Refusal{ID: ask.ID, Reason: wire.Overloaded, RetryMS: 500})
		return
	}
	answer := &wire.Answer{ID: ask.ID, Answer: noneClaimed(d.genesis.ID(), d.announced, d.keys[:9], &ask.Ask)}
	time.AfterFunc(d.proofTakes, func() { conn.Send(answer) })
}

// noneClaimed returns an answer from the empty checkpoint 0, for which the keys of the first seats vouch.
func noneClaimed(registry record.Digest, rosterVersion uint64, keys []record.PrivateKey, ask *cert.Ask) cert.Answer {
	tree := (&cert.Question{Asks: []cert.ShortAsk{ask.Short()}}).Tree()
	answer := cert.Answer{Path: tree.Path(0), Checkpoint: new(cert.CertifiedCheckpoint)}
	for seat, key := range keys {
		s := &cert.Statement{Roster: rosterVersion, Seat: seat, Asks: 1, Question: tree.Root()}
		s.Signature = key.Sign(s.Message(registry))
		answer.Statements = append(answer.Statements, s)
	}
	for position := range ask.Names {
		answer.Items = append(answer.Items, cert.Item{Position: position})
	}
	return answer
}

func (d *fakeSeats) take(o *offer) {
	d.mu.Lock()
	o.fakeSeats, o.at = d, time.Now()
	d.offers = append(d.offers, o)
	if d.certificates[o.digest] == nil {
		d.certificates[o.digest] = &certificate{ready: make(chan struct{})}
	}
	conduct := d.conduct[o.seat]
	d.mu.Unlock()
	if conduct == nil {
		conduct = honest
	}
	go conduct(o)
}

// bundle has the write certified unless another seat has seen to that, and reports whether it did.
func (o *offer) bundle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	c, current := o.certificates[o.digest], o.roster
	if c.bundled {
		return false
	}
	c.bundled = true
	time.AfterFunc(o.latency, func() {
		c.Certified = o.certify(o.open(current))
		close(c.ready)
	})
	return true
}

// answer sends the certificate once there is one, or the notice that a hedge gets.
func (o *offer) answer(bundled bool) {
	o.mu.Lock()
	c := o.certificates[o.digest]
	o.mu.Unlock()
	select {
	case <-c.ready:
		time.Sleep(time.Duration(1+o.seat) * hop)
		if o.hedge && !bundled {
			o.refuse(wire.Elsewhere)
			return
		}
		o.outcomes.Add(1)
		o.conn.Send(&wire.Outcome{Slot: c.Record.Slot(), Certified: c.Certified, Bundled: bundled})
	case <-o.t.Context().Done():
	}
}

func (o *offer) refuse(reason wire.Reason) {
	o.conn.Send(&wire.Refusal{Record: o.digest, Reason: reason, RetryMS: 700})
}

func honest(o *offer) { o.answer(o.bundle()) }

func silent(*offer) {}

// forTheFirst has only so many offers met in some way, whichever seats they go to.
func forTheFirst(count int64, conduct func(*offer)) func(*offer) {
	var offers atomic.Int64
	return func(o *offer) {
		if offers.Add(1) <= count {
			conduct(o)
		} else {
			honest(o)
		}
	}
}

func refusing(reason wire.Reason) func(*offer) { return func(o *offer) { o.refuse(reason) } }

func (o *offer) open(r *roster.Roster) *record.Record {
	if o.sealed == nil {
		return o.record
	}
	opener := func(seat int) *seal.Opener { return seal.NewOpener(o.genesis.ID(), r, 0, seat, o.keys[seat]) }
	opening := opener(0).Begin(o.sealed)
	for seat := range r.Size().OneHonest() {
		share, _ := opener(seat).Share(o.sealed)
		opening.Offer(seat, share)
	}
	return opener(0).Open([]seal.Opening{opening})[0]
}

func (d *fakeSeats) certify(r *record.Record) *cert.Certified {
	if r.Name == record.RosterName {
		d.mu.Lock()
		d.announced = r.Version
		d.mu.Unlock()
	}
	return &cert.Certified{Record: r, Certificate: d.quorum(0, cert.FastPathEntry(r))}
}

// quorum has the first nine seats of the first roster say an entry.
func (d *fakeSeats) quorum(shard int, entry cert.Entry) *cert.Quorum {
	q := &cert.Quorum{Entry: entry}
	for seat := range 9 {
		batch := cert.NewBatch(d.genesis.ID(), d.keys[seat], cert.Header{Shard: shard, Roster: 1, Seat: seat, Number: 1}, []cert.Entry{q.Entry})
		q.Members = append(q.Members, batch.Signed(0).Member)
	}
	return q
}

// stream submits an update at intervals for some time, and returns how long each took.
func (d *fakeSeats) stream(c *client.Client, every, length time.Duration) []time.Duration {
	took := make([]time.Duration, length/every)
	var writes sync.WaitGroup
	for i := range took {
		first := must(record.Content{Name: fmt.Sprintf("n%d.ark", time.Now().UnixNano()), Version: 1, Owner: sole(alice)}.With(nil))
		began := time.Now()
		writes.Add(1)
		c.SubmitAfterAsync(first, must(first.Next().With(nil)), began.Add(time.Minute), func(_ *client.Outcome, err error) {
			defer writes.Done()
			took[i] = time.Since(began)
			if err != nil {
				d.t.Error(err)
			}
		})
		time.Sleep(every)
	}
	writes.Wait()
	return took
}
