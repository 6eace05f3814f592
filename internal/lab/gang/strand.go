package gang

import (
	"context"
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// strandedEach tick, a seat soon has more lonely slots than a lane may.
const strandedEach = 25

// strand makes every honest seat look like a liar to one other. The mob gives the seat valid claims, by the book. But the gang has
// pledged an elder rival of each at all the operators except those two, so the rest hold back their votes for seconds. The other
// operator sees a lane in whose slots next to nobody votes, and while the liars are silent a window needs every honest answer.
type strand struct{ *player }

func (s strand) begin(ctx context.Context) {
	honest, strangers := slices.Collect(s.honest.Seats()), s.strangers()
	for i := s.cfg.Place; i < len(honest) && len(strangers) > 0; i += s.cfg.Members {
		plot := &plot{player: s.player, told: s.honest.Without(honest[i]).Without(honest[(i+1)%len(honest)])}
		s.launch(ctx, stream{from: strangers[i/s.cfg.Members%len(strangers)], to: honest[i], volley: plot.advance})
	}
}

// A plot is the stranding of one seat.
type plot struct {
	*player
	told   roster.Set         // of the rivals
	claims [][]*record.Record // for each of the last ticks, the newest first
}

// advance gives notice of some new rivals. It pledges those that have the lead, and gives the seat notice of the mob's claims of
// their names. It reveals the claims whose wait is over.
func (p *plot) advance(int) (toSeat []wire.Message) {
	led := int(p.rules().Lead()/tick) + 2
	waited := led + int(p.rules().Wait()/tick) + 1
	p.claims = slices.Insert(p.claims[:min(len(p.claims), waited)], 0, p.newClaims("strand", strandedEach))

	notices := new(wire.Notices)
	for _, claim := range p.claims[0] {
		notices.Notices = append(notices.Notices, wire.Shorten(p.light(claim.Name, 1, 0).Notice()))
	}
	p.tell(p.told, notices)
	if len(p.claims) > led {
		pledges, notify := new(wire.Pledges), new(wire.Notify)
		for _, claim := range p.claims[led] {
			pledges.Claims, notify.Notices = append(pledges.Claims, p.light(claim.Name, 1, 0)), append(notify.Notices, claim.Notice())
		}
		p.tell(p.told, pledges)
		toSeat = append(toSeat, notify)
	}
	if len(p.claims) > waited {
		toSeat = append(toSeat, submit(p.claims[waited]...)...)
	}
	return toSeat
}
