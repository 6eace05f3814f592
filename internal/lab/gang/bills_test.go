package gang

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
)

// A billing is a stage on which every honest seat lists two sponsors, of which one sends nothing. The other's first seat lies.
type billing struct {
	*stage
	sponsor   *client.Client
	claimants sync.WaitGroup
	claimed   uint64
	unbilled  uint64 // the names that no claim has won
}

func newBilling(t *testing.T, operators int, liars []int, quota int) *billing {
	key := record.GenerateKey()
	list := sponsors.List{Sponsors: []sponsors.Sponsor{
		{Name: "acme", Key: key.Public(), ClaimsPerDay: quota}, {Name: "idle", Key: record.GenerateKey().Public(), ClaimsPerDay: 1},
	}}
	s := newStage(t, play{operators: operators, liars: liars, behaviours: []string{"overbill"}, amend: func(o *inproc.Options) {
		o.Rules.Opening, o.Keeps, o.Sponsors = endlessDraws, true, map[int]func() (sponsors.List, error){}
		for seat := range operators {
			if !slices.Contains(liars, seat) {
				o.Sponsors[seat] = func() (sponsors.List, error) { return list, nil }
			}
		}
	}})
	s.attack()
	time.Sleep(2 * time.Second)
	return &billing{stage: s, sponsor: s.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: key, Seats: []int{liars[0], 0, 1}}, Dial: s.nearLiars})}
}

// begin starts some claims of the sponsor's.
func (b *billing) begin(count int) {
	for _, r := range b.claims(fmt.Sprint("sold", b.claimed), count) {
		b.claimants.Go(func() { b.save(5*patience, b.sponsor, nil, r) })
	}
	b.claimed += uint64(count)
}

// judgeBills demands that all honest operators give the same statement of each seat, and that those have each name once.
func (b *billing) judgeBills() {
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
	var won, toTheSponsor uint64
	for seat := range b.operators {
		query := sponsors.Query{To: time.Now().Add(time.Hour), Seat: seat}
		lines := must(sponsors.ReadStatement(b.Keep(0, 0), query)).Lines
		for other := range b.operators {
			if slices.Contains(b.liars, other) {
				continue
			}
			if same := must(sponsors.ReadStatement(b.Keep(other, 0), query)).Lines; !slices.Equal(same, lines) {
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
	if b.t.Logf("%d of %d names are on the sponsor's bills at honest seats", toTheSponsor, b.claimed); toTheSponsor > b.claimed {
		b.t.Error("the sponsor is billed for more names than it has claimed")
	}
	if won != names {
		b.t.Errorf("the bills have %d names, and %d were won", won, names)
	}
}

// A mob has used up the public's quota at all the honest seats.
func TestASponsorIsServedAndBilledOnceBesideALiarAndAMob(t *testing.T) {
	for name, restarted := range map[string][]int{"undisturbed": nil, "its seats restart": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				b := newBilling(t, 7, []int{6}, 5)
				b.begin(5)
				time.Sleep(2 * time.Second)
				b.Restart(restarted...)
				b.judgeBills()
			})
		})
	}
}
