package epp

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A server is a name server as a command gives it: a <hostObj>, which must exist, or a <hostAttr>, which brings its own addresses.
type server struct {
	name      string
	isObject  bool
	isShared  bool // another domain uses it too; this is found out only for one that is being removed
	addresses []netip.Addr
}

// parts are what a create gives a domain, or what an update adds or removes.
type parts struct {
	servers  []server
	contacts []role
	ds       []ds
}

func readParts(f, secDNS *field, hostName func(*field) string) parts {
	p := parts{ds: readDS(secDNS)}
	for _, h := range f.maybe("ns").all("hostObj") {
		p.servers = append(p.servers, server{name: hostName(h), isObject: true})
	}
	for _, h := range f.maybe("ns").all("hostAttr") {
		p.servers = append(p.servers, server{name: hostName(h.one("hostName")), addresses: each(h.all("hostAddr"), (*field).address)})
	}
	p.contacts = each(f.all("contact"), func(f *field) role {
		if f.attr("type") == "" {
			return role{ID: f.contactID()}
		}
		return role{f.choice("type", "", "admin", "billing", "tech"), f.contactID()}
	})
	return p
}

func (p parts) serverNames() []string {
	return each(p.servers, func(s server) string { return s.name })
}

func (p parts) addresses() []netip.Addr {
	return slices.Concat(each(p.servers, func(s server) []netip.Addr { return s.addresses })...)
}

func (p parts) hostObjects() []string {
	return parts{servers: slices.DeleteFunc(slices.Clone(p.servers), func(s server) bool { return !s.isObject })}.serverNames()
}

// edit removes some parts from the domain, and then adds others.
func (d *domain) edit(removed, added parts, now time.Time) (err error) {
	if d.Servers, err = edited(d.Servers, removed.serverNames(), added.serverNames()); err != nil {
		return err
	}
	if d.Contacts, err = edited(d.Contacts, removed.contacts, added.contacts); err != nil {
		return err
	}
	if d.DS, err = edited(d.DS, removed.ds, added.ds); err != nil {
		return err
	}
	for _, s := range removed.servers {
		// Removing a <hostAttr> deletes its host, since software that knows no host objects has no other way to do
		// that. A host with a status stays, since such software cannot have set it.
		if !s.isObject && !s.isShared && len(d.Hosts[s.name].Statuses) == 0 && !slices.Contains(d.Servers, s.name) {
			delete(d.Hosts, s.name)
		}
	}
	for _, s := range added.servers {
		if len(s.addresses) == 0 {
			continue
		} else if parentOf(s.name) != d.Name {
			return errNoGlue(s.name)
		}
		h := d.Hosts[s.name]
		h.Created = cmp.Or(h.Created, now)
		h.Addresses, err = edited(nil, nil, s.addresses)
		if err := cmp.Or(err, h.unless(clientUpdateProhibited)); err != nil {
			return err
		}
		d.Hosts[s.name] = h
	}
	return nil
}

// references returns a check that a domain's contacts and its added servers exist, and are not being deleted. It must
// be called before the servers' names are looked up. It notes the deletions so far, so that the check also catches one
// that begins and ends after the lookup.
func (s *Server) references(d *domain, added parts) func(*tx) error {
	lastDeletions := func(t *tx) []string {
		return each(added.servers, func(s server) string { return *cmp.Or(get[string](t, deletions.of(parentOf(s.name))), new(string)) })
	}
	before, err := consult(s.store, lastDeletions)
	return func(t *tx) error {
		if err != nil {
			return err
		} else if !slices.Equal(before, lastDeletions(t)) {
			return refuse(againstPolicy, "a name server of %s lies in a domain that has just been deleted", d.Name)
		}
		for _, id := range d.contactIDs() {
			if _, err := t.contact(id); err != nil {
				return err
			}
		}
		for _, s := range added.servers {
			if s.isObject && t.host(s.name) == nil {
				return noSuchHost(s.name)
			}
			if w := get[write](t, writes.of(parentOf(s.name))); w != nil && w.removes(t, s.name) {
				return refuse(statusProhibits, "%s is being deleted", s.name)
			}
		}
		return nil
	}
}

// removes reports whether a host in the write's domain will be gone afterwards.
func (w *write) removes(t *tx, host string) bool {
	if w.After == nil {
		return true
	}
	before := get[domain](t, domains.of(w.Name))
	return before != nil && slices.Contains(before.hostsNotIn(w.After), host)
}

