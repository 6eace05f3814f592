package wide

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// With --bills, claims are rationed from the genesis on, so every name in the ledger must be on exactly one bill. A
// sponsor claims all through the run. At the end the bills are compared with the ledger, as a new client reads it.

// unrationing are the episodes that end by lifting the rules of an opening, after which nothing is billed.
var unrationing = []string{"bell", "draws", "rations", "draw-absence", "sponsors"}

const busySponsor, idleSponsor = "Busy", "Idle"

// A billing is what a run knows of its sponsor.
type billing struct {
	key   record.PrivateKey
	owner record.PrivateKey // of the sponsor's names, and of no others
	seats []int             // the only ones that it can reach, so that no other can count its claims as the public's
	// untraced are the claims whose certificates were handed in for a rescue. No log need show their lanes, so they may be on no bill.
	untraced []record.Digest
}

// listSponsors has every seat list two sponsors, of which one claims nothing.
func (s *script) listSponsors() {
	const entry = "[[sponsor]]\nname = %q\nkey = %q\nclaims_per_day = %d\n"
	s.billing = billing{key: record.GenerateKey(), owner: record.GenerateKey(), seats: s.honestSeats(3)}
	text := fmt.Sprintf(entry+entry, busySponsor, s.billing.key.Public().Checksummed(), ample/4, idleSponsor, record.GenerateKey().Public().Checksummed(), ample/4)
	must(os.WriteFile(s.path("sponsors.toml"), []byte(text), 0o644))
}

