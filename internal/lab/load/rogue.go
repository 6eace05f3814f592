package load

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// maxDying bounds a rogue's connections that are open only to be dropped.
const maxDying = 32

// A rogue is a misbehaving client. It sends what the client library will not: garbage, and records for only some
// operators. It reads no replies.
type rogue struct {
	ctx     context.Context
	roster  *roster.Roster // as it was at the start
	knows   *cert.Verifier // of a proper client, which follows the changes of roster
	sealer  atomic.Pointer[sealer]
	dialer  transport.Dialer
	newHost func() transport.DialFunc                         // gives each client that is about to die an address of its own
	conns   [][roster.MaxSeats]atomic.Pointer[transport.Conn] // by shard and seat
	dying   chan struct{}
}

type sealer struct {
	*seal.Sealer
	roster uint64
}

func newRogue(ctx context.Context, knows *cert.Verifier, newHost func() transport.DialFunc) *rogue {
	r := &rogue{
		ctx: ctx, roster: knows.Roster(), knows: knows, dialer: transport.Dialer{Registry: knows.ID(), TCP: newHost()},
		newHost: newHost, dying: make(chan struct{}, maxDying),
	}
	r.conns = make([][roster.MaxSeats]atomic.Pointer[transport.Conn], r.roster.Shards())
	for shard := range r.conns {
		for seat := range r.roster.Operators {
			go transport.Redial(ctx, func(context.Context) (transport.Conn, error) { return r.dial(r.dialer, shard, seat) }, func(conn transport.Conn) {
				r.conns[shard][seat].Store(&conn)
				for {
					if _, err := conn.Recv(); err != nil {
						return
					}
				}
			})
		}
	}
	return r
}

func (r *rogue) dial(from transport.Dialer, shard, seat int) (transport.Conn, error) {
	o := r.knows.Roster().Operators[seat]
	return from.Dial(r.ctx, o.Addrs[shard], shard, o.Key)
}

func (r *rogue) shard(rec *record.Record) int { return rec.Slot().Name.Shard(r.roster.Shards()) }

func (r *rogue) send(shard, seat int, m *wire.Submit) {
	if conn := r.conns[shard][seat].Load(); conn != nil {
		(*conn).Send(m)
	}
}

// submission returns the message that submits a record, in an envelope if it is a claim.
func (r *rogue) submission(rec *record.Record) *wire.Submit {
	if rec.Version > 1 {
		return &wire.Submit{Updates: [][]byte{rec.Bytes()}}
	}
	s, newest := r.sealer.Load(), r.knows.Roster()
	if s == nil || s.roster != newest.Version() {
		s = &sealer{seal.NewSealer(r.knows.ID(), newest), newest.Version()}
		r.sealer.Store(s)
	}
	return &wire.Submit{Envelopes: [][]byte{s.Seal(rec)}}
}

// split sends each of two records to half of the operators.
func (r *rogue) split(a, b *record.Record) {
	both := [...]*wire.Submit{r.submission(a), r.submission(b)}
	for i, seat := range rand.Perm(len(r.roster.Operators)) {
		r.send(r.shard(a), seat, both[i%2])
	}
}

// abandon connects to fewer operators than a quorum, sends the record, and hangs up.
func (r *rogue) abandon(rec *record.Record) {
	from, shard, m := transport.Dialer{Registry: r.dialer.Registry, TCP: r.newHost()}, r.shard(rec), r.submission(rec)
	for _, seat := range rand.Perm(len(r.roster.Operators))[:1+rand.IntN(r.roster.Size().Quorum()-1)] {
		select {
		case r.dying <- struct{}{}:
			go r.sendAndDie(from, shard, seat, m)
		default:
			r.send(shard, seat, m)
		}
	}
}

func (r *rogue) sendAndDie(from transport.Dialer, shard, seat int, m *wire.Submit) {
	defer func() { <-r.dying }()
	if conn, err := r.dial(from, shard, seat); err == nil {
		conn.Send(m)
		time.Sleep(20 * time.Millisecond) // Send only queues
		conn.Close()
	}
}

// garble spoils a good record and sends it to every operator. A spoilt claim that still parses is sealed, so that its
// fault shows only once it has been ordered and opened. If it no longer parses, the envelope is spoilt instead.
func (r *rogue) garble(rec *record.Record) {
	raw := spoil(rec, r.dialer.Registry, rand.IntN(spoilings))
	m := &wire.Submit{Updates: [][]byte{raw}}
	if spoilt, err := record.Parse(raw); err == nil {
		m = r.submission(spoilt)
	} else if rec.Version == 1 {
		m = r.submission(rec)
		m.Envelopes[0][rand.IntN(len(m.Envelopes[0]))] ^= 1
		m.Envelopes[0][len(m.Envelopes[0])-1] ^= 2 // One spoilt share alone would leave a good claim.
	}
	for seat := range r.roster.Operators {
		r.send(r.shard(rec), seat, m)
	}
}

// The ways in which spoil can ruin a record.
const (
	cutShort = iota
	trailingByte
	badName
	flippedSignature
	strangersSignature
	spoilings // how many there are
)

func spoil(rec *record.Record, registry record.Digest, how int) []byte {
	raw := slices.Clone(rec.Bytes())
	switch how {
	case cutShort:
		raw = raw[:rand.IntN(len(raw))]
	case trailingByte:
		raw = append(raw, 0)
	case badName:
		raw[bytes.Index(raw, []byte(rec.Name))] = '_'
	case flippedSignature:
		raw[len(raw)-1-rand.IntN(len(record.Signature{}))] ^= 1
	case strangersSignature:
		signature := record.GenerateKey().Sign(rec.Message(registry))
		copy(raw[len(raw)-len(signature):], signature[:])
	}
	return raw
}
