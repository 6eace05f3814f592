package epp

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// This file makes the store agree with the ledger. Only the ledger says who has a name, and only a change there removes a stored domain.

// lookAtUsers refreshes the domains, other than name, that the store lists as users under a prefix. It stops at the
// first that still is one. Otherwise a store that is behind would refuse a delete for a use that has ended. The caller
// must hold no name's turn.
func (s *Server) lookAtUsers(ctx context.Context, prefix key, name string) error {
	for last, user := "", ""; ; last = user {
		err := s.store.do(func(t *tx) error { user = t.otherUser(prefix, name); return nil })
		if err != nil || user == "" || user == last || s.backlog.of(user) != nil {
			return err
		} else if _, err := s.look(ctx, user); err != nil {
			return err
		}
	}
}

// refresh reads a name, and brings the store up to date with what others have done to it. The caller has the name's turn, so that no
// write of the gateway's own can be mistaken for theirs.
func (s *Server) refresh(ctx context.Context, name string) (*view, error) {
	v, err := s.read(ctx, name)
	if err != nil || sameJSON(v.stored, v.kept()) {
		return v, err
	}
	return v, s.store.do(func(t *tx) error {
		if v.stored == nil && t.renewed(v.record()) != nil {
			t.post(name+" is this registrar's again.", nil)
		}
		t.setDomain(name, v.domain)
		if v.domain == nil {
			t.put(departures.of(name), v.departure())
		}
		if v.domain != nil && s.lacksNote(v.domain, v.target().Record) {
			s.markUnread(t, name)
		}
		if v.stored == nil || v.domain == nil || v.stored.Digest != v.domain.Digest || v.hasOtherRecords() {
			t.remove(receipts + domains.of(name))
			s.announce(t, v)
		}
		return nil
	})
}

// read makes a fresh lookup of a name, and combines that with what the store has. It stores nothing.
func (s *Server) read(ctx context.Context, name string) (_ *view, err error) {
	v := &view{name: name}
	if v.stored, err = fetch[domain](s.store, domains.of(name)); err != nil {
		return nil, err
	}
	if v.found, err = s.Lookup(ctx, name); err == nil {
		v.plan, err = s.planOf(ctx, v.record(), s.signsFor)
	}
	isOwn := err == nil && (v.plan != nil || s.signsFor(v.record()) && !handover.IsPlan(name))
	if err == nil && !isOwn && v.stored != nil {
		v.othersPlan, err = s.planOf(ctx, v.record(), (*record.Record).Held)
		v.isOtherKeys = s.staysWithOtherKey(v)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", name, err)
	} else if !isOwn {
		return v, nil
	}
	known := v.stored
	if known == nil {
		known, err = consult(s.store, func(t *tx) *domain { return t.renewed(v.record()) })
	}
	if err == nil {
		v.domain, err = s.catchUp(ctx, v, known)
	}
	if err != nil {
		return nil, fmt.Errorf("the history of %s cannot be read: %w", name, err)
	}
	return v, nil
}

func (s *Server) signsFor(r *record.Record) bool { return isHeldBy(s.label.Key, r) }

func isHeldBy(key record.PublicKey, r *record.Record) bool {
	return r.Held() && r.Owner.CanSign([]record.PublicKey{key})
}

// planLine returns the $INCLUDE line of a record, which may be nil, if that names a plan of the record's name.
func planLine(r *record.Record) (_ zone.Include, found bool) {
	include, found := zone.IncludeIn(r)
	return include, found && handover.IsPlanOf(include.Name, r.Name)
}

// planOf returns the plan that a name includes, if that has the right owner and is in force.
func (s *Server) planOf(ctx context.Context, r *record.Record, hasRightOwner func(*record.Record) bool) (*client.Result, error) {
	include, found := planLine(r)
	if !found {
		return nil, nil
	}
	plan, err := s.cfg.Client.Lookup(ctx, include.Name)
	if err != nil || !hasRightOwner(plan.Record) {
		return nil, err
	}
	if inForce, err := s.includes.InForce(ctx, include, plan.Record); !inForce {
		return nil, err
	}
	return plan, nil
}

// staysWithOtherKey reports whether the gateway cannot sign for a stored domain only because it has been started with another key.
func (s *Server) staysWithOtherKey(v *view) bool {
	stored, r := v.stored, v.record()
	if stored.Key == s.label.Key || r.Free() {
		return false
	} else if stored.lacksKey() { // The store does not say which key it was, but a name that has not changed is still with that key.
		_, hasPlan := planLine(r)
		return stored.Digest == r.Digest() && (stored.Owned || !hasPlan || v.othersPlan != nil)
	}
	return isHeldBy(stored.Key, r) || v.othersPlan != nil && isHeldBy(stored.Key, v.othersPlan.Record)
}

// hasOtherRecords reports whether the records that the gateway manages differ from those of the stored domain.
func (v *view) hasOtherRecords() bool {
	lines := func(d *domain) []string { return slices.Sorted(slices.Values(each(d.records(), dns.RR.String))) }
	return !slices.Equal(lines(v.stored), lines(v.domain)) || v.stored.Plan != "" && v.stored.PlanDigest != v.domain.PlanDigest
}

// announce queues a message about what somebody else has done to a stored domain.
func (s *Server) announce(t *tx, v *view) {
	switch r := v.record(); {
	case v.stored == nil:
	case r == nil || r.Version < v.stored.Version:
		t.post(fmt.Sprintf("A rescue has left out version %d of %s: send its last commands again.", v.stored.Version, v.name), nil)
	case r.Free():
		t.post(v.name+" has been released, and has no owner.", nil)
	case v.domain == nil:
		left := transfer{Name: v.name, From: s.account.ID, To: idOf(r.Owner), At: time.Now()}
		t.put(transfers.of(v.name), left)
		if v.stored.Digest == r.Digest() {
			t.post(v.name+" is no longer managed by this registrar, since its plan has been released or transferred away.", left.node())
		} else {
			t.post(v.name+" has been transferred away.", left.node())
		}
	case v.stored.Owned && !v.domain.Owned && slices.Contains(r.Owner.Keys, s.label.Key):
		t.post(v.name+" now has other owners too. This registrar still manages its name servers.", nil)
	case v.stored.Owned && !v.domain.Owned:
		t.post(v.name+" has gone to the key "+r.Owner.Keys[0].Checksummed()+". This registrar still manages its name servers.", nil)
	case v.domain.Owned || v.hasOtherRecords(): // What a customer does with the rest of her own name is no news.
		t.post(fmt.Sprintf("%s has been changed outside this gateway, and is at version %d.", v.name, r.Version), nil)
	}
}
