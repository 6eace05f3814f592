package epp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A view is a name as the ledger and the gateway's store have it together.
type view struct {
	name  string
	found *client.Result
	// plan is the registrar's name that this one includes, or nil. The records that the gateway manages are then in the plan.
	plan *client.Result
	// domain is nil unless the gateway can sign for the name or its plan.
	domain *domain
}

func (v *view) record() *record.Record { return v.found.Record }

// target is the name that holds the records which the gateway manages.
func (v *view) target() *client.Result { return cmp.Or(v.plan, v.found) }

// strayAddresses returns the addresses that a domain of the gateway's publishes for a name which is not among its hosts. They were not
// set over EPP here, and are lost if a host takes that name without them.
func (v *view) strayAddresses(host string) []netip.Addr {
	if v.domain == nil || !v.record().Held() {
		return nil
	} else if _, isHost := v.domain.Hosts[host]; isHost {
		return nil
	}
	records, _ := zone.Parse(v.name, v.target().Record.Data)
	return each(records.Addresses(host+"."), addressOf)
}

// refuseLoss returns an error if a new host with these addresses would lose one of its name's stray ones.
func (v *view) refuseLoss(host string, addresses []netip.Addr) error {
	if lost := without(v.strayAddresses(host), addresses); len(lost) > 0 {
		return refuse(againstPolicy, "%s has the address %v, which was not set at this gateway and would be lost: give the host that too", host, lost[0])
	}
	return nil
}

// refuseStranger returns an error unless the name is one of the gateway's.
func (v *view) refuseStranger() error {
	switch {
	case v.record().Free():
		return refuse(noSuchObject, "%s has no owner", v.name)
	case v.domain == nil:
		return refuse(notAuthorized, "%s belongs to another registrar or key", v.name)
	}
	return nil
}

// look is refresh for a caller that will not write.
func (s *Server) look(ctx context.Context, name string) (*view, error) {
	turn, err := s.take(ctx, name)
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	return s.refresh(ctx, name)
}

// refresh reads a name, and brings the store up to date with what others have done to it. The caller has the name's turn, so that no
// write of the gateway's own can be mistaken for theirs.
func (s *Server) refresh(ctx context.Context, name string) (*view, error) {
	stored, err := fetch[domain](s.store, domains.of(name))
	if err != nil {
		return nil, err
	}
	v := &view{name: name}
	if v.found, err = s.Lookup(ctx, name); err == nil && v.record().Held() {
		v.plan, err = s.planOf(ctx, v.record())
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", name, err)
	}
	if v.plan != nil || s.signsFor(v.record()) && !handover.IsPlan(name) {
		records, _ := zone.Parse(name, v.target().Record.Data)
		if v.domain, err = s.domainFrom(stored, name, records); err != nil {
			return nil, err
		}
		s.learnOwner(v.domain, v.record())
		v.domain.learn(records)
	}
	if stored == nil && v.domain == nil || stored != nil && v.domain != nil && stored.Digest == v.domain.Digest && stored.delegatesAs(v.domain) {
		return v, nil
	}
	return v, s.store.do(func(t *tx) error {
		t.setDomain(name, v.domain)
		t.remove(receipts + domains.of(name))
		if stored != nil {
			s.announce(t, stored, v)
		}
		return nil
	})
}

// delegatesAs reports whether two domains have the same servers, DS records and addresses.
func (d *domain) delegatesAs(other *domain) bool {
	lines := func(d *domain) []string { return slices.Sorted(slices.Values(each(d.records(), dns.RR.String))) }
	return slices.Equal(lines(d), lines(other))
}

// planOf returns the plan that a name includes, if that is the registrar's and is in force.
func (s *Server) planOf(ctx context.Context, r *record.Record) (*client.Result, error) {
	include, found := zone.IncludeOf(r.Name, r.Data)
	if !found || !handover.IsPlanOf(include.Name, r.Name) {
		return nil, nil
	}
	plan, err := s.cfg.Client.Lookup(ctx, include.Name)
	if err != nil || !s.signsFor(plan.Record) {
		return nil, err
	}
	if inForce, err := s.includes.InForce(ctx, include, plan.Record); !inForce {
		return nil, err
	}
	return plan, nil
}

func (s *Server) signsFor(r *record.Record) bool {
	return r.Held() && r.Owner.CanSign([]record.PublicKey{s.cfg.Key.Public()})
}

// ownerFor returns who is to own a domain of the registrar's. Whoever has a transfer code needs no gateway to use it, so the only way to
// prohibit a transfer is to take the code's key out of the record.
func (s *Server) ownerFor(d *domain) record.Owner {
	o := record.Sole(s.cfg.Key.Public())
	if d.Code != nil && !d.has(clientTransferProhibited) {
		o.Keys = append(o.Keys, *d.Code)
	}
	return o
}

