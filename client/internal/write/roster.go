package write

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/client/internal/survey"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ChangeRoster submits the next roster, signed by the offline keys, and hands the certified change to every shard.
func (wr *Writer) ChangeRoster(ctx context.Context, r *record.Record) (*Outcome, error) {
	return wr.changeRoster(ctx, r, waiver{}, false)
}

// HandOverSeat is Save for a change of roster whose seat will stay live: the outgoing operator runs until its epoch has ended, and the new key has
// a directory that is prepared for it, or the outgoing one's.
func (wr *Writer) HandOverSeat(ctx context.Context, r *record.Record) (*Outcome, error) {
	return wr.saveRoster(ctx, r, waiver{handover: true})
}

// ReviseWithout is Save for a change of roster that raises the revision of the rules, although some seats may be unable to follow.
func (wr *Writer) ReviseWithout(ctx context.Context, r *record.Record, seats roster.Set) (*Outcome, error) {
	return wr.saveRoster(ctx, r, waiver{excused: seats})
}

// A waiver lists the checks of a change of roster that are skipped, because the submitter takes responsibility for
// them.
type waiver struct {
	handover bool       // the seat that changes hands stays live
	excused  roster.Set // these seats need not be able to run the new revision
}

func (wr *Writer) saveRoster(ctx context.Context, r *record.Record, waived waiver) (*Outcome, error) {
	if err := wr.permit(r); err != nil {
		return nil, err
	}
	return wr.changeRoster(ctx, r, waived, true)
}

