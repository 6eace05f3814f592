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
// can make a claim junior, and can do nothing else.
//
// A junior's wait is enough while the honest are prompt, and a mob can see to it that they are not. So the wait stretches with
// lateness, and a seat whose client's claim is overdue pledges it: it shows the record to all, who then wait long for its bundle.
// journal/notices.md has the figures.
type Ripeness struct {
	notices sightings[wire.ShortNotice]
	names   sightings[wire.Flag]
	// For each name that has been pledged: when the eldest such claim was noticed, and when the name was out.
	pledged, pledgedOut sightings[wire.Flag]

	lateness time.Duration // the worst of late, less the time since
	agedAt   time.Duration
}

// pledgeLasts is how long a pledged claim keeps a junior one waiting, as a multiple of the rules' notice. Whoever can guess a name
// can delay a race for it by this much.
const pledgeLasts = 4

// Hear records the sightings that a peer has passed on.
func (r *Ripeness) Hear(now time.Duration, m *wire.Notices) {
	r.notices.noteAll(now, m.Notices)
	r.names.noteAll(now, m.Flags)
}

// Notice records a sighting of a notice.
func (r *Ripeness) Notice(now time.Duration, notice wire.ShortNotice) { r.notices.note(now, notice) }

// Flag records a sighting of a name.
func (r *Ripeness) Flag(now time.Duration, name wire.Flag) { r.names.note(now, name) }

// Pledge records that a seat holds a claim which it has not been able to see through yet. The record need not be valid: its notice
// shows that somebody knew the name by then.
func (r *Ripeness) Pledge(now time.Duration, claim *record.Record) {
	flag := wire.FlagOf(claim)
	seen, noticed := r.notices.first(wire.Shorten(claim.Notice()))
	if !noticed || claim.Version > 1 {
		return
	}
	r.pledged.backdate(seen, flag)
	r.pledgedOut.note(r.names.note(now, flag), flag)
}

// A Ripening is when a record may be voted for.
type Ripening struct {
	At      time.Duration // at the earliest; see Ripeness.At
	Name    wire.Flag
	Seen    time.Duration // when its notice was first seen
	Noticed bool          // its notice was known; a claim that comes without one serves as its own
	Junior  bool          // its notice had no lead, so it may have been made on seeing another claim
}

// Of returns the ripening of a record that is seen now, and whose name is known to have been out at some time. Later versions
// wait for nothing: only the owner can sign them, unless the name has been released.
func (r *Ripeness) Of(now, out time.Duration, rules roster.Rules, claim *record.Record) Ripening {
	if claim.Version > 1 || rules.Notice() == 0 {
		return Ripening{Noticed: true}
	}
	name := wire.FlagOf(claim)
	out = min(out, r.names.note(now, name))
	if since, pledged := r.pledgedOut.first(name); pledged {
		out = min(out, since)
	}
	seen, noticed := r.notices.first(wire.Shorten(claim.Notice()))
	switch {
	case !noticed:
		return Ripening{Name: name, Seen: now, At: now + rules.Notice(), Junior: true}
	case seen+rules.Lead() > out:
		return Ripening{Name: name, Seen: seen, At: seen + rules.Notice(), Noticed: true, Junior: true}
	}
	return Ripening{Name: name, Seen: seen, At: seen + rules.Wait(), Noticed: true} // or whoever waited less than the others would win every race
}

// Warm makes Of quicker for these records, if it is called soon.
func (r *Ripeness) Warm(records []*record.Record) {
	notices, names := make([]wire.ShortNotice, 0, 256), make([]wire.Flag, 0, 256)
	for _, claim := range records {
		if claim.Version == 1 {
			notices, names = append(notices, wire.Shorten(claim.Notice())), append(names, wire.FlagOf(claim))
		}
	}
	r.notices.warm(notices)
	r.names.warm(names)
}

// At returns when a record may be voted for, as things stand.
func (r *Ripeness) At(rules roster.Rules, ripening Ripening) time.Duration {
	if !ripening.Junior {
		return ripening.At
	}
	if elder, pledged := r.pledged.first(ripening.Name); pledged && elder+rules.Lead() <= ripening.Seen {
		return ripening.At + r.Patience(rules)
	}
	// This is enough for a pledge that is late. Operators must not differ by much more, or one's bundles would clog its lane at another.
	return ripening.At + min(r.stretch(), rules.Notice()*2/3)
}

// stretch outruns the clock in an outage, and wears off in a third of the time afterwards.
func (r *Ripeness) stretch() time.Duration { return 3 * r.lateness }

// Lag returns how much later than a busy registry explains the operator has lately been.
func (r *Ripeness) Lag() time.Duration { return max(0, r.lateness-promptAnswer) }

// Patience returns for how long it is worth keeping a pledged claim, since its rivals are kept waiting for longer.
func (r *Ripeness) Patience(rules roster.Rules) time.Duration {
	return pledgeLasts*rules.Notice() + r.stretch()
}

// Recheck returns when to ask again about a record that is not ripe yet.
func (r *Ripeness) Recheck(now time.Duration, rules roster.Rules, ripening Ripening) time.Duration {
	const leastWait = 50 * time.Millisecond
	if now < ripening.At {
		return ripening.At
	}
	return now + max(leastWait, (r.At(rules, ripening)-now)/4)
}

// Late notes how late the answers to this seat's bundles are, or how late this operator is with its peers' bundles.
func (r *Ripeness) Late(lateness time.Duration) { r.lateness = max(r.lateness, lateness) }

// Age forgets the sightings that have had their time. A name's is of no more use once any later notice is ripe anyway.
func (r *Ripeness) Age(now time.Duration, rules roster.Rules) {
	r.lateness, r.agedAt = max(0, r.lateness-(now-r.agedAt)), now
	r.notices.age(now, wire.NoticeLife)
	r.pledged.age(now, wire.NoticeLife)
	r.pledgedOut.age(now, wire.NoticeLife)
	r.names.age(now, rules.Notice()+r.stretch())
}

// Len counts the sightings held.
func (r *Ripeness) Len() int { return r.notices.len() + r.names.len() + r.pledged.len() }
