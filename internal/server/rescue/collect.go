package rescue

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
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

	mu    sync.Mutex
	held  map[record.Digest]bool
	all   []*cert.Certified
	bytes int
	Collection
}

// Collect answers in the place of the halted operator that has given a survey, until ctx ends. It tells clients of the halt, and stores
// the certificates that they hand in, so that the next survey has them. An owner may be the only one left who can prove its write.
func Collect(ctx context.Context, listener net.Listener, fs disk.FS, genesis *roster.Genesis, key record.PrivateKey, s *Survey) (Collection, error) {
	c := &collector{v: cert.NewOperatorVerifier(genesis), survey: s, held: map[record.Digest]bool{}}
	if err := c.v.Follow(s.Changes...); err != nil {
		return Collection{}, err
	}
	for _, certified := range s.Certificates {
		c.hold(certified, len(codec.Append(nil, certified)))
	}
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
	if c.Added == 0 {
		return c.Collection, nil
	}
	return c.Collection, members.SaveOutcomes(fs, c.all)
}

func (c *collector) converse(ctx context.Context, gated *admit.Conn, conn transport.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Send(&wire.Halted{})
	_ = front.Converse(ctx, gated, conn, func(m wire.Message) error {
		switch m := m.(type) {
		case *wire.HandIn:
			for _, certified := range m.Certificates {
				c.take(certified)
			}
			gated.Source.Requests.Charge(len(m.Certificates))
			conn.Send(&wire.HandedIn{})
		case *wire.Padding, *wire.Unknown:
		default:
			conn.Send(&wire.Halted{})
		}
		return nil
	})
}

func (c *collector) take(certified *cert.Certified) {
	if !c.learns(certified) && !c.isNews(certified) {
		return
	}
	// Copy it, or it would keep the whole message in memory.
	encoded, copied := codec.Append(nil, certified), new(cert.Certified)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.held[certified.Record.Digest()] || codec.Decode(encoded, copied) != nil:
	case c.bytes+len(encoded) > mostCollected:
		c.Full = true
	default:
		c.hold(copied, len(encoded))
		c.Added++
	}
}

func (c *collector) hold(certified *cert.Certified, bytes int) {
	c.held[certified.Record.Digest()], c.all, c.bytes = true, append(c.all, certified), c.bytes+bytes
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
	q, k := quorumOf(certified), c.survey.Checkpoint
	if q == nil || certified.Record.Slot().Name.Shard(c.v.Shards()) != c.survey.Shard || !isCredible(c.v, c.v.Certified(certified), q) {
		return false
	}
	if k == nil || k.Certificate == nil {
		return true
	}
	signed, own := q.Members[0].Header, k.Certificate.Members[0].Header
	return !supersedes(c.v, k, certified) && (signed.Roster != own.Roster || signed.Epoch >= own.Epoch)
}
