package operator_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// claimThrough has a sponsor make some claims, of which the last are under way when its seat has a fault and restarts.
func (m *market) claimThrough(fault func(*market), sponsor record.PrivateKey, claims int) {
	c, ctx := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: sponsor, Seats: []int{0}}}), lasting(m.t, 2*time.Minute)
	m.expectOf(c, 1, 1, "at first")
	owner := record.GenerateKey()
	var claimants sync.WaitGroup
	for i := range claims - 1 {
		claimants.Go(func() {
			if _, err := c.Claim(ctx, fmt.Sprintf("busy-%d.ark", i), record.Sole(owner.Public()), nil, owner); err != nil {
				m.t.Error(err)
			}
		})
		time.Sleep(2 * time.Millisecond)
	}
	fault(m)
	m.Restart(0)
	claimants.Wait()
	if err := m.AwaitLive(ctx); err != nil {
		m.t.Fatal(err)
	}
	time.Sleep(3 * time.Second)
}

func TestUseIsBilledThoughTheAllowanceIsFullAgainWhenTheSeatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perDay, claims = 10_000_000, 60
		acme := record.GenerateKey()
		m := newMarketOf(t, perDay, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: perDay}}})
		m.claimThrough(func(m *market) { m.Stop(0); time.Sleep(20 * time.Second) }, acme, claims)
		m.expectStatement(map[string]uint64{"acme": claims})
	})
}

func TestAQuotaThatIsRaisedWhileTheSeatIsStoppedTakesNothingOfAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme, idle := record.GenerateKey(), record.GenerateKey()
		listWith := func(acmes int) sponsors.List {
			return sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: acmes}, {Name: "idle", Key: idle.Public(), ClaimsPerDay: 10}}}
		}
		m := newMarketOf(t, 30, admit.Default(), listWith(1))
		m.expect(nil, 19, 19, "for the public")
		m.Stop(0)
		m.list.Store(new(listWith(20)))
		m.Restart(0)
		if err := m.AwaitLive(lasting(t, time.Minute)); err != nil {
			t.Fatal(err)
		}
		m.expect(&acme, 5, 1, "for the raised quota")
		m.expect(&idle, 10, 10, "for the sponsor that had sent nothing")
	})
}

func TestTheTimeThatARescueTakesRefillsNoQuotaOutOfAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme := record.GenerateKey()
		rules := roster.DefaultRules()
		rules.ClaimsPerDay, rules.ClaimsBurst = 2000, 10 // Each half earns a claim in 86 seconds.
		m := newMarketUnder(t, rules, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 1000}}})
		m.expect(&acme, 5, 5, "before the rescue")
		time.Sleep(5 * time.Second)
		m.Stop(0, 1, 2, 3)
		time.Sleep(3 * time.Minute)
		m.Rescue(0, 1, 2, 3)
		time.Sleep(20 * time.Second)
		m.expect(&acme, 5, 2, "for the spent quota")
		m.expect(nil, 5, 5, "for the public")
	})
}

func TestARescueHoldsNoMoreDrawsOnceThoseAreOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.ClaimsPerDay, rules.ClaimsBurst, rules.DrawCheckpoints, rules.DrawUntil = 10, 10, 20, time.Now().Unix()+1
		m := newMarketUnder(t, rules, admit.Default(), sponsors.List{})
		time.Sleep(2 * time.Minute)
		m.expect(nil, 1, 1, "before the rescue")
		m.Rescue(0, 1, 2, 3)
		time.Sleep(5 * time.Second)
		m.expect(nil, 1, 1, "after the rescue")
	})
}

// rescueInMidJob checks the bill of a job whose last claims are under way when the sponsor's seat stops, some time before the others do.
func rescueInMidJob(t *testing.T, drawCheckpoints int, before time.Duration) {
	const claims = 60
	acme, rules := record.GenerateKey(), roster.DefaultRules()
	if rules.ClaimsPerDay, rules.ClaimsBurst = 500, 500; drawCheckpoints > 0 {
		rules.DrawCheckpoints, rules.DrawUntil = drawCheckpoints, time.Now().Add(time.Hour).Unix()
	}
	m := newMarketUnder(t, rules, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 500}}})
	c, ctx, owner := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: acme, Seats: []int{0}}}), lasting(t, 3*time.Minute), record.GenerateKey()
	must(c.Claim(ctx, "first.ark", record.Sole(owner.Public()), nil, owner)) // A window has then just begun.
	var claimants sync.WaitGroup
	for i := range claims - 1 {
		claimants.Go(func() {
			if _, err := c.Claim(ctx, fmt.Sprintf("job-%d.ark", i), record.Sole(owner.Public()), nil, owner); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(2 * time.Millisecond)
	}
	m.Stop(0)
	time.Sleep(before)
	m.Rescue(0, 1, 2, 3)
	claimants.Wait()
	m.expectStatement(map[string]uint64{"acme": claims})
}

func TestADrawsClaimsThatWereUnderWayAtARescueAreBilledOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rescueInMidJob(t, 20, 2*time.Second) })
}

// Other seats answer the client for the claims that its seat had sent, so it never brings those again.
func TestClaimsThatWereDrawnWhileTheirSeatWasAwayAreBilledAfterARescue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rescueInMidJob(t, 0, 20*time.Second) })
}

func TestAWindowThatEndedWhileItsSeatWasAwayIsBilledAfterARescue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rescueInMidJob(t, 20, 40*time.Second) })
}

func TestAJobThatARescueCutsShortIsBilledOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rescueInMidJob(t, 0, 0) })
}

// The second Save stands for a client that had no answer, and seals its record again for the rescue's roster.
func TestAClaimThatARescueHasKeptIsNotBilledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme := record.GenerateKey()
		m := newMarket(t, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 500}}})
		c := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: acme, Seats: []int{0}}})
		claim := must(record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(acme.Public())}.Sign(m.Genesis.ID(), nil, acme))
		must(c.Save(lasting(t, time.Minute), claim))
		m.Rescue(0, 1, 2, 3)
		time.Sleep(5 * time.Second)
		must(c.Save(lasting(t, time.Minute), claim))
		time.Sleep(3 * time.Second)
		m.expectStatement(map[string]uint64{"acme": 1})
	})
}

func TestClaimsThatARescueDropsFromADrawArePaidForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const claims = 5
		acme, owner, rules := record.GenerateKey(), record.GenerateKey(), roster.DefaultRules()
		rules.ClaimsPerDay, rules.ClaimsBurst, rules.DrawCheckpoints, rules.DrawUntil = claims, claims, 20, time.Now().Add(time.Hour).Unix()
		m := newMarketUnder(t, rules, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: claims}}})
		c, ctx := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: acme, Seats: []int{0}}}), lasting(t, 3*time.Minute)
		var claimants sync.WaitGroup
		for i := range claims {
			claimants.Go(func() {
				if _, err := c.Claim(ctx, fmt.Sprintf("drawn-%d.ark", i), record.Sole(owner.Public()), nil, owner); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(6 * time.Second)
		m.Wipe(1)
		m.Wipe(2)
		m.Rescue(0, 1, 2, 3)
		claimants.Wait()
		m.expectStatement(map[string]uint64{"acme": claims})
	})
}

func TestBillsAndQuotasAreExactThoughTheSeatStopsUnderLoad(t *testing.T) {
	kill := func(m *market) {
		synctest.Wait()
		guard := m.Guard(0, 0).(*faultfs.Memory)
		files := guard.Contents()
		m.Stop(0)
		for name, contents := range files { // A process that is killed stores nothing more.
			guard.Put(name, contents)
		}
	}
	for name, fault := range map[string]func(*market){
		"a restart":             func(m *market) { m.Stop(0) },
		"a kill":                kill,
		"a kill and a catch-up": func(m *market) { kill(m); time.Sleep(20 * time.Second) },
		"a lost data directory": func(m *market) { kill(m); m.Wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const claims = 60
				acme, idle := record.GenerateKey(), record.GenerateKey()
				m := newMarket(t, admit.Default(), sponsors.List{Capped: true, Sponsors: []sponsors.Sponsor{
					{Name: "acme", Key: acme.Public(), ClaimsPerDay: 400}, {Name: "idle", Key: idle.Public(), ClaimsPerDay: 100},
				}})
				m.claimThrough(fault, acme, claims)
				m.expect(&idle, 100, 100, "for the sponsor that had sent nothing")
				m.expectStatement(map[string]uint64{"acme": claims, "idle": 100})
			})
		})
	}
}

// hourly returns the sponsor's names in each of some hours, as one operator has them for seat 0.
func (m *market) hourly(operator int, first time.Time, hours int) (won []uint64) {
	m.t.Helper()
	for i := range hours {
		from := first.Add(time.Duration(i) * time.Hour)
		s := must(sponsors.ReadStatement(m.Guard(operator, 0), sponsors.Query{From: from, To: from.Add(time.Hour), Listed: *m.list.Load()}))
		if won = append(won, 0); len(s.Lines) == 1 && s.Lines[0].Name == "acme" {
			won[i] = s.Lines[0].Won
		}
	}
	return won
}

func TestEveryOperatorHasEachHoursBillThoughTheSeatHasLostBothDirectories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme, first := record.GenerateKey(), time.Now().Truncate(time.Hour)
		time.Sleep(time.Until(first.Add(time.Hour - 20*time.Second)))
		m := newMarket(t, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 500}}})
		m.expect(&acme, 3, 3, "in the first hour")
		time.Sleep(30 * time.Second)
		m.expect(&acme, 4, 4, "in the second hour")
		m.Wipe(0)
		m.LoseGuards(0)
		m.Restart(0)
		if err := m.AwaitLive(lasting(t, time.Minute)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		for operator := range 4 {
			if won := m.hourly(operator, first, 2); !slices.Equal(won, []uint64{3, 4}) {
				t.Errorf("operator %d has the bills %v", operator, won)
			}
		}

		m.Stop(1)
		m.Guard(1, 0).(*faultfs.Memory).Put("bills-000000", "rot")
		if _, err := sponsors.ReadStatement(m.Guard(1, 0), sponsors.Query{To: time.Now()}); !errors.Is(err, sponsors.ErrIncomplete) {
			t.Errorf("a statement from a damaged copy gets %v", err)
		}
		m.Restart(1)
		if time.Sleep(10 * time.Second); !slices.Equal(m.hourly(1, first, 2), []uint64{3, 4}) {
			t.Error("a restart has not mended the copy")
		}
		m.Stop(2)
		if _, err := audit.Directory(t.Context(), m.Disks[2][0], cert.NewVerifier(m.Genesis), nil, nil); err != nil {
			t.Errorf("a ledger with bills fails its audit: %v", err)
		}
	})
}
