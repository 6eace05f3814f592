package lanes

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Ripeness decides from when a claim may be voted for, so that whoever learns a name from a claim starts too late to take it.
// It goes by two kinds of sighting, each timed by this operator's own clock:
//
//   - the notice of a claim, which gives nothing away;
//   - the first sign that the claim's name is out: any claim of it, or a seat's flag that it has been shown one.
//
// A claim whose notice came a good lead before the name was out cannot have been made on seeing another, and is ripe after the
// short wait. Any other is junior, and waits until its notice is old enough for the first claim to have been decided, however the liars drag that.
//
// Flags are tiny, so every seat that is shown a claim sends one at once, and the lead need only cover their detour. A false flag
// can make a claim junior, and can do nothing else. journal/notices.md has the figures.
type Ripeness struct {
	notices sightings[wire.ShortNotice]
	names   sightings[wire.Flag]
}

// Hear records the sightings that a peer has passed on.
func (r *Ripeness) Hear(now time.Duration, m *wire.Notices) {
	r.notices.noteAll(now, m.Notices)
	r.names.noteAll(now, m.Flags)
}

// Notice records a sighting of a notice.
func (r *Ripeness) Notice(now time.Duration, notice wire.ShortNotice) { r.notices.note(now, notice) }

// A Ripening is when a record may be voted for.
type Ripening struct {
	At      time.Duration
	Seen    time.Duration // when its notice was first seen
	Noticed bool          // its notice was known; a claim that comes without one serves as its own
	Junior  bool          // its notice had no lead, so it may have been made on seeing another claim
}

// Of returns the ripening of a record that is seen now. Later versions wait for nothing: only the owner can sign them, unless
// the name has been released.
func (r *Ripeness) Of(now time.Duration, rules roster.Rules, claim *record.Record) Ripening {
	if claim.Version > 1 || rules.Notice() == 0 {
		return Ripening{Noticed: true}
	}
	out := r.names.note(now, wire.FlagOf(claim))
	seen, noticed := r.notices.first(wire.Shorten(claim.Notice()))
	switch {
	case !noticed:
		return Ripening{Seen: now, At: now + rules.Notice(), Junior: true}
	case seen+rules.Lead() > out:
		return Ripening{Seen: seen, At: seen + rules.Notice(), Noticed: true, Junior: true}
	}
	return Ripening{Seen: seen, At: seen + rules.Wait(), Noticed: true} // or whoever waited less than the others would win every race
}

// Age forgets the sightings that have had their time. A name's is of no more use once any later notice is ripe anyway.
func (r *Ripeness) Age(now time.Duration, rules roster.Rules) {
	r.notices.age(now, wire.NoticeLife)
	r.names.age(now, rules.Notice())
}

// Len counts the sightings held.
func (r *Ripeness) Len() int { return r.notices.len() + r.names.len() }
