package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A rescue loses a saved write only if all of its signers lie or have lost their disks. Its owner's certificate is then
// the last proof. So an operator that halts for a rescue listens for a while, and takes certificates from anybody.

const (
	// handInPatience bounds the wait for a connection, and for each reply.
	handInPatience = 2 * time.Second
	// maxHandedIn bounds what a halted operator is sent for a shard. Only the last seconds' writes can be missing.
	maxHandedIn = 16 << 10
)

// A door is where one seat listens for one shard.
type door struct{ shard, seat int }

// HandIn gives a certificate to every operator that can be reached.
func (wr *Writer) HandIn(ctx context.Context, certified *cert.Certified) {
	wr.atEachDoor(func(d door) {
		if d.shard != wr.ShardOf(certified.Record.Slot().Name).Number {
			return
		}
		if link := wr.knock(ctx, d); link != nil {
			defer link.Close()
			exchange(ctx, link, certified)
		}
	})
}

// Restore saves a record again that a rescue has left out. A rescue of protocol 4 may have frozen its version until
// operators have been handed its certificate.
func (wr *Writer) Restore(ctx context.Context, old *cert.Certified) (*cert.Certified, error) {
	for {
		outcome, err := wr.With(true, nil).SaveAfter(ctx, nil, old.Record)
		if err == nil {
			return outcome.Certified, nil
		}
		if !errors.Is(err, wire.Frozen.Err()) {
			return nil, err
		}
		if wr.HandIn(ctx, old); wr.Sleep(ctx, time.Second) != nil {
			return nil, err
		}
	}
}

// HandInToHalted gives the newest of some certificates to each operator that has halted since the last call, and
// returns how many of those have taken them all. It calls kept only if there is one.
func (wr *Writer) HandInToHalted(ctx context.Context, kept func() []*cert.Certified) int {
	byShard := sync.OnceValue(func() [][]*cert.Certified { return wr.newestByShard(kept()) })
	var served sync.Map
	wr.atEachDoor(func(d door) {
		// A new halt can follow an old one at the same address, so what has been served is a connection, and not a door.
		if earlier, isServed := wr.handedIn.LoadAndDelete(d); isServed {
			link := earlier.(*keptLink)
			if _, isSame := exchange(ctx, link).(*wire.HandedIn); isSame {
				wr.keepLink(d, link)
				return
			}
			link.drop()
		}
		conn := wr.knock(ctx, d)
		if conn == nil {
			return
		}
		link := &keptLink{conn, context.AfterFunc(wr.Ctx, func() { conn.Close() })}
		// A halted operator says so first, and then answers each message in turn.
		if _, isHalted := exchange(ctx, link).(*wire.Halted); !isHalted || receive(ctx, link) == nil {
			link.drop()
			return
		}
		offered := byShard()[d.shard]
		if len(offered) > 0 { // An operator that has been down cannot verify those of a roster which it has missed.
			offered = slices.Concat(wr.Verifier.Changes(wr.Verifier.LastRescue()), offered)
		}
		for some := range slices.Chunk(offered, wire.MaxHandIn) {
			if _, isTaken := exchange(ctx, link, some...).(*wire.HandedIn); !isTaken {
				link.drop()
				return
			}
		}
		if wr.keepLink(d, link); len(offered) > 0 {
			served.Store(d.seat, true)
		}
	})
	seats := 0
	for range served.Range {
		seats++
	}
	return seats
}

// A keptLink is a connection to a halted operator, which the Client closes at its own end.
type keptLink struct {
	transport.Conn
	unwatch func() bool
}

func (l *keptLink) drop() { l.unwatch(); l.Close() }

// keepLink notes that the operator at the other end of a link has taken all the certificates.
func (wr *Writer) keepLink(d door, link *keptLink) {
	if other, isKept := wr.handedIn.Swap(d, link); isKept {
		other.(*keptLink).drop()
	}
}

func (wr *Writer) atEachDoor(visit func(door)) {
	var all sync.WaitGroup
	for shard := range wr.Shards {
		for seat := range int(wr.Verifier.Size()) {
			all.Go(func() { visit(door{shard, seat}) })
		}
	}
	all.Wait()
}

// knock dials an operator that may have halted, and returns that connection or nil. It cannot use the Client's usual
// connections, which would take a halted operator for a broken one.
func (wr *Writer) knock(ctx context.Context, d door) transport.Conn {
	ctx, cancel := context.WithTimeout(ctx, handInPatience)
	defer cancel()
	o := wr.Verifier.Roster().Operators[d.seat]
	dialer := transport.Dialer{Registry: wr.Verifier.ID(), TCP: wr.DialTCP, WrongKey: wr.Follower.Visit}
	link, err := dialer.Dial(ctx, o.Addrs[d.shard], d.shard, o.Key)
	if err != nil {
		return nil
	}
	return link
}

// exchange hands some certificates in, perhaps none, and returns the next reply.
func exchange(ctx context.Context, link transport.Conn, certificates ...*cert.Certified) wire.Message {
	return within(ctx, link, func() wire.Message {
		link.Send(&wire.HandIn{Certificates: certificates})
		return nextReply(link)
	})
}

func receive(ctx context.Context, link transport.Conn) wire.Message {
	return within(ctx, link, func() wire.Message { return nextReply(link) })
}

// within runs use, and closes the link if that takes too long.
func within(ctx context.Context, link transport.Conn, use func() wire.Message) wire.Message {
	ctx, cancel := context.WithTimeout(ctx, handInPatience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { link.Close() })()
	return use()
}

// nextReply passes over a running operator's greetings. It returns nil if the link has failed.
func nextReply(link transport.Conn) wire.Message {
	for {
		m, err := link.Recv()
		if err != nil {
			return nil
		}
		switch m.(type) {
		case *wire.Halted, *wire.HandedIn:
			return m
		}
	}
}