func (d *domain) hostsNotIn(other *domain) []string {
	return without(slices.Sorted(maps.Keys(d.Hosts)), slices.Collect(maps.Keys(other.Hosts)))
}

func (c *command) createDomain() (*reply, error) {
	name, added := c.object.one("name").domainName(), readParts(c.object, c.extension.maybeIn(secDNSSpace, "create"), (*field).hostName)
	registrant := c.object.maybe("registrant").text(0, 16)
	code, _ := readCode(c.object, name)
	expires, notice := c.now.AddDate(0, c.object.maybe("period").months(12), 0), c.reviewGlue(added.addresses())
	if err := c.check(); err != nil {
		return nil, err
	} else if err := c.lookAtParents(added.hostObjects()); err != nil {
		return c.answerFromStore(subject{Name: name}, err)
	}
	r := &reply{Code: completed, Detail: ".ark names do not expire"}
	r.Data = element("domain:creData", leaf("name", name), date("crDate", c.now), date("exDate", expires))
	if notice != "" {
		r.Detail += ". " + notice
	}
	// Ignore a weak password, and say so. Software from before RFC 9154 must send one with every create, and as a
	// transfer code it would give the name away.
	if err := c.checkCode(code); code != "" && err != nil {
		code, r.Detail = "", r.Detail+". The domain has no transfer code, since "+err.Error()
	}
	return c.write(subject{Name: name}, func(v *view) (*write, error) {
		if v.record().Held() {
			return nil, errTaken(name)
		}
		d, err := c.domainFrom(nil, name, nil)
		if err != nil {
			return nil, err
		}
		d.Created, d.Expires, d.Registrant, d.Owned = c.now, expires, registrant, true
		if release := v.record(); release != nil {
			d.Version = release.Version
		}
		if err := cmp.Or(d.edit(parts{}, added, c.now), c.setCode(d, code)); err != nil {
			return nil, err
		}
		admit := c.references(d, added)
		data, err := c.dataFor(d, &domain{Name: name}, nil)
		claim := &change{Verb: owner.Claim, Name: name, Owner: c.ownerFor(d), Data: data, From: d.Version}
		if err == nil {
			err = c.addNote(claim, new(domain), d, nil)
		}
		return &write{Change: claim, After: d, Reply: r, admit: admit}, err
	})
}

func (c *command) updateDomain() (*reply, error) {
	name, secDNS := c.object.one("name").domainName(), c.extension.maybeIn(secDNSSpace, "update")
	add, rem, chg := c.object.maybe("add"), c.object.maybe("rem"), c.object.maybe("chg")
	added := readParts(add, secDNS.maybe("add"), (*field).hostName)
	removed, statuses := readParts(rem, secDNS.maybe("rem"), (*field).heldHostName), c.readStatusEdit(domainStatuses)
	refuseSignatureLife(secDNS.maybe("chg"))
	allDS := secDNS.maybe("rem").maybe("all")
	if allDS.present && !slices.Contains(booleans, allDS.token()) {
		allDS.reject(badValue, "must be true or false")
	}
	registrant := chg.maybe("registrant")
	newRegistrant := registrant.text(0, 16)
	code, changesCode := readCode(chg, name)
	notice := c.reviewGlue(added.addresses())
	if err := c.check(); err != nil {
		return nil, err
	} else if err := c.lookAtParents(added.hostObjects()); err != nil {
		return c.answerFromStore(subject{Name: name}, err)
	}
	return c.write(subject{Name: name}, func(v *view) (*write, error) {
		if err := v.refuseStranger(); err != nil {
			return nil, err
		}
		if err := cmp.Or(c.markShared(removed.servers, added.serverNames(), name), v.keepStrayAddresses(added.servers)); err != nil {
			return nil, err
		}
		if err := c.refuseLapsed(v.domain, added.serverNames()); err != nil {
			return nil, err
		}
		d := v.domain.clone()
		if isTrue(allDS.token()) {
			d.DS = nil
		}
		if registrant.present {
			d.Registrant = newRegistrant
		}
		if err := cmp.Or(d.update(statuses, c.now), d.edit(removed, added, c.now)); err != nil {
			return nil, err
		}
		if !d.Owned && (code != "" || slices.ContainsFunc(statuses.added, func(s status) bool { return s.name == clientTransferProhibited })) {
			return nil, refuse(notAuthorized, "only its owner's own keys can allow or prohibit a transfer of %s", name)
		}
		r := &reply{Code: completed, Detail: notice}
		if d.MayBeSpare && changesCode && code == "" {
			r.Detail = "the second key " + d.Code.Checksummed() + " has been removed"
		} else if d.MayBeSpare && (changesCode || d.has(clientTransferProhibited)) {
			return nil, refuse(againstPolicy, "%s would lose its second key %s, which this gateway does not remember setting. "+
				"If that is a transfer code and no spare key, withdraw it with an empty <authInfo>", name, d.Code.Checksummed())
		}
		if changesCode {
			if err := c.setCode(d, code); err != nil {
				return nil, err
			}
		}
		references := c.references(d, added)
		change, err := c.changeFor(v, d, changesCode)
		admit := func(t *tx) error {
			for _, gone := range v.domain.hostsNotIn(d) { // Another domain's write may have been stored since markShared.
				if other := t.otherUser(usesOfHost(gone), name); other != "" {
					return refuse(failed, "nothing was changed, since %s has just begun to use %s: send the command again", other, gone)
				}
			}
			return references(t)
		}
		return &write{Change: change, After: d, Reply: r, admit: admit}, err
	})
}

