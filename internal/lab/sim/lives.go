package sim

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// request signs a request for the end of a life, with any key.
func (w *world) request(key record.PrivateKey, in cert.Header, life cert.Life) *wire.Rejoin {
	r := &wire.Rejoin{Epoch: in.Epoch, Seat: in.Seat, Life: life, Nonce: [16]byte{0xff, 15: 1}}
	r.Signature = key.Sign(r.Message(w.cast.id, in.Shard))
	return r
}

// birth signs the first report of a life, with any key.
func (w *world) birth(key record.PrivateKey, in cert.Header, life cert.Life) *wire.Reports {
	r := &wire.Report{Number: life.Start()}
	in.Number = r.Number
	r.Member = wire.NewBatch(w.cast.id, key, in, []cert.Entry{r.Entry()}).Signed(0).Member
	return &wire.Reports{Reports: []*wire.Report{r}}
}

// feignRejoin has a liar show one honest operator a request for its next life, or the birth of a life that it may not have.
func (a *adversary) feignRejoin() {
	to := a.anyone()
	seat, ok := a.aLiar(to)
	if !ok || to.last == nil || to.isMisled() || to.last.Roster != to.node.Roster().Version() {
		return
	}
	in, life := *to.last, to.node.Stats().Lives[seat]
	key := a.cast.private[to.node.Roster().Operators[seat].Key]
	in.Seat = seat
	if a.note("rejoins feigned"); a.chance(0.5) {
		a.numbers++
		a.tell(to, seat, &wire.Heartbeat{Run: a.numbers, Rejoin: a.request(key, in, life)})
	} else {
		a.tell(to, seat, a.birth(key, in, oneOf(a.world, max(life, 1), life+1, life+2, cert.LastLife, cert.LastLife+1)))
	}
}

// startSpare starts an operator's key on an empty disk elsewhere, while the first machine runs on and is often cut off.
// The two take the seat from each other in turn, until the faults end and one is stopped. That must harm no write,
// and from revision 4 no read either.
func (w *world) startSpare() {
	first := w.anyone()
	if len(w.changes) > 0 || w.aged > 0 || first.doubled || !w.reckless && !w.canSpare(first.seat) {
		return
	}
	w.note("keys that ran twice", first)
	spare := w.newMachine(first.seat, first.shard, first.key)
	spare.lost, spare.doubtful, spare.boots = true, true, first.boots+1<<32
	for _, m := range []*machine{first, spare} {
		m.doubled, m.unattended = true, true // Nobody can say of either that the key has run nowhere else.
	}
	spare.start()
	if w.chance(0.5) {
		first.pausedUntil = w.now + w.upTo(w.limits.RejoinWithin)
	}
}

// stopSpares leaves one machine for each key. That one is rebooted, since the other may have rejoined without its
// knowing.
func (w *world) stopSpares() {
	for _, m := range w.machines {
		isSpare := func(other *machine) bool { return other != m && other.public == m.public && other.shard == m.shard }
		if at := slices.IndexFunc(w.machines, isSpare); m.doubled && !m.lies {
			left := oneOf(w, m, w.machines[at])
			m.doubled, w.machines[at].doubled = false, false
			for _, either := range []*machine{m, w.machines[at]} {
				if either.off = either.off || either != left; !either.off {
					either.lost, either.doubtful = true, true
				}
				either.crash(0)
			}
		}
	}
}
