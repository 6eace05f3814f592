package wide

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
)

// startFollowers begins the part of the load that --followers adds.
func (l *load) startFollowers(stop <-chan struct{}) {
	l.repeat(stop, time.Second, func() { l.pending.Go(l.askOverheard) })
	for range 3 {
		i := &includer{load: l, name: l.names.Use(includerPrefix + users.SecretName())}
		l.names.KeepApart(i.name)
		l.repeat(stop, 100*time.Millisecond, i.appointAndAsk)
	}
	whole := &feed{got: map[string][][]byte{}}
	l.feeds = []*feed{whole}
	l.repeat(stop, 300*time.Millisecond, func() { l.someone(func(c *caller) { l.follow(c, whole) }) })
	l.repeat(stop, 20*time.Second, func() {
		ctx, cancel := context.WithTimeout(l.ctx, 3*lookupLimit)
		defer cancel()
		if cursor, err := pick(l.clients).CursorNow(ctx); err == nil {
			l.feeds = append(l.feeds, &feed{since: l.rec.Now(), cursor: cursor, got: map[string][][]byte{}})
		}
	})
}

// A feed is what Changes has returned from one first cursor on, through whichever clients.
type feed struct {
	since  time.Duration // when CursorNow returned, or 0 for the ledger's beginning
	cursor client.Cursor
	got    map[string][][]byte // by name, in the order of arrival
	isLost bool
}

// follow takes one step, and reports whether the feed has come to an end.
func (l *load) follow(c *caller, f *feed) bool {
	if f.isLost {
		return true
	}
	ctx, cancel := context.WithTimeout(l.ctx, 3*lookupLimit)
	defer cancel()
	records, next, err := c.Changes(ctx, f.cursor)
	if f.isLost = errors.Is(err, client.ErrCursorLost); f.isLost {
		l.rec.check(feedsOmitNothing, l.hasAnyOf(rescuing), 0, "a cursor is lost, though nothing was given up: %v", err)
	}
	for _, r := range records {
		f.got[r.Name] = append(f.got[r.Name], r.Bytes())
	}
	f.cursor = next
	return f.isLost || err == nil && next.CaughtUp()
}

// endFeeds reads each feed to the end of the ledger, and records what it has brought of every name.
func (l *load) endFeeds(c *caller) {
	for _, f := range l.feeds {
		took, ok := l.until(stall, func() bool { return l.follow(c, f) })
		if !l.rec.check(feedsOmitNothing, ok, took, "a feed took %.1f s to reach the end", took.Seconds()) || f.isLost {
			continue
		}
		for _, name := range l.names.All() {
			l.rec.add(event{Kind: kindFeed, Name: name, Start: f.since, Got: f.got[name]})
		}
	}
}

const includerPrefix, includeLine = "includer-", "$INCLUDE %s %d\n"

// An includer is a name whose only line includes one of the names that the load is busy with.
type includer struct {
	*load
	name          string
	last, unsaved *record.Record
	included      *record.Record // the version that its line names
	turns         atomic.Int64   // how many lines it has begun to save
}

// appointAndAsk makes this name include another, and then asks the gateways about it for some seconds. Each answer is
// recorded as one about the included name, so a stale answer about either name is found out. An answer that overlaps
// the next $INCLUDE line may be about both, and is left out.
func (i *includer) appointAndAsk() {
	if i.unsaved == nil {
		_, r := pick([]func() (string, *record.Record){i.hotName, i.hotName, i.warmName})()
		if r.Free() {
			return
		}
		next := record.Content{Name: i.name, Version: 1, Owner: record.Sole(i.owners.Keys[0].Public())}
		if i.last != nil {
			next = i.last.Next()
		}
		next.Data = fmt.Appendf(nil, includeLine, r.Name, r.Version)
		i.included, i.unsaved = r, i.sign(next, i.last)
		i.turns.Add(1)
	}
	if i.save(pick(i.clients), "appoint", i.last, i.unsaved, writeLimit) != saved {
		return
	}
	i.last, i.unsaved = i.unsaved, nil
	turn, included := i.turns.Load(), i.included
	for range 5 + intN(30) {
		i.pending.Go(func() {
			e := i.askDNS(pick([]*node{i.gateways[0], i.copyHolder}), i.name)
			if e.Via, e.Name, e.IncludedFrom = viaIncluded, included.Name, int(included.Version); i.turns.Load() == turn {
				i.rec.add(e)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
}

var answeredFromTheCopy = regexp.MustCompile(`(?m)^ark_mirror_lookups_answered_total\S* [1-9]`)

// copyOld restarts the gateway that holds a copy of the ledger, on an old disk and with nobody to ask. It then has a
// whole set of wrong answers at hand.
func (s *script) copyOld() {
	n := s.copyHolder
	_, metrics := fetch(fmt.Sprintf("http://%s:%d/metrics", hostAddr(n.host), n.port+adminPorts), nil)
	s.rec.check(freshCopies, answeredFromTheCopy.Match(metrics), 0, "%s has answered nothing from its copy", n.name)
	s.snapshot(n)
	cutOff := func(from []int, what string) {
		must(s.sever([]int{n.host}, from))
		s.start(n)
		s.note("%s %s", n.name, what)
		s.sleep(6 * time.Second)
		must(s.heal())
		s.sleep(4 * time.Second)
	}
	everybody := slices.Concat(allBut(), hostsOf(s.mirrors))
	cutOff(everybody, "is cut off")
	s.restore(n)
	cutOff(everybody, "starts on an old disk, and is cut off")
	s.restore(n)
	cutOff(hostsOf(s.mirrors), "starts on an old disk, and reaches no mirror")
	s.wipe(n)
	cutOff(slices.Concat(s.honestSeats(tolerated+1), hostsOf(s.mirrors)), "starts on an empty disk, and reaches only eight operators")
}
