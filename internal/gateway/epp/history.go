package epp

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// This file reads a name's history, which is needed only after other programs have written to the name. Otherwise the
// newest record has the domain's records and its note.
//
// A stay is the time for which a name is one EPP domain of this registrar's. The history shows whether the stay has
// ended, in which case the stored contacts and dates are no longer this domain's. It also shows whether a hold has been
// ended. And it supplies the note if the newest record has none, as after a transfer to the registrar's next key.

// endsStay reports whether a version and the next belong to different EPP domains: the name was free, or has changed
// hands by a transfer code. A transfer that the owner's first key has signed does not count. A gateway with an old or
// empty disk cannot tell that from a change of the registrar's own key.
func endsStay(r, next *record.Record, isOurs func(*record.Record) bool) bool {
	if r.Free() {
		return true
	}
	isByFirstKey := slices.ContainsFunc(next.Shares, func(s record.OwnerSignature) bool { return s.Key == 0 })
	return !isByFirstKey && next.Held() && r.Owner.Keys[0] != next.Owner.Keys[0] && !(isOurs(r) && isOurs(next))
}

// hasReturned reports whether a name was given away and has come back, which makes it a new EPP domain. walked
// has its versions, newest first, and the oldest is the one before it left.
//
// It counts only if the other owner changed the data, since a name that comes back as it left may have been part of a
// change of key that was called off. Nor does it count if that owner wrote a memo as this gateway does (see note),
// which shows the key to be the registrar's.
func (s *Server) hasReturned(walked []*record.Record, isAway func(*record.Record) bool) bool {
	left := len(walked) - 1
	for i, r := range slices.Backward(walked[:left]) {
		if away := walked[i+1 : left]; slices.Contains(r.Owner.Keys, walked[left].Owner.Keys[0]) {
			wasUsed := slices.ContainsFunc(away, func(r *record.Record) bool { return !bytes.Equal(r.Data, away[0].Data) })
			isOurs := func(r *record.Record) bool { return !isAway(r) || s.noteIn(r).holdsIn(r) }
			return wasUsed && !slices.ContainsFunc(away, isOurs)
		}
	}
	return false
}

// maxWalked bounds a walk through a history, which a customer can make as long as she likes.
const maxWalked = 1000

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

// A past sums up a name's versions since the one that the store knows, as far as they belong to the domain's present
// stay.
type past struct {
	note     *note  // the newest, or nil
	endsHold bool   // name servers have been published since that note was written
	plan     string // one that the name has included since that note was written, and that may have a newer one
	// isJoined is set if the walk reached the store's version. beginsStay is set if it reached the start of the stay
	// instead. If the history is too long, neither is.
	isJoined, beginsStay bool
	isCutBack            bool // a rescue has left out the store's version, but it is the same domain
}

// A mark is the version of a name that the store has taken account of. It is zero if there is none.
type mark struct {
	digest  record.Digest
	version uint64
}

