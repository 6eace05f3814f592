package load

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// maxDying bounds a rogue's connections that are open only to be dropped.
const maxDying = 32

// A rogue sends what the client library will not: garbage, and records for only some operators. It reads no replies.
type rogue struct {
	ctx     context.Context
	roster  *roster.Roster
	dialer  transport.Dialer
	newHost func() transport.DialFunc                         // gives each client that is about to die an address of its own
	conns   [][roster.MaxSeats]atomic.Pointer[transport.Conn] // by shard and seat
	dying   chan struct{}
}

func newRogue(ctx context.Context, genesis *roster.Genesis, newHost func() transport.DialFunc) *rogue {
	r := &rogue{ctx: ctx, roster: genesis.Roster, dialer: transport.Dialer{Registry: genesis.ID(), TCP: newHost()}, newHost: newHost, dying: make(chan struct{}, maxDying)}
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
	o := r.roster.Operators[seat]
	return from.Dial(r.ctx, o.Addrs[shard], shard, o.Key)
}

func (r *rogue) shard(rec *record.Record) int { return rec.Slot().Name.Shard(r.roster.Shards()) }

func (r *rogue) send(shard, seat int, raw []byte) {
	if conn := r.conns[shard][seat].Load(); conn != nil {
		(*conn).Send(&wire.Submit{First: true, Records: [][]byte{raw}})
	}
}

// split sends each of two records to half of the operators.
func (r *rogue) split(a, b *record.Record) {
	for i, seat := range rand.Perm(len(r.roster.Operators)) {
		r.send(r.shard(a), seat, [...]*record.Record{a, b}[i%2].Bytes())
	}
}

// abandon connects to fewer operators than a quorum, sends the record, and hangs up.
func (r *rogue) abandon(rec *record.Record) {
	from := transport.Dialer{Registry: r.dialer.Registry, TCP: r.newHost()}
	for _, seat := range rand.Perm(len(r.roster.Operators))[:1+rand.IntN(r.roster.Size().Quorum()-1)] {
		select {
		case r.dying <- struct{}{}:
			go r.sendAndDie(from, seat, rec)
		default:
			r.send(r.shard(rec), seat, rec.Bytes())
		}
	}
}

func (r *rogue) sendAndDie(from transport.Dialer, seat int, rec *record.Record) {
	defer func() { <-r.dying }()
	if conn, err := r.dial(from, r.shard(rec), seat); err == nil {
		conn.Send(&wire.Submit{First: true, Records: [][]byte{rec.Bytes()}})
		time.Sleep(20 * time.Millisecond) // Send only queues
		conn.Close()
	}
}

// garble spoils a good record and sends it to every operator.
func (r *rogue) garble(rec *record.Record) {
	raw := spoil(rec, r.dialer.Registry, rand.IntN(spoilings))
	for seat := range r.roster.Operators {
		r.send(r.shard(rec), seat, raw)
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