// claimAsSponsor has the sponsor claim ten names a second. It sends each claim twice at once, and races the public for a third of the names.
func (s *script) claimAsSponsor(stop <-chan struct{}) {
	var addrs []string
	for _, n := range slices.Concat(s.ofSeats(s.billing.seats...), honest(s.mirrors)) {
		addrs = append(addrs, n.addr())
	}
	var clients []*caller
	for i := range 2 {
		sponsor := &client.Sponsor{Key: s.billing.key, Seats: slices.Concat(s.billing.seats[i:], s.billing.seats[:i])}
		config := client.Config{Reveal: true, Genesis: s.genesis, Memory: client.NoMemory, Dial: dialAmong(addrs, s.newSource()), Sponsor: sponsor}
		clients = append(clients, &caller{get(client.Dial(s.ctx, config)), viaGo, false})
		defer clients[i].Close()
	}
	var claimants sync.WaitGroup
	defer claimants.Wait()
	for {
		select {
		case <-stop:
			return
		case <-time.After(100 * time.Millisecond):
		}
		name := s.nameApart()
		draft := get(client.DraftClaim(name, nil, record.Sole(s.billing.owner.Public()), dataOf(s.token())))
		r := get(draft.Sign(s.id, nil, s.billing.owner))
		for _, c := range clients {
			claimants.Go(func() { s.save(c, "sponsored", nil, r, drawLimit) })
		}
		if intN(3) == 0 {
			rival := s.sign(get(client.DraftClaim(name, nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil)
			claimants.Go(func() { s.save(pick(s.clients), "claim", nil, rival, writeLimit) })
		}
	}
}

// beginDraws has all later claims of the run settled by draws.
func (s *script) beginDraws() {
	rules := roster.Opening{DrawUntil: time.Now().Add(time.Hour).Unix(), DrawCheckpoints: roster.DefaultDrawCheckpoints, ClaimsPerDay: ample, ClaimsBurst: ample}
	s.adopt(rules, "claims are settled by draws from now on")
}

// A takings counts claims that have won.
type takings struct{ all, sponsored int }

// judgeBills checks that every honest operator gives the same bills, and that those count each claim of the ledger
// once.
func (s *script) judgeBills() {
	s.kill(s.ofSeats(s.liars...)...) // They would go on claiming.
	s.note("the bills are compared with the ledger")
	s.sleep(3 * roster.DefaultDrawCheckpoints * time.Second)
	for shard := range s.shards {
		won, untraced := s.claimsInLedger(shard)
		var billed takings
		for seat := range seats {
			lines := s.agreedStatement(shard, seat)
			for sponsor, line := range lines {
				billed.all += line.Won
				isPossible := line.Units >= line.Won && (sponsor != idleSponsor || slices.Contains(s.liars, seat))
				s.rec.check(quotasAreKept, isPossible, 0, "seat %d of shard %d bills %s for %+v", seat, shard, sponsor, line)
			}
			billed.sponsored += s.wonForSponsor(seat, lines)
		}
		isExact := func(billed, won, untraced int) bool { return billed <= won && billed >= won-untraced }
		s.rec.check(quotasAreKept, isExact(billed.all, won.all, untraced.all), time.Nanosecond,
			"shard %d bills %d claims, and its ledger has %d, of which %d were handed in", shard, billed.all, won.all, untraced.all)
		s.rec.check(quotasAreKept, won.sponsored > 0 && isExact(billed.sponsored, won.sponsored, untraced.sponsored), 0,
			"shard %d bills the sponsor for %d claims, and its ledger has %d, of which %d were handed in", shard, billed.sponsored, won.sponsored, untraced.sponsored)
		s.note("  shard %d bills %+v, and its ledger has %+v", shard, billed, won)
	}
}

// wonForSponsor returns how many of the sponsor's names a seat's statement has. A liar's has those whose envelopes it has copied, under their first tags.
func (s *script) wonForSponsor(seat int, lines map[string]bill) (won int) {
	for _, first := range s.billing.seats {
		if slices.Contains(s.liars, seat) {
			won += lines[fmt.Sprintf("#%x", bills.TagOf(first, s.billing.key.Public()))].Won
		}
	}
	return won + lines[busySponsor].Won
}

// claimsInLedger reads a whole shard. The registry's own names are won by no claim.
func (s *script) claimsInLedger(shard int) (won, untraced takings) {
	c := s.dial(viaNew)
	defer c.Close()
	ctx, cancel := context.WithTimeout(s.ctx, stall)
	defer cancel()
	isHeld := map[string]bool{}
	count := func(t *takings, r *record.Record) {
		if t.all++; r.Owner.Equal(record.Sole(s.billing.owner.Public())) {
			t.sponsored++
		}
	}
	for cursor := client.Cursor(""); !cursor.CaughtUp(); {
		records, next, _ := c.ChangesIn(ctx, shard, cursor)
		must(ctx.Err())
		for _, r := range records {
			isOwn := r.Name == record.RosterName || strings.HasPrefix(r.Name, "xn--rescue-") || strings.HasPrefix(r.Name, "xn--bills-")
			if !isOwn && !isHeld[r.Name] {
				if count(&won, r); slices.Contains(s.billing.untraced, r.Digest()) {
					count(&untraced, r)
				}
			}
			isHeld[r.Name] = !r.Owner.IsNobody()
		}
		cursor = next
	}
	return won, untraced
}

// agreedStatement returns a seat's statement, and demands that all honest operators give that.
func (s *script) agreedStatement(shard, seat int) (first map[string]bill) {
	for i, other := range allBut(s.liars...) {
		n := s.operators[other][shard]
		lines := s.statement(seat, n)
		if i == 0 {
			first = lines
		}
		s.rec.check(quotasAreKept, maps.Equal(lines, first), 0, "for seat %d, %s states %v, and another %v", seat, n.name, lines, first)
	}
	return first
}

type bill struct{ Won, Units int }

// statement returns a seat's bills by sponsor, as some operator gives them.
func (s *script) statement(seat int, from *node) map[string]bill {
	var statement struct {
		Sponsors []struct {
			Sponsor string
			bill
		}
	}
	command := s.ark("operator", "statement", "--json", "--from", "2000-01-01", "--seat", fmt.Sprint(seat), "--config", s.configure(from))
	must(json.Unmarshal(get(command.Output()), &statement))
	lines := map[string]bill{}
	for _, line := range statement.Sponsors {
		lines[line.Sponsor] = line.bill
	}
	return lines
}