func (wr *Writer) changeRoster(ctx context.Context, r *record.Record, waived waiver, patient bool) (*Outcome, error) {
	if r.Name != record.RosterName {
		return nil, &fault.RefusedError{Reason: roster.ErrBadRoster}
	}
	tooFew, late := wr.canSpare(ctx, r, waived), wr.awaitShards(ctx, r)
	if followsAChange := r.Version > 2; tooFew != nil && late == nil && followsAChange { // Nobody is live while that one takes effect.
		tooFew = wr.canSpare(ctx, r, waived)
	}
	if err := cmp.Or(tooFew, late); err != nil {
		return nil, err
	}
	ctx, cancel := wr.sender.ThroughDraw(ctx, r.Slot().Name)
	defer cancel()
	shown, err := wr.decide(ctx, nil, r, patient)
	if err != nil {
		return nil, err
	}
	if wr.Verifier.Roster().Version()+1 < shown.Record.Version {
		wr.surveyor.Status(ctx) // learns the versions between
	}
	if err := wr.Follower.Take(&wire.Rosters{Changes: []*cert.Certified{shown}}); err != nil {
		return nil, &fault.UnknownError{Reasons: []error{err}}
	}
	err = wr.inEveryShard(func(sh *conn.Shard) error {
		if err := announce(ctx, sh, r.Version); err != nil {
			return &fault.UnknownError{Reasons: []error{fmt.Errorf("roster %d is certified, but shard %d has not taken it: %w", r.Version, sh.Number, err)}}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return wr.judge(ctx, r, shown, nil)
}

// inEveryShard asks all shards at once, and returns the error of the first that has one. If it asked them in turn, a
// distant client's round trips would add up to more than its time limit, and the shards after a slow one would be
// blamed for its delay.
func (wr *Writer) inEveryShard(ask func(*conn.Shard) error) error {
	errs := make([]error, len(wr.Shards))
	var asking sync.WaitGroup
	for i, sh := range wr.Shards {
		asking.Go(func() { errs[i] = ask(sh) })
	}
	asking.Wait()
	return cmp.Or(errs...)
}

// canSpare checks that the operators who stay after a change of roster are a quorum by themselves. In a handover the
// outgoing operator stays live, under its new key, and so counts too. That is allowed for one seat only, however many
// the change moves.
func (wr *Writer) canSpare(ctx context.Context, change *record.Record, waived waiver) error {
	accounts := wr.surveyor.Status(ctx)
	present := wr.Verifier.Roster()
	if change.Version > present.Version()+1 { // The operators may have the roster before it all the same, and would take it unchecked.
		return &fault.RefusedError{Reason: fault.ErrFutureVersion, RetryAfter: time.Second}
	}
	next, err := present.Successor(change)
	if err != nil {
		return nil // it has been made already, or the operators will say what is wrong with it
	}
	if next.Rules.Revision > present.Rules.Revision {
		if err := canFollow(accounts, next, waived.excused); err != nil {
			return err
		}
	}
	staying, handedOver := make([]int, len(wr.Shards)), make([]bool, len(wr.Shards))
	for _, a := range accounts {
		was, will := a.Operator, next.Operators[a.Seat]
		stays := was.Key == will.Key && was.SealingKey == will.SealingKey && was.Addrs[a.Shard] == will.Addrs[a.Shard]
		if a.State == wire.Live.String() && a.Awaits == "" && (stays || waived.handover && !handedOver[a.Shard]) {
			staying[a.Shard]++
			handedOver[a.Shard] = handedOver[a.Shard] || !stays
		}
	}
	if have, need := slices.Min(staying), wr.Verifier.Size().Quorum(); have < need {
		return &fault.RefusedError{
			Reason:     fmt.Errorf("%w: %d of those who stay are live, and the change needs %d", fault.ErrUnavailable, have, need),
			RetryAfter: time.Second,
		}
	}
	return nil
}

// awaitShards waits a little until every shard has shown a checkpoint that was certified under the roster which a change follows.
// That is proof that the shard has ended the epochs of all earlier rosters.
func (wr *Writer) awaitShards(ctx context.Context, change *record.Record) error {
	const patience = 6 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return wr.inEveryShard(func(sh *conn.Shard) error {
		for !hasTakenUpRoster(ctx, sh) && change.Version == wr.Verifier.Roster().Version()+1 {
			if sh.Sleep(ctx, limits.RetrySoon) != nil {
				return &fault.RefusedError{
					Reason:     fmt.Errorf("%w: shard %d has yet to begin an epoch under roster %d", fault.ErrUnavailable, sh.Number, change.Version-1),
					RetryAfter: time.Second,
				}
			}
		}
		return nil
	})
}

func hasTakenUpRoster(ctx context.Context, sh *conn.Shard) bool {
	version := sh.Verifier.Roster().Version()
	if version == max(sh.Verifier.LastRescue(), 1) { // Every shard began with it.
		return true
	}
	shown, _ := conn.Poll(ctx, sh.Operators, 1, 0, func(ctx context.Context, s *conn.Server) (*conn.Server, error) {
		if !survey.ShowsRoster(survey.StatusOf(ctx, s.Itself()), version) {
			return nil, fault.ErrUnavailable
		}
		return s, nil
	})
	return len(shown) > 0
}

// maxAnnounced is how many changes of roster are sent to the shards. The whole chain would in time be too large for one
// message. No change is made until every shard runs under the last, so most operators lack only the newest, and those
// who lack more get them from their peers.
const maxAnnounced = 8

// announce hands the roster's last changes to the shard's operators, until an honest one has this version to pass on.
func announce(ctx context.Context, sh *conn.Shard, version uint64) error {
	enough := sh.Verifier.Size().OneHonest()
	for {
		changes := sh.Verifier.Changes(0)
		changes = changes[max(0, len(changes)-maxAnnounced):]
		told, _ := conn.Poll(ctx, sh.Operators, enough, 0, func(ctx context.Context, s *conn.Server) (*conn.Server, error) {
			s.Send(&wire.Rosters{Changes: changes})
			m, err := conn.Call[*wire.Status](ctx, s, func(id uint64) wire.Message { return &wire.GetStatus{ID: id} })
			if err == nil && m.Roster < version {
				err = fault.ErrUnavailable
			}
			return s, err
		})
		if len(told) >= enough {
			return nil
		}
		if err := sh.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}
