package write

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Restore brings back a saved record that a rescue has frozen or left out.
func (wr *Writer) Restore(ctx context.Context, old *cert.Certified) (*cert.Certified, error) {
	if err := wr.Verifier.Certified(old); !errors.Is(err, cert.ErrRescued) {
		return nil, fmt.Errorf("%w: that is no certificate from before a rescue that is known here", cert.ErrInvalid)
	}
	var seats sync.WaitGroup
	defer seats.Wait()
	offering, cancel := context.WithCancel(ctx)
	defer cancel()
	size := wr.Verifier.Size()
	replies := make(chan wire.Message, size)
	for seat := range int(size) {
		seats.Go(func() {
			if reply := wr.offerRestore(offering, seat, old); reply != nil {
				replies <- reply
			}
		})
	}
	// A refusal is believed only from five seats. Once the slot is decided, or the certificate refused, a lookup says how the name stands.
	for tooEarly, refused := 0, 0; refused < size.OneHonest(); {
		select {
		case reply := <-replies:
			switch refusal, _ := reply.(*wire.Refusal); {
			case refusal == nil:
				return wr.reader.Renew(ctx, old.Record)
			case refusal.Reason != wire.FutureVersion:
				refused++
			default:
				if tooEarly++; tooEarly == size.OneHonest() {
					return nil, fmt.Errorf("%s version %d is frozen, and the version before it must be restored first", old.Record.Name, old.Record.Version)
				}
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", fault.ErrOutcomeUnknown, ctx.Err())
		}
	}
	return wr.saveAgain(ctx, old.Record)
}

// saveAgain takes a record for which the operators keep no slot, because no survey showed it. It still has its owner's signatures, so it
// can be saved as any other write until a rival has its version.
func (wr *Writer) saveAgain(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	now, err := wr.reader.Lookup(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	if r.Version > 1 && (now.Record == nil || now.Record.Version < r.Version-1) {
		return nil, &fault.RefusedError{Reason: fmt.Errorf("%w: %w", fault.ErrNotCertified, fault.ErrFutureVersion)}
	}
	if r.Verify(wr.Verifier.ID(), now.Record) == nil {
		outcome, err := wr.SaveAfter(ctx, now.Record, r)
		if err == nil {
			return outcome.Certified, nil
		} else if !errors.Is(err, wire.Frozen.Err()) {
			return nil, err
		}
	}
	return wr.reader.Renew(ctx, r)
}

// offerRestore sends a seat a certificate again and again, since the seat's peers may not have had it yet. It returns a verified Outcome of
// the record's slot, or a Refusal that waiting will not change, or nil once ctx is done.
func (wr *Writer) offerRestore(ctx context.Context, seat int, old *cert.Certified) wire.Message {
	const patience, pause = 3 * time.Second, 500 * time.Millisecond
	slot := old.Record.Slot()
	shard := slot.Name.Shard(wr.Verifier.Shards())
	ask := func() wire.Message {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		o := wr.Verifier.Roster().Operators[seat]
		link, err := transport.Dialer{Registry: wr.Verifier.ID(), TCP: wr.DialTCP, Rosters: wr.Verifier}.Dial(ctx, o.Addrs[shard], shard, o.Key)
		if err != nil {
			return nil
		}
		context.AfterFunc(ctx, func() { link.Close() })
		link.Send(&wire.Restore{Certified: old})
		reply, _ := link.Recv()
		return reply
	}
	for {
		switch m := ask().(type) {
		case *wire.Outcome:
			if shown := m.Certified.Record.Slot(); shown.Name == slot.Name && shown.Version >= slot.Version && wr.Verifier.Certified(m.Certified) == nil {
				return m
			}
		case *wire.Refusal:
			// A seat forgets the certificate when its epoch ends, and then calls the record frozen. It only has to be shown it again.
			if !m.Reason.Temporary() && m.Reason != wire.Frozen || m.Reason == wire.FutureVersion {
				return m
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}
