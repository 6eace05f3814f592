package wide

import (
	"bytes"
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
	histories, complete := l.readHistories(c)
	for _, h := range histories {
		l.rec.add(*h)
	}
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
	l.renew(c, newestOf(histories))
	for _, name := range l.dynamicNames {
		l.checkProofs(name)
	}
	time.Sleep(6 * time.Second) // The feeds, the audit and the zone are of a checkpoint.
	l.endFeeds(c)
	out, err := l.ark("audit", "--timeout", "60s").CombinedOutput()
	l.rec.check(auditPasses, err == nil, 0, "ark audit: %v: %s", err, out)
	l.compareZones(c, histories)
}

// compareZones checks the zone file and the secondary against the names' histories. Whoever has seen a write whose
// outcome was unknown can submit it at any time, as a liar who replays does. So the histories are read again
// afterwards, and a name may be as it was in either reading.
func (l *load) compareZones(c *caller, histories finals) {
	exported, later := l.exportZone(), histories
	before := zoneOf(histories)
	l.until(stall, func() bool {
		transferred := l.transfer()
		if again, complete := l.readHistories(c); complete {
			later = again
		}
		return transferred && len(wrongIn(l.secondary.tokens, before, zoneOf(later))) == 0
	})
	for name, h := range later {
		if had := histories[name].Got; !slices.EqualFunc(h.Got, had, bytes.Equal) {
			h.AsOf = l.dateOf(c, record.Slot{Name: record.HashName(name), Version: uint64(len(had) + 1)})
			l.rec.add(*h)
		}
	}
	for whose, zone := range map[string]map[string]string{"ark zone": exported, "the secondary": l.secondary.tokens} {
		wrong := wrongIn(zone, before, zoneOf(later))
		for name, token := range before {
			l.rec.check(trueZone, !wrong[name], 0, "%s has %q for %s, and the history %q", whose, zone[name], name, token)
		}
	}
}

// wrongIn returns the names of which a zone has neither the token from before nor that from after.
func wrongIn(zone, before, after map[string]string) map[string]bool {
	wrong := map[string]bool{}
	for name, token := range before {
		if zone[name] != token && zone[name] != after[name] {
			wrong[name] = true
		}
	}
	return wrong
}

// dateOf returns when a version was put in the ledger, as its page proves, or 0.
func (l *load) dateOf(c *caller, slot record.Slot) (at time.Duration) {
	ctx, cancel := context.WithTimeout(l.ctx, lookupLimit)
	defer cancel()
	l.until(lookupLimit, func() bool {
		dates, _ := c.VersionDates(ctx, slot, 1)
		date, known := dates[slot.Version]
		if known {
			at = date.Sub(l.rec.Began)
		}
		return known
	})
	return at
}

// finals are whole histories, by name.
type finals map[string]*event

// readHistories reads the history of every name. It gives up at the first that cannot be read, and the judge finds the rest missing.
func (l *load) readHistories(c *caller) (histories finals, complete bool) {
	histories = finals{}
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(l.ctx)
	readers.SetLimit(64)
	for _, name := range l.names.All() {
		readers.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, stall)
			defer cancel()
			e := &event{Kind: kindFinal, Name: name, Start: l.rec.Now(), Outcome: answered}
			var records []*record.Record
			l.until(stall, func() bool {
				records, err = c.History(ctx, name)
				return err == nil || ctx.Err() != nil
			})
			if e.End = l.rec.Now(); err != nil {
				return err
			}
			for _, r := range records {
				e.Got = append(e.Got, r.Bytes())
			}
			mu.Lock()
			defer mu.Unlock()
			histories[name] = e
			return nil
		})
	}
	return histories, readers.Wait() == nil
}

// newestOf returns the newest record of each name that has one.
func newestOf(histories finals) (newest []*record.Record) {
	for _, h := range histories {
		if len(h.Got) > 0 {
			newest = append(newest, get(record.Parse(h.Got[len(h.Got)-1])))
		}
	}
	return newest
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
func zoneOf(read finals) map[string]string {
	histories, tokens := map[string]*timeline{}, map[string]string{}
	for name, e := range read {
		histories[name] = newTimeline(e.Got, nil)
	}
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
