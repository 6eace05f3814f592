package epp

import (
	"bytes"
	"context"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// One rule says which of the store and the ledger is right: the ledger's history is. A domain is what the versions of its name have made
// it during its stay with the registrar. The store has that as of one version, and catches up by replaying the later ones. So it makes no
// difference whether the gateway was running, stopped or restored meanwhile.

// endsStay reports whether a version and the next belong to different domains: the name was free, or has changed hands by a transfer code.
// A transfer by the owner's first key ends nothing by itself, since a gateway with an old or empty disk cannot tell it from a change of its own key.
func endsStay(r, next *record.Record, isOurs func(*record.Record) bool) bool {
	if r.Free() {
		return true
	}
	isByFirstKey := slices.ContainsFunc(next.Shares, func(s record.Share) bool { return s.Key == 0 })
	return !isByFirstKey && next.Held() && r.Owner.Keys[0] != next.Owner.Keys[0] && !(isOurs(r) && isOurs(next))
}

// sinceReturn is given some versions, newest first. If the oldest one's key gave the name away, and got it back from an owner who had
// changed its data, it returns how many versions are since then. Otherwise it returns 0: a name that comes back as it left may have been
// part of a change of key that was called off, and a key that has written one of the registrar's notes is the registrar's.
func (s *Server) sinceReturn(walked []*record.Record, isAway func(*record.Record) bool) int {
	left := len(walked) - 1
	for i, r := range slices.Backward(walked[:left]) {
		if away := walked[i+1 : left]; slices.Contains(r.Owner.Keys, walked[left].Owner.Keys[0]) {
			wasUsed := slices.ContainsFunc(away, func(r *record.Record) bool { return !bytes.Equal(r.Data, away[0].Data) })
			if wasUsed && !slices.ContainsFunc(away, func(r *record.Record) bool { return !isAway(r) || s.noteIn(r.Data).isOf(r) }) {
				return i + 1
			}
			break
		}
	}
	return 0
}

// maxReplayed bounds a walk through a history, which a customer can make as long as she likes.
const maxReplayed = 1000

// A walk goes back through a name's history, which it fetches a page at a time.
type walk struct {
	s     *Server
	at    *record.Record
	steps int
	page  []*record.Record
}

// back must not be called at version 1.
func (w *walk) back(ctx context.Context) (err error) {
	if len(w.page) == 0 {
		if w.page, err = w.s.cfg.Client.Versions(ctx, w.at.Name, w.at.Version-1, w.at.Prev); err != nil {
			return err
		}
	}
	w.at, w.page, w.steps = w.page[0], w.page[1:], w.steps+1
	return nil
}

// A gap is the versions of a name, within its stay, that a stored domain has yet to take account of.
type gap struct {
	// versions are oldest first. None is before the newest that has a note of its own, since that note replaces all that they say.
	versions []*record.Record
	// isJoined is set if the store has all that came before, and beginsStay if what came before was another domain. A gap that is too
	// long has neither. One that begins with a change of hands has both, so that no copy of the former domain's note counts.
	isJoined, beginsStay bool
}

// gapTo walks back from a name's newest record to the one that the store knows. Its digest is zero if there is none. Its version counts
// only after a rescue, which may have taken the record out of the history.
func (s *Server) gapTo(ctx context.Context, r *record.Record, known record.Digest, version uint64, isOurs func(*record.Record) bool) (g gap, err error) {
	isManaged := !s.signsFor(r)
	isAway := func(r *record.Record) bool { _, hasPlan := planLine(r); return !hasPlan && !isOurs(r) }
	for w, walked, isWhole := (walk{s: s, at: r}), []*record.Record{r}, false; ; r = w.at {
		if g.isJoined = r.Digest() == known || r.Version < version; g.isJoined {
			break
		} else if !isWhole && (!isManaged || s.signsFor(r)) { // A customer must not be able to write a note.
			g.versions, isWhole = append(g.versions, r), s.noteIn(r.Data).isOf(r)
		}
		g.beginsStay, g.isJoined = r.Version == 1, r.Version > 1 && r.Prev == known && (isManaged || !isAway(r))
		if g.beginsStay || g.isJoined || isWhole && known.IsZero() || w.steps == maxReplayed {
			break
		}
		if err := w.back(ctx); err != nil {
			return gap{}, err
		} else if g.beginsStay = endsStay(w.at, r, isOurs) || isManaged && !isOurs(w.at); g.beginsStay {
			g.isJoined = w.at.Held()
			break
		}
		walked = append(walked, w.at)
		if n := s.sinceReturn(walked, isAway); n > 0 {
			g = gap{versions: g.versions[:min(n, len(g.versions))], isJoined: true, beginsStay: true}
			break
		}
	}
	slices.Reverse(g.versions)
	return g, nil
}

// replay takes a domain through the gap of its name or its plan.
//
// Other programs copy a note from version to version, remove it, or bring an old one back, and none of that may lock or unlock anything.
// So a note counts only in the version for which it was written. A copy has to do where the versions before it are out of reach.
func (s *Server) replay(d *domain, g gap) {
	for i, r := range g.versions {
		if n := s.noteIn(r.Data); n != nil && (n.isOf(r) || i == 0 && !g.isJoined) {
			d.learnNote(n)
		}
		if r.Name == d.Name {
			d.learnOwner(r, r.Owner.Keys[0])
		}
		if _, hasPlan := planLine(r); !hasPlan {
			records, _ := zone.Parse(d.Name, r.Data)
			d.learnDelegation(records)
		}
	}
}

// replayWithPlans is replay for the gap of a name, whose plan is now current, or nil. While a domain has a plan its notes are written
// there, so a plan that the name has left is replayed too, before the versions that lack it.
func (s *Server) replayWithPlans(ctx context.Context, d *domain, g gap, current *client.Result, isFirstFormat bool) error {
	replayPlan := func(plan *client.Result, err error) error {
		if plan == nil || err != nil {
			return err
		}
		ofPlan, err := s.gapTo(ctx, plan.Record, d.PlanDigest, 0, s.signsFor)
		// A store of the first format does not say how much of the plan it has taken account of. But it is newer than any version
		// from before there were notes, and those would take away a hold, or bring back old addresses.
		if past := ofPlan.versions; isFirstFormat && len(past) > 0 && !s.noteIn(past[0].Data).isOf(past[0]) {
			ofPlan = gap{versions: past[len(past)-1:], isJoined: true}
		}
		s.replay(d, ofPlan)
		d.Plan, d.PlanDigest = plan.Name, plan.Record.Digest()
		return err
	}
	if d.Plan != "" && current == nil {
		if plan, err := s.cfg.Client.Lookup(ctx, d.Plan); err != nil || plan.Record != nil { // A rescue may have given it up.
			if err := replayPlan(plan, err); err != nil {
				return err
			}
		}
	}
	for i, r := range slices.Backward(g.versions) {
		if _, hasPlan := planLine(r); hasPlan && current == nil {
			s.replay(d, gap{versions: g.versions[:i+1], isJoined: g.isJoined})
			if err := replayPlan(s.planOf(ctx, r, s.signsFor)); err != nil {
				return err
			}
			g = gap{versions: g.versions[i+1:], isJoined: true}
			break
		}
	}
	if s.replay(d, g); current == nil {
		d.Plan, d.PlanDigest = "", record.Digest{}
	}
	return replayPlan(current, nil)
}

// catchUp returns the domain of a name that is the registrar's, given the one that the store has, which may be nil.
func (s *Server) catchUp(ctx context.Context, v *view, stored *domain) (*domain, error) {
	var last domain
	if stored != nil {
		last = *stored
	}
	ofName, err := s.gapTo(ctx, v.record(), last.Digest, last.Version, func(r *record.Record) bool {
		include, hasPlan := planLine(r)
		return s.signsFor(r) || isHeldBy(last.Key, r) || hasPlan && (include.Name == last.Plan || include.Name == v.target().Name)
	})
	if err != nil {
		return nil, err
	} else if ofName.beginsStay {
		stored = nil
	}
	records, _ := zone.Parse(v.name, v.target().Record.Data)
	d, err := s.domainFrom(stored, v.name, records)
	if err == nil && stored == nil {
		d.ROID, err = s.findROID(ctx, v.record())
	}
	if err != nil {
		return nil, err
	}
	if err := s.replayWithPlans(ctx, d, ofName, v.plan, stored != nil && stored.lacksKey()); err != nil {
		return nil, err
	}
	d.learnOwner(v.record(), s.label.Key)
	d.learn(records)
	return d, nil
}
