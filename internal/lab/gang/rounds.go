package gang

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator that is heard in farRound or later counts as heard in every round before it.
const farRound = 1000

// drag says of every record that the honest bundle that the seat is in a far round. Five honest votes then start a round's
// timer, and the first honest operator to leave a round pulls all the others out of it. A lone record has no timer, but its slot
// is stepped for every entry, and asks in vain for a second record.
type drag struct {
	*player
	mu    sync.Mutex
	runs  []cert.Run
	round uint32 // each bundle has its own, so that votes for two rivals are no evidence
}

func (d *drag) incoming(from *conn, m wire.Message) (kept bool) {
	if b := from.honestBundle(m); b != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.round = (d.round + 1) % (cert.MaxRound - farRound)
		d.runs = append(d.runs, runOn(b, farRound+d.round))
	}
	return false
}

func (d *drag) begin(ctx context.Context) {
	go every(ctx, packEvery, func() {
		d.mu.Lock()
		runs := d.runs
		d.runs = nil
		d.mu.Unlock()
		for some := range slices.Chunk(runs, cert.MaxEntries/cert.MaxBundle) {
			batch := d.voice.sign(nil, some...)
			d.tell(d.honest, batch)
			d.lies.Add(uint64(batch.Said()))
		}
	})
}

const (
	// splitEvery is less than it takes most honest operators to show each other a credential.
	splitEvery = 30 * time.Millisecond
	// splitFor outlasts the rounds that go by credentials.
	splitFor = 2500 * time.Millisecond
)

// split spoils rounds 1 to 3 of the races in which the seat ranks first. It shows half of the honest its credential for one
// record, and the other half for another. Each time it does so under a new incarnation, which is no evidence, and which takes the
// place of whatever they have shown each other.
type split struct {
	*player
	mu    sync.Mutex
	first memo[record.Slot, record.Digest] // zero once the slot is a race
	races []race
}

type race struct {
	slot    record.Slot
	digests [2]record.Digest
	until   time.Time
}

func (s *split) incoming(from *conn, m wire.Message) (kept bool) {
	b := from.honestBundle(m)
	if b == nil {
		return false
	}
	for _, r := range b.Records {
		s.note(r)
	}
	return false
}

// submitted finds the races whose second claim nobody bundles, because its seats have already voted for the first.
func (s *split) submitted(r *record.Record, _ bool) { s.note(r) }

// ranksFirst leaves the targets out of account if they are being ground, since their votes then come late.
func (s *split) ranksFirst(slot record.Slot) bool {
	ranking := agree.Ranking(slot, s.verifier.Size())
	passed := s.plays("grind") && s.targets().Has(ranking[0])
	return ranking[0] == s.cfg.Seat || passed && ranking[1] == s.cfg.Seat
}

func (s *split) note(r *record.Record) {
	if !s.ranksFirst(r.Slot()) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch first, seen := s.first.get(r.Slot()); {
	case !seen:
		s.first.put(r.Slot(), r.Digest())
	case !first.IsZero() && first != r.Digest():
		s.first.put(r.Slot(), record.Digest{})
		s.races = append(s.races, race{r.Slot(), [2]record.Digest{first, r.Digest()}, time.Now().Add(splitFor)})
	}
}

func (s *split) begin(ctx context.Context) {
	halves := s.halves()
	go every(ctx, splitEvery, func() {
		for side, half := range halves {
			if votes := s.votes(side); len(votes) > 0 {
				s.tell(half, s.voice.signAside(votes))
				s.lies.Add(uint64(len(votes)))
			}
		}
	})
}

// votes returns the credentials that one half is shown.
func (s *split) votes(side int) (votes []cert.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.races = slices.DeleteFunc(s.races, func(r race) bool { return now.After(r.until) })
	for _, r := range s.races[:min(len(s.races), cert.MaxEntries)] {
		votes = append(votes, cert.Entry{Kind: cert.Vote, Slot: r.slot, Digest: r.digests[side]})
	}
	return votes
}

// lure gives the gang's votes for a victim's update to the targets alone. They endorse it well before the others can, and from
// then until it has a certificate no statement of theirs lets a mirror answer for the name.
type lure struct {
	*player
	mu    sync.Mutex
	voted memo[record.Slot, bool]
}

func (l *lure) incoming(from *conn, m wire.Message) (kept bool) {
	b := from.honestBundle(m)
	if b == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var votes []cert.Entry
	for _, r := range b.Records {
		if voted, _ := l.voted.get(r.Slot()); r.Version > 1 && l.isVictim(r) && !voted {
			l.voted.put(r.Slot(), true)
			votes = append(votes, cert.Entry{Kind: cert.Vote, Slot: r.Slot(), Digest: r.Digest()})
		}
	}
	l.say(l.targets(), votes)
	return false
}