// keepStrayAddresses protects addresses that were published for a host outside EPP. An added server that brings no
// addresses is given those. One that brings others, and would lose some, is refused.
func (v *view) keepStrayAddresses(servers []server) error {
	for i, s := range servers {
		if len(s.addresses) == 0 {
			servers[i].addresses = v.strayAddresses(s.name)
		} else if err := v.refuseLoss(s.name, s.addresses); err != nil {
			return err
		}
	}
	return nil
}

// markShared finds out which of a domain's name servers are also used by another domain. That other domain would stop
// resolving if the host lost its addresses.
func (c *command) markShared(servers []server, readded []string, name string) error {
	for i, s := range servers {
		if parentOf(s.name) != name || s.isObject || slices.Contains(readded, s.name) {
			continue
		}
		user, err := c.sightedUser(name, s.name)
		if err == nil && user == "" {
			user, err = consult(c.store, func(t *tx) string { return t.otherUser(usesOfHost(s.name), name) })
		}
		if err != nil {
			return err
		}
		servers[i].isShared = user != ""
	}
	return nil
}

// deleteDomain releases a name that the registrar owns. If the customer owns the name, it releases the name's plan
// instead, which ends the registrar's service.
func (c *command) deleteDomain() (*reply, error) {
	name := c.object.one("name").domainName()
	if err := c.check(); err != nil {
		return nil, err
	} else if err := c.lookAtUsers(c.ctx, hostUses.of(name), name); err != nil {
		return c.answerFromStore(subject{Name: name}, err)
	}
	return c.write(subject{Name: name}, func(v *view) (*write, error) {
		if err := v.refuseStranger(); err != nil {
			return nil, err
		}
		released, r := v.found, &reply{Code: completed, Detail: "there is no grace period, so anybody can claim the name"}
		if !v.domain.Owned {
			released, r.Detail = v.plan, "the name servers are gone, and the customer keeps the name"
		}
		if released == nil {
			return nil, refuse(notAuthorized, "%s has other owners too", name)
		}
		if err := v.domain.unless(clientDeleteProhibited); err != nil {
			return nil, err
		}
		// Refuse if another domain has a name server in this one, which it would lose for good. That includes domains
		// that no command has named, and so are not in the store.
		if user, err := c.sightedUser(name); err != nil || user != "" {
			return nil, cmp.Or(err, errServesAnother(name, user))
		}
		admit := func(t *tx) error {
			if other := t.otherUser(hostUses.of(name), name); other != "" {
				return errServesAnother(name, other)
			}
			for inner, h := range v.domain.Hosts {
				if h.has(clientDeleteProhibited) {
					return refuse(associationProhibits, "the host %s would go too: remove its status %s first", inner, clientDeleteProhibited)
				}
			}
			return nil
		}
		return &write{Change: changeAfter(released, owner.Release, record.Owner{}, nil), Reply: r, admit: admit}, nil
	})
}

func errServesAnother(name, user string) error {
	return refuse(associationProhibits, "%s has a name server in %s", user, name)
}
