package operator_test

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A market is a registry in which only seat 0 gives out any of its allowance. That seat has a relay.
type market struct {
	*inproc.Cluster
	t     *testing.T
	list  atomic.Pointer[sponsors.List] // nil for a file that cannot be read
	names atomic.Int64
}

func newMarket(t *testing.T, limits admit.Limits, list sponsors.List) *market {
	return newMarketOf(t, 500, limits, list)
}

func newMarketOf(t *testing.T, claimsPerDay int, limits admit.Limits, list sponsors.List) *market {
	rules := roster.DefaultRules()
	rules.ClaimsPerDay, rules.ClaimsBurst = claimsPerDay, claimsPerDay
	return newMarketUnder(t, rules, limits, list)
}

func newMarketUnder(t *testing.T, rules roster.Rules, limits admit.Limits, list sponsors.List) *market {
	m := &market{t: t}
	m.list.Store(&list)
	nobody := func() (sponsors.List, error) { return sponsors.List{Capped: true}, nil }
	read := func() (sponsors.List, error) {
		if list := m.list.Load(); list != nil {
			return *list, nil
		}
		return sponsors.List{}, errors.New("a slip of the pen")
	}
	m.Cluster = inproc.StartSimulated(t, inproc.Options{
		Mirrors: 1, Certified: true, Relays: true, Guards: true, Rules: &rules, Limits: &limits,
		Sponsors: map[int]func() (sponsors.List, error){0: read, 1: nobody, 2: nobody, 3: nobody},
	})
	time.Sleep(2 * time.Second) // for the relay to connect
	return m
}

// expect has a new client make some claims at once, under a sponsor's key unless that is nil, and checks how many are saved.
func (m *market) expect(key *record.PrivateKey, claims, want int64, when string) {
	m.t.Helper()
	var cfg client.Config
	if key != nil {
		cfg.Sponsor = &client.Sponsor{Key: *key, Seats: []int{0}}
	}
	c := m.ClientWith(cfg)
	defer c.Close()
	m.expectOf(c, claims, want, when)
}

func (m *market) expectOf(c *client.Client, claims, want int64, when string) {
	m.t.Helper()
	owner, ctx := record.GenerateKey(), lasting(m.t, 3*time.Second)
	var saved atomic.Int64
	var claimants sync.WaitGroup
	for range claims {
		claimants.Go(func() {
			if _, err := c.Claim(ctx, fmt.Sprintf("name-%d.ark", m.names.Add(1)), record.Sole(owner.Public()), nil, owner); err == nil {
				saved.Add(1)
			}
		})
	}
	if claimants.Wait(); saved.Load() != want {
		m.t.Fatalf("%s, %d of %d claims were saved, and %d should have been", when, saved.Load(), claims, want)
	}
}

func (m *market) expectStatement(want map[string]uint64) {
	m.t.Helper()
	time.Sleep(2 * time.Second) // for a checkpoint
	m.Stop(0)
	statement, err := sponsors.ReadStatement(m.Guard(0, 0), sponsors.Query{To: time.Now().Add(time.Hour), Seat: sponsors.OwnSeat})
	billed := map[string]uint64{}
	for _, line := range statement.Lines {
		billed[line.Name] = line.Won
	}
	if err != nil || !maps.Equal(billed, want) {
		m.t.Fatalf("the statement has %v (%v), and should have %v", billed, err, want)
	}
}

func TestQuotasFollowTheListAndOutlastTheDataDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme, zenith := record.GenerateKey(), record.GenerateKey()
		list := sponsors.List{Capped: true, PublicPerDay: 2, Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 6}}}
		m := newMarket(t, admit.Default(), list)
		m.expect(nil, 4, 2, "for the public")
		early := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: zenith, Seats: []int{0}}})
		m.expectOf(early, 1, 0, "for a key that is not listed")
		m.expect(&acme, 3, 3, "for a sponsor")

		m.list.Store(nil)
		time.Sleep(2 * time.Second)
		m.expect(&acme, 1, 1, "while the list cannot be read")
		m.Wipe(0)
		m.Restart(0)
		if err := m.AwaitLive(lasting(t, time.Minute)); err != nil {
			t.Fatal(err)
		}
		m.expect(&acme, 4, 2, "after the loss of the data directory")
		m.expect(nil, 1, 0, "for the public, after that")

		m.list.Store(&sponsors.List{Capped: true, Sponsors: []sponsors.Sponsor{{Name: "zenith", Key: zenith.Public(), ClaimsPerDay: 9}}})
		time.Sleep(2 * time.Second)
		m.expectOf(early, 3, 3, "for a client whose key has since been listed")
		m.list.Store(&sponsors.List{Capped: true})
		time.Sleep(2 * time.Second)
		m.expectOf(early, 1, 0, "for one whose key has been dropped")
		m.expectStatement(map[string]uint64{"public": 2, "acme": 6, "zenith": 3})
	})
}

func TestASponsorIsNeitherSentAwayNorHeldToItsAddressesLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme, limits := record.GenerateKey(), admit.Default()
		limits.Claims = 5
		m := newMarket(t, limits, sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 500}}})
		var crowd sync.WaitGroup
		crowd.Go(func() { crowdAt(t, m.Cluster) })
		time.Sleep(500 * time.Millisecond)
		m.expect(&acme, 400, 400, "beside a crowd")
		crowd.Wait()
		m.expectStatement(map[string]uint64{"acme": 400})
	})
}

func TestASponsorWaitsForItsSeatWhenOnlyTheOthersHaveRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acme := record.GenerateKey()
		m := newMarket(t, admit.Default(), sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: acme.Public(), ClaimsPerDay: 1}}})
		c := m.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: acme, Seats: []int{0}}})
		claim := func(name string, patience time.Duration) error {
			_, err := c.Claim(lasting(t, patience), name, record.Sole(acme.Public()), nil, acme)
			return err
		}
		m.Stop(0)
		if err := claim("hasty.ark", 6*time.Second); err == nil || errors.Is(err, client.ErrNoAllowance) {
			t.Errorf("while its seat was down, a sponsor with quota left was told: %v", err)
		}
		outcome := make(chan error, 1)
		go func() { outcome <- claim("patient.ark", time.Minute) }()
		time.Sleep(5 * time.Second)
		m.Restart(0)
		if err := <-outcome; err != nil {
			t.Error(err)
		}
		if err := claim("greedy.ark", time.Minute); !errors.Is(err, client.ErrNoAllowance) {
			t.Errorf("a sponsor with no quota left was told: %v", err)
		}
	})
}