// learnOwner is the inverse of ownerFor. An owner of any other form is somebody else's arrangement, and the gateway leaves it alone.
func (s *Server) learnOwner(d *domain, r *record.Record) {
	keys := r.Owner.Keys
	isAsLeft := d.Digest == r.Digest()
	d.Version, d.Digest = r.Version, r.Digest()
	switch d.Owned = r.Owner.Threshold == 1 && len(keys) <= 2 && keys[0] == s.cfg.Key.Public(); {
	case d.Owned && len(keys) == 2:
		d.Code = &keys[1]
		delete(d.Statuses, clientTransferProhibited)
	case !d.Owned:
		d.Code = nil
		delete(d.Statuses, clientTransferProhibited)
	case !d.has(clientTransferProhibited) || !isAsLeft: // A store from a backup may have a code that has been withdrawn since.
		d.Code = nil
	}
}

// announce queues a message about what somebody else has done to a domain.
func (s *Server) announce(t *tx, before *domain, v *view) {
	switch r := v.record(); {
	case r.Free():
		t.post(v.name+" has been released, and has no owner.", nil)
	case v.domain == nil:
		left := transfer{Name: v.name, From: s.account.ID, To: idOf(r.Owner), At: time.Now()}
		t.put(transfers.of(v.name), left)
		t.post(v.name+" has been transferred away.", left.node())
	case before.Owned && !v.domain.Owned:
		t.post(v.name+" has gone to the customer's own key. This registrar still manages its name servers.", nil)
	case v.domain.Owned || !before.delegatesAs(v.domain): // What a customer does with the rest of her own name is no news.
		t.post(fmt.Sprintf("%s has been changed outside this gateway, and is at version %d.", v.name, r.Version), nil)
	}
}

// idOf stands for the registrar's id of another owner, of whom the ledger has only the keys.
func idOf(o record.Owner) string { return o.Keys[0].Checksummed()[:16] }

// changeFor returns the change to the ledger that makes a domain of the gateway's into after, or nil if none is needed.
//
// During a lock a transfer code is only in the store, so a backup could bring one back that has been withdrawn or replaced. This store may
// not even know of that code, if it is itself from a backup. So a command that sets or withdraws a code always makes a version, even if
// the owner stays the same, and learnOwner drops a code that is from before the newest version.
func (c *command) changeFor(v *view, after *domain, changesCode bool) (*change, error) {
	target := v.target()
	data, err := c.dataFor(after, v.domain, target.Record.Data)
	if err != nil {
		return nil, err
	}
	newOwner := c.ownerFor(after)
	changesData, changesOwner := !bytes.Equal(data, target.Record.Data), after.Owned && (changesCode || !newOwner.Equal(v.record().Owner))
	if changesData && v.plan != nil {
		if changesOwner {
			return nil, refuse(againstPolicy, "the records of %s are in %s, so change them and the transfer code in separate commands", v.name, target.Name)
		}
		if _, err := zone.Merge(v.name, v.record().Data, data); err != nil {
			return nil, refuse(againstPolicy, "the owner of %s has records that come first: %v", v.name, err)
		}
	}
	switch {
	case changesOwner && !changesData:
		return changeAfter(v.found, owner.Transfer, newOwner, v.record().Data), nil
	case changesOwner:
		return changeAfter(v.found, owner.Transfer, newOwner, data), nil
	case changesData:
		return changeAfter(target, owner.Set, record.Owner{}, data), nil
	}
	return nil, nil
}

// dataFor is domain.rewrite, and also refuses a new server that could never be reached, or whose name anybody could claim.
func (c *command) dataFor(after, before *domain, data []byte) ([]byte, error) {
	if len(after.Hosts) > max(maxHosts, len(before.Hosts)) { // A domain may have come with more.
		return nil, refuse(againstPolicy, "at most %d hosts can lie in one domain", maxHosts)
	}
	var inOtherNames []string
	for _, server := range without(after.Servers, before.Servers) {
		if isOwn := parentOf(server) == after.Name; isOwn && len(after.Hosts[server].Addresses) == 0 {
			return nil, refuse(missingParameter, "%s lies in the domain that it is to serve, so it needs an address", server)
		} else if !isOwn && isInArk(server) {
			inOtherNames = append(inOtherNames, server+".")
		}
	}
	if _, err := zone.CheckServerOwners(c.ctx, c.Server, inOtherNames); errors.As(err, new(*zone.UnownedError)) {
		return nil, refuse(againstPolicy, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return after.rewrite(data, before)
}
