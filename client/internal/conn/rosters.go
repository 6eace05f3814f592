package conn

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Until a Client hears of a change of roster, the keys that have left the roster can make it believe anything. This
// file has how the Client asks for news of such changes, and what it discards when the news comes.

const (
	// askAroundEvery is how often a Client that is in use asks one more seat, and one more mirror, for changes of roster.
	askAroundEvery = 30 * time.Second
)

// An Era is the time for which one roster is the newest that a Client knows.
type Era struct {
	Roster *roster.Roster
	ctx    context.Context // ends with it
	end    context.CancelFunc
}

func newEra(r *roster.Roster) *Era {
	ctx, end := context.WithCancel(context.Background())
	return &Era{r, ctx, end}
}

// judged is called after each list of changes to the roster, on the goroutine that has read it.
func (p *Pool) judged(err error) {
	if errors.Is(err, cert.ErrForked) {
		p.cancel() // The chain of rosters has forked, so stop. The seats that the Client would write to, and seal its claims for, may all be the forger's.
	}
	p.Reconsider()
	if err != nil {
		_ = p.Sleep(p.Ctx, forgeryPause)
	}
}

// Reconsider discards what the Client has accepted under an earlier roster, if the roster has changed, and returns the
// present era. No other function does that. Every request calls it too, since a program can give changes to the
// Verifier directly.
func (p *Pool) Reconsider() *Era {
	for {
		past, newest := p.era.Load(), p.Verifier.Roster()
		if past.Roster == newest {
			return past
		}
		if !p.era.CompareAndSwap(past, newEra(newest)) {
			continue
		}
		var reseated roster.Set
		for seat, was := range past.Roster.Operators {
			if is := newest.Operators[seat]; was.Key != is.Key || !slices.Equal(was.Addrs, is.Addrs) || !slices.Equal(was.Relays, is.Relays) {
				reseated = reseated.With(seat)
			}
		}
		for _, sh := range p.Shards {
			for seat := range reseated.Seats() {
				for _, s := range sh.Operators[seat].ways() {
					sh.Connector.startAfresh(s)
					s.checkSeat()
				}
			}
			for _, server := range sh.Servers {
				for _, s := range server.ways() {
					s.compareRosters()
				}
			}
			sh.Reads.DropHearsay()
			sh.Writes.DropHearsay(reseated)
		}
		past.end()
	}
}

// Stands reports whether a certificate that has been verified would still pass under the newest roster. Even the
// certificate of a change of roster may cease to, since it may be signed by the very key that the change retires.
func (p *Pool) Stands(shown *cert.Certified) bool {
	return shown.Record.Name == record.RosterName || p.Verifier.Certified(shown) == nil
}

// UnderOneRoster makes a request that takes several replies, and makes it again if the roster advances or is disputed meanwhile. The replies that
// came first were judged by keys that may since have turned out to be retired.
//
// If the request is slow or finds nobody, every seat may have moved since the roster that is known. So the mirrors are asked for news.
func UnderOneRoster[T any](ctx context.Context, p *Pool, request func(context.Context) (T, error)) (T, error) {
	for {
		began, fork := p.Reconsider(), p.Verifier.Forked()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(began.ctx, cancel)
		slow := time.AfterFunc(limits.LostAfter, func() { p.Spawn(func() { p.AskMirrors(attempt) }) })
		result, err := PastSlowLookups(attempt, p, request)
		if wasQuick := slow.Stop(); wasQuick && errors.Is(err, fault.ErrUnavailable) {
			p.AskMirrors(attempt)
		}
		waited := errors.Is(err, fault.ErrUnavailable) && p.AwaitNews(attempt)
		stop()
		cancel()
		if forked := fork == nil && p.Verifier.Forked() != nil; p.Reconsider() == began && !forked && !waited {
			return result, err
		}
	}
}

// A ration lets something be done only now and then.
type ration struct {
	mu    sync.Mutex
	last  time.Time
	turns int
}

// take reports whether a pause has passed since the last turn, and if so takes the next.
func (r *ration) take(pause time.Duration) (turn int, granted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) < pause {
		return 0, false
	}
	r.last = time.Now()
	r.turns++
	return r.turns, true
}

// askAround asks the next seat and the next mirror for changes of roster, if it is time to. Without it, a Client that
// gets prompt answers from retired keys would have no reason to talk to any other server, and would stay deceived for
// good.
func (sh *Shard) askAround() {
	turn, due := sh.askingAround.take(askAroundEvery)
	if !due {
		return
	}
	for _, servers := range [][]*Server{sh.Operators, sh.Mirrors()} {
		if len(servers) > 0 {
			sh.Spawn(func() { servers[turn%len(servers)].askForNews(sh.Ctx) })
		}
	}
}

// AskMirrors asks a few mirrors for changes of roster, unless that has just been done. Those that the caller has named come first,
// since one of them may be the only address that is still good.
func (p *Pool) AskMirrors(ctx context.Context) {
	if _, due := p.askingMirrors.take(revisitEvery); !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, limits.CallTimeout)
	defer cancel()
	defer context.AfterFunc(p.Ctx, cancel)()
	mirrors := p.Shards[0].Mirrors()
	order := rand.Perm(len(mirrors))
	slices.SortStableFunc(order, func(a, b int) int { return FalseFirst(mirrors[a].Spare, mirrors[b].Spare) })
	var asking sync.WaitGroup
	for _, i := range order[:min(len(order), limits.Racers)] {
		asking.Go(func() {
			for _, sh := range p.Shards { // It may serve only one, and any will do.
				if err := sh.Mirrors()[i].askForNews(ctx); !errors.Is(err, transport.ErrOtherRegistry) {
					return
				}
			}
		})
	}
	asking.Wait()
}

// askForNews asks a server for changes of roster, on a connection that is then closed. It asks a seat's operator only if a relay fails.
func (s *Server) askForNews(ctx context.Context) error {
	way := randomRoute()
	conn, err := s.connectBy(ctx, way)
	if _, isRelay := s.address(way); err != nil && isRelay {
		conn, err = s.connectBy(ctx, route{failed: relaysTried})
	}
	if err == nil {
		s.follower().Visit(ctx, conn)
	}
	return err
}

// FalseFirst compares two booleans for sorting.
func FalseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
