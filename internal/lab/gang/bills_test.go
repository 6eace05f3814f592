package gang

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// A billing is a stage on which every honest seat lists two sponsors, of which one sends nothing. The other's first
// seat lies.
type billing struct {
	*stage
	sponsor   *client.Client
	patience  time.Duration // of each claim
	claimants sync.WaitGroup
	claimed   uint64
	unbilled  uint64 // the names that no claim has won
}

func newBilling(t *testing.T, operators int, liars []int, quota int) *billing {
	key := record.GenerateKey()
	list := sponsors.List{Sponsors: []sponsors.Sponsor{
		{Name: "acme", Key: key.Public(), ClaimsPerDay: quota},
		{Name: "idle", Key: record.GenerateKey().Public(), ClaimsPerDay: 1},
	}}
	s := newStage(t, play{operators: operators, liars: liars, behaviours: []string{"overbill"}, amend: func(o *inproc.Options) {
		o.Rules.Opening, o.Guards, o.Sponsors = endlessDraws, true, map[int]func() (sponsors.List, error){}
		for seat := range operators {
			if !slices.Contains(liars, seat) {
				o.Sponsors[seat] = func() (sponsors.List, error) { return list, nil }
			}
		}
	}})
	sponsor := &client.Sponsor{Key: key, Seats: []int{liars[0], 0, 1}}
	c := s.ClientWith(client.Config{Sponsor: sponsor, Dial: s.nearLiars})
	return &billing{stage: s, sponsor: c, patience: patience}
}

// begin starts some claims of the sponsor's.
func (b *billing) begin(count int) {
	for _, r := range b.claims(fmt.Sprint("sold", b.claimed), count) {
		b.claimants.Go(func() { b.save(b.patience, b.sponsor, nil, r) })
	}
	b.claimed += uint64(count)
}

// judgeBills demands that all honest operators give the same statement of each seat, and that those have each name
// once.
func (b *billing) judgeBills() (toTheSponsor uint64) {
	b.claimants.Wait()
	for _, move := range movesOf("overbill") {
		if b.members[0].players[move].lies.Load() == 0 {
			b.t.Errorf("%s has had nothing to do", move)
		}
	}
	b.callOff()
	time.Sleep(20 * time.Second)
	b.judge()
	_, answer := must(b.Client().Lookup(b.t.Context(), "unclaimed.ark")).Proof()
	names := answer.Checkpoint.Names - b.unbilled
	for seat := range b.operators {
		b.Stop(seat)
	}
	var won uint64
	for seat := range b.operators {
		query := sponsors.Query{To: time.Now().Add(time.Hour), Seat: seat}
		lines := must(sponsors.ReadStatement(b.Guard(0, 0), query)).Lines
		for other := range b.operators {
			if slices.Contains(b.liars, other) {
				continue
			}
			if same := must(sponsors.ReadStatement(b.Guard(other, 0), query)).Lines; !slices.Equal(same, lines) {
				b.t.Errorf("for seat %d, operator 0 has %v and operator %d has %v", seat, lines, other, same)
			}
		}
		for _, line := range lines {
			switch won += line.Won; {
			case slices.Contains(b.liars, seat):
			case line.Name == "acme" && line.Units >= line.Won:
				toTheSponsor += line.Won
			case line.Name != sponsors.Public:
				b.t.Errorf("seat %d has the line %+v", seat, line)
			}
		}
	}
	if toTheSponsor == 0 || toTheSponsor > b.claimed {
		b.t.Errorf("honest seats bill the sponsor for %d of its %d names", toTheSponsor, b.claimed)
	}
	if won != names {
		b.t.Errorf("the bills have %d names, and %d were won", won, names)
	}
	return toTheSponsor
}

// A mob has used up the public's quota at all the honest seats.
func TestASponsorIsServedAndBilledOnceBesideALiarAndAMob(t *testing.T) {
	for name, restarted := range map[string][]int{"undisturbed": nil, "its seats restart": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				b := newBilling(t, 7, []int{6}, 5)
				b.attack()
				time.Sleep(2 * time.Second)
				b.begin(5)
				time.Sleep(2 * time.Second)
				b.Restart(restarted...)
				if billed := b.judgeBills(); billed != b.claimed {
					t.Errorf("the sponsor has been billed for %d claims, and has made %d", billed, b.claimed)
				}
			})
		})
	}
}

// Each fault comes while claims wait for a draw. An hour turns between the kills and the rescue.
func TestBillsAreExactBesideFourLiarsKillsLostDisksDrawsAndARescue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		hour := time.Now().Truncate(time.Hour).Add(time.Hour)
		time.Sleep(time.Until(hour) - 35*time.Second)
		liars := []int{9, 10, 11, 12}
		b := newBilling(t, 13, liars, 40)
		b.patience *= 2 // A claim may have to outlast the rescue.
		during := func(fault func()) {
			b.begin(4)
			time.Sleep(2 * time.Second)
			fault()
			b.begin(2)
			b.claimants.Wait()
		}
		// The liars are silent once they attack, and a lost disk would then be a fifth fault, and need a rescue.
		during(func() {
			b.Wipe(0)
			b.LoseGuards(0)
			b.Restart(0)
		})
		time.Sleep(10 * time.Second)
		must(0, b.AwaitLive(t.Context()))
		b.attack()
		during(func() { b.Restart(0, 1) })
		time.Sleep(time.Until(hour) + time.Second)
		during(func() { b.Restart(1) })
		during(func() {
			for seat := range 5 {
				b.Wipe(seat)
			}
			b.LoseGuards(1)
			plan := b.RescueFrom(func(seat int, s *rescue.Survey) {
				if slices.Contains(liars, seat) {
					liar.Survey(s, rand.New(rand.NewPCG(uint64(seat), 1)), b.claim("invented.ark"))
				}
			}, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
			for _, r := range plan.Carried[0] {
				if frozen.IsMarker(r.Name) || r.Name == record.RosterName {
					b.unbilled++
				}
			}
		})
		b.unbilled++ // The bills have a name too.
		b.judgeBills()
	})
}
