package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Keys that have left the roster can tell a Client anything for as long as it has not heard of the change. This file has how the
// news is sought, and what is thrown away when it comes.

const (
	// askAroundEvery is how often a Client that is in use asks one more seat, and one more mirror, for changes of roster.
	askAroundEvery = 30 * time.Second
	// lostAfter is how long seats may be out of reach before the Client suspects that they have moved.
	lostAfter = time.Second
)

// An era is the time for which one roster is the newest that a Client knows.
type era struct {
	roster *roster.Roster
	ctx    context.Context // ends with it
	end    context.CancelFunc
}

func newEra(r *roster.Roster) *era {
	ctx, end := context.WithCancel(context.Background())
	return &era{r, ctx, end}
}

// follow takes certified changes to the roster.
func (c *Client) follow(changes ...*cert.Certified) error {
	err := c.verifier.Follow(changes...)
	if errors.Is(err, cert.ErrForked) {
		c.cancel() // The seats that it would write to, and seal its claims for, may all be the forger's.
	}
	c.reconsider()
	return err
}

// reconsider is the one place where a Client drops what it holds on the word of an earlier roster. It returns the present era.
// Every request calls it too, since a program can give changes to the Verifier directly.
func (c *Client) reconsider() *era {
	for {
		past, newest := c.era.Load(), c.verifier.Roster()
		if past.roster == newest {
			return past
		}
		if !c.era.CompareAndSwap(past, newEra(newest)) {
			continue
		}
		var reseated roster.Set
		for seat, was := range past.roster.Operators {
			if is := newest.Operators[seat]; was.Key != is.Key || !slices.Equal(was.Addrs, is.Addrs) || !slices.Equal(was.Relays, is.Relays) {
				reseated = reseated.With(seat)
			}
		}
		for _, sh := range c.shards {
			for seat := range reseated.Seats() {
				for _, s := range sh.operators[seat].ways() {
					sh.connector.startAfresh(s)
					s.checkSeat()
				}
			}
			for _, server := range sh.servers {
				for _, s := range server.ways() {
					s.compareRosters()
				}
			}
			sh.reads.dropHearsay()
			sh.writes.dropHearsay(reseated)
		}
		past.end()
	}
}

// dropHearsay drops the checkpoints, whose signers may have retired, and the refusals, which may have come from those. It lifts the
// bans too: an honest server may have been outrun by forgers.
func (r *reads) dropHearsay() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sources {
		s.standing.checkpoint, s.standing.ban, s.standing.bannedUntil = nil, 0, time.Time{}
	}
	for _, c := range r.cohorts {
		for _, q := range c.queries {
			q.refusers = 0
		}
	}
}

// dropHearsay drops what the former holders of some seats have said and done, and has every claim sealed again at once.
func (ws *writes) dropHearsay(reseated roster.Set) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for number := range reseated.Seats() {
		for _, ss := range ws.allSeats() {
			ss.all[number], ss.proven = seat{}, ss.proven.Without(number)
		}
		for _, w := range ws.schedule {
			delete(w.refusals, number)
		}
	}
	ws.stirred = true
	ws.woken.Wake()
}

// stands reports whether a certificate that has been verified would still pass. A change of roster may hold the very key that it retires.
func (c *Client) stands(shown *cert.Certified) bool {
	return shown.Record.Name == record.RosterName || c.verifier.Certified(shown) == nil
}

// underOneRoster makes a request that takes several replies, and makes it again if the roster advances or is disputed meanwhile. The replies that
// came first were judged by keys that may since have turned out to be retired.
//
// If the request is slow or finds nobody, every seat may have moved since the roster that is known. So the mirrors are asked for news.
func underOneRoster[T any](ctx context.Context, c *Client, request func(context.Context) (T, error)) (T, error) {
	for {
		began, fork := c.reconsider(), c.verifier.Forked()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(began.ctx, cancel)
		slow := time.AfterFunc(lostAfter, func() { c.spawn(func() { c.askMirrors(attempt) }) })
		result, err := request(attempt)
		if wasQuick := slow.Stop(); wasQuick && errors.Is(err, ErrUnavailable) {
			c.askMirrors(attempt)
		}
		stop()
		cancel()
		if forked := fork == nil && c.verifier.Forked() != nil; c.reconsider() == began && !forked {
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

// askAround asks the next seat and the next mirror for changes of roster, if it is time to. A Client that retired keys serve well has
// no other cause to talk to anybody else, and would stay deceived for good.
func (sh *shard) askAround() {
	turn, due := sh.askingAround.take(askAroundEvery)
	if !due {
		return
	}
	for _, servers := range [][]*server{sh.operators, sh.mirrors()} {
		if len(servers) > 0 {
			sh.spawn(func() { servers[turn%len(servers)].askForNews(sh.ctx) })
		}
	}
}

// askMirrors asks a few mirrors for changes of roster, unless that has just been done. Those that the caller has named come first,
// since one of them may be the only address that is still good.
func (c *Client) askMirrors(ctx context.Context) {
	if _, due := c.askingMirrors.take(revisitEvery); !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	mirrors := c.shards[0].mirrors()
	order := rand.Perm(len(mirrors))
	slices.SortStableFunc(order, func(a, b int) int { return falseFirst(mirrors[a].spare, mirrors[b].spare) })
	var asking sync.WaitGroup
	for _, i := range order[:min(len(order), racers)] {
		asking.Go(func() {
			for _, sh := range c.shards { // It may serve only one, and any will do.
				if err := sh.mirrors()[i].askForNews(ctx); !errors.Is(err, transport.ErrOtherRegistry) {
					return
				}
			}
		})
	}
	asking.Wait()
}

// askForNews asks a server for changes of roster, on a connection that is then closed. It asks a seat's operator only if a relay fails.
func (s *server) askForNews(ctx context.Context) error {
	way := randomRoute()
	conn, err := s.connectBy(ctx, way)
	if _, isRelay := s.address(way); err != nil && isRelay {
		conn, err = s.connectBy(ctx, route{failed: relaysTried})
	}
	if err == nil {
		transport.AskForNews(ctx, conn, follower{s})
	}
	return err
}

// A follower takes the changes of roster that a server shows on a connection which is not kept.
type follower struct{ *server }

func (f follower) Follow(changes ...*cert.Certified) error { return f.followCopies(changes) }

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
