package epp

import (
	"bytes"
	"cmp"
	"net/netip"

	"github.com/ark-registry/ark/client"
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
	// stored is what the store had before the name was read, or nil.
	stored *domain
	// isOtherKeys is set if the stored domain is still with a key that the gateway ran with before.
	isOtherKeys bool
	// othersPlan is the name's plan, if the domain has departed because that plan now has another owner.
	othersPlan *client.Result
}

func (v *view) record() *record.Record { return v.found.Record }

// kept returns what the store has of the name once it has been refreshed.
func (v *view) kept() *domain {
	if v.isOtherKeys {
		return v.stored
	}
	return v.domain
}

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
	case v.isOtherKeys:
		return refuse(notAuthorized, "%s belongs to the key that this gateway ran with before: restart it with that one as --key", v.name)
	case v.domain == nil:
		return refuse(notAuthorized, "%s belongs to another registrar or key", v.name)
	}
	return nil
}

// ownerFor returns the owner that a domain of the registrar's should have. Whoever has a transfer code can use it
// without the gateway, so the only way to prohibit a transfer is to take the code's key out of the owner.
func (s *Server) ownerFor(d *domain) record.Owner {
	o := record.Sole(s.cfg.Key.Public())
	if d.Code != nil && !d.has(clientTransferProhibited) {
		o.Keys = append(o.Keys, *d.Code)
	}
	return o
}

// learnOwner is the inverse of ownerFor: it sets the domain's Owned and Code from a record's owner. An owner that is
// not of ownerFor's form is somebody else's arrangement, and the gateway leaves it alone.
func (d *domain) learnOwner(r *record.Record, registrar record.PublicKey) {
	keys := r.Owner.Keys
	isAsLeft := d.Digest == r.Digest()
	d.Version, d.Digest, d.IsDated = r.Version, r.Digest(), d.IsDated && isAsLeft
	switch d.Owned = r.Owner.Threshold == 1 && len(keys) <= 2 && keys[0] == registrar; {
	case d.Owned && len(keys) == 2:
		d.MayBeSpare = d.MayBeSpare || d.Code == nil || *d.Code != keys[1]
		d.Code = &keys[1]
		delete(d.Statuses, clientTransferProhibited)
	case !d.Owned: // A clientTransferProhibited stays, unseen, since the owner may be the registrar's next key.
		d.Code = nil
	case !d.has(clientTransferProhibited) || !isAsLeft: // Drop the code, since a store from a backup may have one that has been withdrawn since.
		d.Code = nil
	}
	d.MayBeSpare = d.MayBeSpare && d.Code != nil
}

// idOf stands for the registrar's id of another owner, of whom the ledger has only the keys.
func idOf(o record.Owner) string { return o.Keys[0].Checksummed()[:16] }

// changeFor returns the change to the ledger that makes a domain of the gateway's into after, or nil if none is needed.
//
// A command that sets or withdraws a transfer code always makes a version, even if the owner stays the same. During a
// lock the code is only in the store, so a backup could bring back one that has been withdrawn or replaced. The new
// version prevents that, as learnOwner drops a code from before the newest version. It is needed even if this store
// knows of no code, since this store may itself be from a backup.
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
	}
	if changesData {
		if err := c.checkServed(v, data); err != nil {
			return nil, err
		}
	}
	if changesOwner && v.plan != nil {
		return changeAfter(v.found, owner.Transfer, newOwner, v.record().Data), nil
	}
	ch := changeAfter(target, owner.Set, record.Owner{}, data)
	if changesOwner {
		ch.Verb, ch.Owner = owner.Transfer, newOwner
	}
	if err := c.addNote(ch, v.domain, after, target.Record); err != nil {
		return nil, err
	} else if !changesOwner && bytes.Equal(ch.Data, target.Record.Data) && bytes.Equal(ch.Memo, target.Record.Memo) {
		return nil, nil
	}
	return ch, nil
}

// checkServed refuses new data for a view's target if its records would not be served, or if others would cease to be.
// Lapsed servers are left to refuseLapsed, since a hold keeps their pins outside the data.
func (c *command) checkServed(v *view, data []byte) error {
	own, old := v.record().Data, v.target().Record.Data
	var before, after *zone.Served
	if v.plan != nil {
		before, after = zone.Serve(v.name, own, old), zone.Serve(v.name, own, data)
		if after.LeftOut != nil {
			return refuse(againstPolicy, "the owner of %s has records that come first: %v", v.name, after.LeftOut)
		}
	} else {
		inclusion, err := c.includes.Included(c.ctx, v.record())
		if err != nil {
			return err
		}
		before, after = zone.Serve(v.name, own, inclusion.Data()), zone.Serve(v.name, data, inclusion.Data())
	}
	effect := zone.Compare(before, after, v.plan != nil)
	if len(effect.Replaced) > 0 {
		return refuse(againstPolicy, "%s, which the manager has set, would no longer be served", effect.Replaced[0])
	} else if err := effect.Err(); err != nil {
		return refuse(againstPolicy, "%v", err)
	}
	return nil
}

// dataFor is domain.rewrite, and also refuses a new server that could never be reached, or whose name anybody could claim.
func (c *command) dataFor(after, before *domain, data []byte) ([]byte, error) {
	if len(after.Hosts) > max(maxHosts, len(before.Hosts)) { // A domain may have come with more.
		return nil, refuse(againstPolicy, "at most %d hosts can lie in one domain", maxHosts)
	}
	for _, server := range without(after.Servers, before.Servers) {
		if parentOf(server) == after.Name && len(after.Hosts[server].Addresses) == 0 {
			return nil, refuse(missingParameter, "%s lies in the domain that it is to serve, so it needs an address", server)
		}
	}
	if err := c.findTenures(after, without(after.Servers, before.Servers)); err != nil {
		return nil, err
	}
	return after.rewrite(data, before)
}
