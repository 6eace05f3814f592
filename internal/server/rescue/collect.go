package rescue

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// mostCollected bounds the bytes of an operator's certificates. Those of 100,000 small writes fit.
	mostCollected = 256 << 20
	// handInBytes bounds a message. It has room for the most certificates, of the largest records.
	handInBytes = wire.MaxHandIn * (record.MaxSize + 16<<10)
)

// A Collection says what Collect has done.
type Collection struct {
	Added int
	Full  bool // it has had to refuse a certificate for want of room
}

// A collector holds the certificates of a halted operator.
type collector struct {
	v      *cert.Verifier
	survey *Survey
	ledger *ledger.Ledger // at the survey's checkpoint, or nil

	mu    sync.Mutex
	log   *wal.Log
	err   error // of the log
	held  map[record.Digest]bool
	bytes int // at most mostCollected
	Collection
}

// Collect answers in the place of the halted operator that has given a survey, until ctx ends. It tells clients of the halt, and stores
// the certificates that they hand in, so that the next survey has them. An owner may be the only one left who can prove its write.
//
// l is what OpenLedger has returned. Without it, owners' old certificates can take up all the room.
func Collect(ctx context.Context, listener net.Listener, fs disk.FS, genesis *roster.Genesis, key record.PrivateKey, s *Survey, l *ledger.Ledger) (Collection, error) {
	c := &collector{v: cert.NewOperatorVerifier(genesis), survey: s, ledger: l, held: map[record.Digest]bool{}}
	if err := c.v.Follow(s.Changes...); err != nil {
		return Collection{}, err
	}
	for _, certified := range s.Certificates {
		c.held[certified.Record.Digest()], c.bytes = true, c.bytes+len(codec.Append(nil, certified))
	}
	if c.log, _, c.err = wal.Open(handInLog{fs}); c.err != nil {
		return Collection{}, c.err
	}
	defer c.log.Close()
	limits := admit.Default()
	clients := transport.Limits{Message: handInBytes, Queue: 1 << 20, Idle: time.Minute, Pool: transport.NewPool(limits.BufferBytes)}
	acceptor := transport.NewAcceptor(c.v.ID(), key, []int{s.Shard}, func(transport.Remote) transport.Limits { return clients })
	admit.NewGate(limits).Serve(ctx, listener, func(gated *admit.Conn) {
		if conn, err := acceptor.Accept(ctx, gated); err == nil {
			c.converse(ctx, gated, conn)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Collection, c.err
}

// OpenLedger opens the ledger of the operator that has given a survey, and changes none of its files. It returns nil
// unless that has the survey's checkpoint.
func OpenLedger(fs disk.FS, genesis *roster.Genesis, s *Survey) *ledger.Ledger {
	v := cert.NewOperatorVerifier(genesis)
	view, err := disk.Scratch(fs)
	if err != nil || v.Follow(s.Changes...) != nil || s.Checkpoint == nil {
		return nil
	}
	l, err := ledger.Open(view, v, s.Shard)
	if err != nil {
		return nil
	}
	if k := l.Checkpoint(); k == nil || k.Checkpoint != s.Checkpoint.Checkpoint {
		l.Close()
		return nil
	}
	return l
}

func (c *collector) converse(ctx context.Context, gated *admit.Conn, conn transport.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Send(&wire.Halted{})
	_ = front.Converse(ctx, gated, conn, func(m wire.Message) error {
		switch m := m.(type) {
		case *wire.HandIn:
			gated.Source.Requests.Charge(len(m.Certificates))
			if err := c.store(c.news(m.Certificates)); err != nil {
				return err // The connection ends, so the client does not count this operator.
			}
			conn.Send(&wire.HandedIn{})
		case *wire.Padding, *wire.Unknown:
		default:
			conn.Send(&wire.Halted{})
		}
		return nil
	})
}

// news returns the certificates that are worth storing.
func (c *collector) news(offered []*cert.Certified) []*cert.Certified {
	return slices.DeleteFunc(offered, func(certified *cert.Certified) bool { return !c.learns(certified) && !c.isNews(certified) })
}

var errFull = errors.New("there is no room for more certificates")

// store returns nil only once all the certificates are durable.
func (c *collector) store(certificates []*cert.Certified) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var fresh wire.HandIn
	for _, certified := range certificates {
		same := func(other *cert.Certified) bool { return other.Record.Digest() == certified.Record.Digest() }
		if !c.held[certified.Record.Digest()] && !slices.ContainsFunc(fresh.Certificates, same) {
			fresh.Certificates = append(fresh.Certificates, certified)
		}
	}
	if len(fresh.Certificates) == 0 {
		return nil
	}
	frame := codec.Append(nil, &fresh)
	if c.bytes+len(frame) > mostCollected {
		c.Full = true
		return errFull
	}
	if c.err = c.log.Append(frame, 0); c.err != nil {
		return c.err
	}
	for _, certified := range fresh.Certificates {
		c.held[certified.Record.Digest()] = true
	}
	c.Added, c.bytes = c.Added+len(fresh.Certificates), c.bytes+len(frame)
	return nil
}

// learns follows a change of roster that the operator has missed. Clients send those first, in every shard, since neither the operator
// nor the plan could verify their other certificates without them.
func (c *collector) learns(change *cert.Certified) bool {
	isNext := change.Record.Name == record.RosterName && change.Record.Version == c.v.Roster().Version()+1
	return isNext && c.v.Follow(change) == nil
}

// isNews reports whether a certificate is credible, and of a write that the operator's checkpoint may lack. Anyone can get the
// certificates of earlier writes, and could fill the survey with them.
func (c *collector) isNews(certified *cert.Certified) bool {
	q, k, slot := quorumOf(certified), c.survey.Checkpoint, certified.Record.Slot()
	// If a retired key has signed the checkpoint, its records may be forged, and the certificate the true one.
	if c.ledger != nil && len(certified.Later) == 0 && slot.Version <= c.ledger.Newest(slot.Name).Slot.Version && !hasRetiredSigner(c.v, k) {
		return false
	}
	if q == nil || slot.Name.Shard(c.v.Shards()) != c.survey.Shard || !isCredible(c.v, c.v.Certified(certified), q) {
		return false
	}
	if k == nil || k.Certificate == nil {
		return true
	}
	signed, own := q.Members[0].Header, k.Certificate.Members[0].Header
	return !supersedes(c.v, k, certified) && (signed.Roster != own.Roster || signed.Epoch >= own.Epoch)
}