// pastOf walks back from a name's newest record to the one that the store knows.
func (s *Server) pastOf(ctx context.Context, r *record.Record, known mark, isOurs func(*record.Record) bool) (p past, err error) {
	isManaged := !s.signsFor(r)
	isAway := func(r *record.Record) bool { _, hasPlan := planLine(r); return !hasPlan && !isOurs(r) }
	isNoteSettled := false
	for w, walked := (walk{s: s, at: r}), []*record.Record{r}; ; r = w.at {
		var n *note
		counts := !isManaged || s.signsFor(r) // A customer must not be able to write a note.
		if counts {
			n = s.noteIn(r)
		}
		line, hasPlan := planLine(r)
		isNewerThanNote := p.note == nil || sameJSON(p.note, n)
		if hasPlan && p.plan == "" && isNewerThanNote {
			p.plan = line.Name
		}
		if p.isJoined = r.Digest() == known.digest; p.isJoined {
			if sameJSON(p.note, n) { // The note is the one that the store knows, and has only been carried along since.
				p.note = nil
			}
			return p, nil
		}
		p.isCutBack = p.isCutBack || r.Version < known.version
		isLast := r.Version == 1 || w.steps == maxWalked
		if p.note == nil && (n.holdsIn(r) || isLast) { // A note that was carried along must do, if the versions before it are out of reach.
			p.note = n
		}
		if !isNoteSettled && counts && !hasPlan {
			p.endsHold = p.endsHold || publishesServers(r)
			isNoteSettled = p.note != nil && (p.note.isOf(r) || !slices.Contains(p.note.Statuses, clientHold))
		}
		seeksStored := known != mark{} && !p.isCutBack
		if p.beginsStay = r.Version == 1; isLast || isNoteSettled && !seeksStored {
			return p, nil
		}
		if err := w.back(ctx); err != nil {
			return past{}, err
		} else if w.at.Free() { // r is a claim, whose note has no stamp if it is a comment.
			p.note = cmp.Or(p.note, n)
		}
		walked = append(walked, w.at)
		cameToBeManaged := isManaged && !isOurs(w.at)
		p.beginsStay = endsStay(w.at, r, isOurs) || cameToBeManaged || s.hasReturned(walked, isAway)
		if p.beginsStay {
			return p, nil
		}
	}
}

func publishesServers(r *record.Record) bool {
	records, _ := zone.Parse(r.Name, r.Data)
	return len(records.Set(r.Name+".", dns.TypeNS)) > 0
}

// withPlan returns a name's past with the note of its plan. While a domain has a plan, its notes are written there.
func (s *Server) withPlan(ctx context.Context, p past, current *client.Result, known record.Digest) (_ past, err error) {
	plan := current
	if plan == nil && p.plan != "" {
		if plan, err = s.cfg.Client.Lookup(ctx, p.plan); err != nil {
			return p, err
		}
	}
	if plan == nil || plan.Record == nil {
		return p, nil
	}
	ofPlan, err := s.pastOf(ctx, plan.Record, mark{digest: known}, s.signsFor)
	if ofPlan.note != nil || ofPlan.isJoined {
		p.note, p.endsHold = ofPlan.note, p.endsHold && current == nil
	}
	p.endsHold = p.endsHold || ofPlan.endsHold
	return p, err
}

// catchUp returns the up-to-date domain of a name that is the registrar's. stored is what the store has, and may be
// nil.
func (s *Server) catchUp(ctx context.Context, v *view, stored *domain) (*domain, error) {
	last := *cmp.Or(stored, new(domain))
	ofName, err := s.pastOf(ctx, v.record(), mark{last.Digest, last.Version}, func(r *record.Record) bool {
		include, hasPlan := planLine(r)
		return s.signsFor(r) || isHeldBy(last.Key, r) || hasPlan && (include.Name == last.Plan || include.Name == v.target().Name)
	})
	if err != nil {
		return nil, err
	}
	if ofName.beginsStay && !ofName.isCutBack {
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
	p, err := s.withPlan(ctx, ofName, v.plan, d.PlanDigest)
	if err != nil {
		return nil, err
	} else if p.note != nil || p.isCutBack {
		d.learnNote(cmp.Or(p.note, new(note)))
		d.HasOldNote = false
	}
	if stored != nil && stored.lacksKey() && p.note == nil {
		p.endsHold = ofName.endsHold // A store of the first format does not say how much of the plan it has seen.
	}
	if p.endsHold && d.has(clientHold) {
		delete(d.Statuses, clientHold)
		d.Servers, d.DS, d.HasOldNote = nil, nil, true
	}
	if d.Plan, d.PlanDigest = "", (record.Digest{}); v.plan != nil {
		d.Plan, d.PlanDigest = v.plan.Name, v.plan.Record.Digest()
	}
	_, hasPlanLine := planLine(v.record())
	d.HasOldNote = d.HasOldNote || v.plan == nil && ofName.plan != "" && !hasPlanLine
	d.learnOwner(v.record(), s.label.Key)
	d.learn(records)
	d.learnTenures(v.record(), v.target().Record)
	return d, nil
}
