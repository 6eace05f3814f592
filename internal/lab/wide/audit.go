package wide

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/proof"
	"github.com/ark-registry/ark/record"
	"golang.org/x/sync/errgroup"
)

// audit ends a recording. A client that knows only the genesis file reads every version of every name, or else an older one does.
func (l *load) audit() {
	c := l.dial(viaNew)
	defer c.Close()
	took, ok := l.until(stall, func() bool { return l.lookup(c, kindRead, l.nameIn(0)) })
	l.rec.check(lookupsPassBadMirrors, took <= prompt, took, "a new client's first lookup took %.1f s at the end", took.Seconds())
	if !ok {
		l.rec.check(agreement, false, 0, "a client with only the genesis file can read nothing at the end")
		c = l.observer
	}
	newest, histories, complete := l.readHistories(c)
	l.demandStatus("at the end")
	for _, change := range l.observer.Verifier().Changes(1) {
		l.rec.add(event{Kind: kindRoster, Proof: get(change.MarshalBinary())})
	}
	for _, seat := range l.convicted(c) {
		l.rec.check(noFalseAccusation, slices.Contains(l.liars, seat), 0, "the evidence accuses honest seat %d", seat)
	}
	if !complete {
		return
	}
	l.renew(c, newest)
	for _, name := range l.dynamicNames {
		l.checkProofs(name)
	}
	time.Sleep(6 * time.Second) // The feeds, the audit and the zone are of a checkpoint.
	l.endFeeds(c)
	out, err := l.ark("audit", "--timeout", "60s").CombinedOutput()
	l.rec.check(auditPasses, err == nil, 0, "ark audit: %v: %s", err, out)
	zone := zoneOf(histories)
	l.compareZone("ark zone", l.exportZone(), zone)
	l.until(stall, func() bool { return l.transfer() && agrees(l.secondary.tokens, zone) })
	l.compareZone("the secondary", l.secondary.tokens, zone)
}

// readHistories records the history of every name, and returns them, with the newest record of each that has one. It gives up at the first
// name that cannot be read, and the judge finds the rest missing.
func (l *load) readHistories(c *caller) (newest []*record.Record, histories map[string]*timeline, complete bool) {
	histories = map[string]*timeline{}
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(l.ctx)
	readers.SetLimit(64)
	for _, name := range l.names.All() {
		readers.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, stall)
			defer cancel()
			e := event{Kind: kindFinal, Name: name, Start: l.rec.Now(), Outcome: answered}
			var records []*record.Record
			l.until(stall, func() bool {
				records, err = c.History(ctx, name)
				return err == nil || ctx.Err() != nil
			})
			if err != nil {
				return err
			}
			for _, r := range records {
				e.Got = append(e.Got, r.Bytes())
			}
			l.rec.add(e)
			mu.Lock()
			defer mu.Unlock()
			histories[name] = newTimeline(e.Got, nil)
			newest = append(newest, records[max(0, len(records)-1):]...)
			return nil
		})
	}
	complete = readers.Wait() == nil
	return newest, histories, complete
}

func (l *load) convicted(c *caller) (seats []int) {
	ctx, cancel := context.WithTimeout(l.ctx, stall)
	defer cancel()
	cases, err := c.Evidence(ctx)
	l.rec.check(noFalseAccusation, err == nil, 0, "the evidence could not be had: %v", err)
	for _, e := range cases {
		seats = append(seats, e.Seat())
	}
	return seats
}

// renew asks for today's certificates of some records, and checks them as one who knows every change of roster.
func (l *load) renew(c *caller, records []*record.Record) {
	registry := get(proof.NewRegistry(get(os.ReadFile(l.path("genesis.json")))))
	for _, change := range c.Verifier().Changes(1) {
		must(registry.Change(get(change.MarshalBinary())))
	}
	ctx, cancel := context.WithTimeout(l.ctx, stall)
	defer cancel()
	for _, r := range records[:min(50, len(records))] {
		certified, err := c.Renew(ctx, r)
		if err == nil {
			_, err = registry.Certified(get(certified.MarshalBinary()), c.Verifier().Roster().Version())
		}
		l.rec.check(retiredKeysCountForNothing, err == nil, 0, "renewing %v: %v", r.Slot(), err)
	}
}

// exportZone returns the token of each name in the zone file.
func (l *load) exportZone() map[string]string {
	out, err := l.ark("zone", "--timeout", "60s").Output()
	l.rec.check(trueZone, err == nil, 0, "ark zone: %v", err)
	tokens := map[string]string{}
	for line := range strings.Lines(string(out)) {
		if token := tokenIn.FindString(line); token != "" {
			tokens[strings.TrimSuffix(strings.Fields(line)[0], ".")] = token
		}
	}
	return tokens
}

// zoneOf returns the token that a zone must have for each name that has a record. The liars may claim a released name at any time, but
// their data has no token.
func zoneOf(histories map[string]*timeline) map[string]string {
	tokens := map[string]string{}
	for name, h := range histories {
		newest := h.versions[len(h.versions)-1]
		if newest.Record == nil {
			continue
		}
		tokens[name] = newest.token
		var included string
		var from int
		if _, err := fmt.Sscanf(string(newest.Data), includeLine, &included, &from); err == nil {
			tokens[name] = histories[included].includedToken(from, len(histories[included].versions)-1)
		}
	}
	return tokens
}

func agrees(zone, want map[string]string) bool {
	for name, token := range want {
		if zone[name] != token {
			return false
		}
	}
	return true
}

func (l *load) compareZone(whose string, zone, want map[string]string) {
	for name, token := range want {
		l.rec.check(trueZone, zone[name] == token, 0, "%s has %q for %s, and the history %q", whose, zone[name], name, token)
	}
}
