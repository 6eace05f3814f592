package wide

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// sponsors keeps half of each honest seat's allowance for a sponsor. The public asks every seat for more than the whole, and all
// operators are killed between the sponsor's two lots of claims.
func (s *script) sponsors() {
	const burst, lot, sponsor = 80, 15, "Acme"
	key, seat := record.GenerateKey(), s.honestSeats(1)[0]
	list := func(text string) { must(os.WriteFile(s.path("sponsors.toml"), []byte(text), 0o644)) }
	list(fmt.Sprintf("[[sponsor]]\nname = %q\nkey = %q\nclaims_per_day = 1\n", sponsor, key.Public().Checksummed()))
	defer list("[public]\n")
	defer s.liftRules()
	s.sleep(2*time.Second + grace)
	if !s.adopt(roster.Opening{ClaimsPerDay: 2, ClaimsBurst: burst}, "claims are rationed, and a sponsor has half") {
		return
	}
	claim := func(when string) {
		config := client.Config{Reveal: true, Genesis: s.genesis, Memory: client.NoMemory, Dial: dialFrom(s.newSource()), Sponsor: &client.Sponsor{Key: key, Seats: []int{seat}}}
		c := &caller{get(client.Dial(s.ctx, config)), viaNew, false}
		defer c.Close()
		all(make([]struct{}, lot), func(struct{}) bool {
			r := s.sign(get(client.DraftClaim(s.nameIn(0), nil, record.Sole(s.owners.Keys[0].Public()), dataOf(s.token()))), nil)
			ended := s.write(c, event{Call: "Save", Note: "sponsored", Name: r.Name, Sent: r.Bytes()}, writeLimit, func(ctx context.Context) (*client.Outcome, error) { return c.Save(ctx, r) })
			return s.rec.check(quotasAreKept, ended == saved, 0, "a claim within the sponsor's quota was %s %s", ended, when)
		})
	}
	s.window(event{Kind: kindRationed, Shards: s.shards, Allowance: burst + 1}, func() {
		s.keepPushing(0, burst+10, 3, func() {
			s.sleep(4 * time.Second)
			claim("once the public had spent its own")
			s.kill(s.allOperators()...)
			s.start(s.allOperators()...)
			s.note("  all operators are killed and started")
			s.demandLive(restartedOperatorsReturn, "under the rules of an opening", s.allOperators()...)
			s.sleep(4 * time.Second)
			claim("after a crash")
			s.sleep(grace)
		})
	})
	// A claim that another seat has bundled first is on that seat's bill, as one of its public's.
	own := s.statement(seat, s.operators[seat][0])[sponsor]
	s.rec.check(quotasAreKept, own.Won >= lot && own.Won <= 2*lot && own.Units >= own.Won, time.Nanosecond,
		"seat %d bills %+v for the sponsor's %d claims, half of which came just before a crash", seat, own, 2*lot)
	for _, other := range s.honestSeats(3) {
		same := s.statement(seat, s.operators[other][0])[sponsor]
		s.rec.check(quotasAreKept, same == own, time.Nanosecond, "seat %d bills %+v, and operator %d says %+v", seat, own, other, same)
	}
}
