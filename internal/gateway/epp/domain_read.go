package epp

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// canonicalDomain insists on the suffix, which record.Canonical would add.
func canonicalDomain(typed string) (string, error) {
	if !isInArk(strings.ToLower(strings.TrimSuffix(typed, "."))) {
		return "", errors.New("it does not end in .ark")
	}
	name, err := record.Canonical(typed)
	if handover.IsPlan(name) {
		return "", errors.New("names of this form hold the records of other names")
	}
	return name, err
}

func (f *field) domainName() string {
	name, err := canonicalDomain(f.text(1, 255))
	if f.present && err != nil {
		fault := badValue
		if other, err := canonicalHost(f.token()); err == nil && !isInArk(other) {
			fault = againstPolicy
		}
		f.reject(fault, "%q is not a domain that can be had here: %v", f.token(), err)
	}
	return name
}

func (c *command) checkDomains() (*reply, error) {
	asked, err := c.toCheck("name", 1, 255)
	if err != nil {
		return nil, err
	}
	reasons := make([]string, len(asked))
	var names []string
	var places []int
	for i, typed := range asked {
		if name, err := canonicalDomain(typed); err != nil {
			reasons[i] = "Not a valid .ark name"
		} else {
			names, places = append(names, name), append(places, i)
		}
	}
	// Read the store before the ledger. The other way round, a create that finished between the two reads would be in
	// neither.
	err = c.store.do(func(t *tx) error {
		for i, place := range places {
			if get[write](t, writes.of(names[i])).isClaim() {
				reasons[place] = "Being created"
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	records, err := c.lookUpPrivately(c.ctx, names)
	if err != nil {
		return nil, fmt.Errorf("the registry cannot be read: %w", err)
	}
	for i, place := range places {
		if records[i].Held() {
			reasons[place] = "In use"
		}
	}
	return checked("domain", "name", asked, reasons), nil
}

func (c *command) showDomain() (*reply, error) {
	named := c.object.one("name")
	name, hosts := named.domainName(), named.choice("hosts", "all", "all", "del", "sub", "none")
	code, hasCode := readCode(c.object, name)
	if err := c.check(); err != nil {
		return nil, err
	}
	v, pending, err := c.query(name)
	lacking := ""
	// A password is checked against the name as it is, and a command that is refused must have changed nothing.
	if err == nil && pending == nil && code == "" && c.lacksCode(v.domain) {
		began, unsaved := c.drawCode(name)
		if unsaved != nil && !began {
			return nil, fmt.Errorf("%s could not be given a transfer code: %w", name, unsaved)
		}
		// The write may be saved whatever fails from here on, so the reply is then of the name as it was before.
		if newer, stillPending, unread := c.query(name); unread == nil {
			v, pending = newer, stillPending
		} else {
			lacking = "the transfer code is not ready yet, so ask again"
		}
	}
	if err != nil {
		return nil, err
	} else if pending.isClaim() {
		if last := v.record(); last != nil && last.Released() {
			pending.After.ROID = claimsROID(name, last.Version+1)
		} else if last != nil { // The ledger has the claim already.
			pending.After.ROID = claimsROID(name, last.Version)
		}
		return c.domainInfo(pending.After, undated, c.account.ID, hosts, pending.domainStatus()), nil
	} else if v.record().Free() {
		return nil, v.refuseStranger()
	}
	// A gaining registrar tests a code in this way, and an empty one must match nothing (RFC 9154, section 4.4).
	if code != "" || hasCode && v.domain == nil {
		if _, err := c.codeKey(v, code); err != nil {
			return nil, err
		}
	}
	certified := undated
	if d := v.domain; d == nil || d.Created.IsZero() || !d.hasOwnDates() {
		certified, _ = c.cfg.Client.Dates(c.ctx, v.record().Slot()) // The reply is of use without them.
	}
	if v.domain == nil {
		records, err := c.includes.Records(c.ctx, v.record())
		public := (&domain{Name: name}).clone()
		// A gaining registrar looks for a lock before it asks for a transfer, and "ok" would say that there is none.
		if n := noteOf(v.record(), v.record().Owner.Keys[0], ""); n != nil && pending == nil {
			public.setStatuses(n.Statuses)
		}
		if public.learn(records); err == nil {
			public.ROID, err = c.findROID(c.ctx, v.record())
		}
		return c.domainInfo(public, certified, idOf(v.record().Owner), hosts, pending.domainStatus()), err
	}
	if !v.domain.Owned {
		delete(v.domain.Statuses, clientTransferProhibited)
	}
	if pending != nil && pending.After != nil && pending.Transfer == nil { // RFC 5731 forbids this status beside pendingUpdate.
		if pending.After.has(clientUpdateProhibited) && v.domain.has(clientUpdateProhibited) {
			pending = nil // The write is to one of its hosts.
		} else {
			delete(v.domain.Statuses, clientUpdateProhibited)
		}
	}
	detail, hold := c.lapseNotice(v.domain)
	statuses := append(v.serverStatuses(pending, hold), pending.domainStatus())
	r := c.domainInfo(v.domain, certified, c.account.ID, hosts, statuses...)
	r.Detail = cmp.Or(lacking, detail)
	return r, nil
}

// serverStatuses returns the statuses that say what the registrar cannot do to a name which its customer owns. It adds
// hold, unless that is nil.
func (v *view) serverStatuses(pending *write, hold *node) (statuses []*node) {
	if !v.domain.Owned && (pending == nil || pending.Transfer == nil) { // RFC 5731 forbids this status beside pendingTransfer.
		statuses = append(statuses, statusNode("serverTransferProhibited", "Only its owner's own keys can transfer this name."))
	}
	if v.plan != nil {
		if _, err := zone.Merge(v.name, v.record().Data, v.plan.Record.Data); err != nil {
			hold = statusNode("serverHold", "The customer's own records are served in place of some of these.")
		}
	}
	return append(statuses, hold)
}

func (c *command) domainInfo(d *domain, certified client.Dates, registrar, hosts string, statuses ...*node) *reply {
	if len(d.Servers) == 0 {
		statuses = append(statuses, statusNode("inactive", ""))
	}
	data := element("domain:infData", leaf("name", d.Name), leaf("roid", d.roid(domains.of(d.Name)))).add(d.statusNodes(false, statuses...)...)
	data.add(optional("registrant", d.Registrant))
	data.add(each(d.Contacts, func(r role) *node { return leaf("contact", r.ID).with("type", r.Type) })...)
	if hosts == "all" || hosts == "del" {
		data.add(wrapping("ns", each(d.Servers, func(server string) *node {
			if c.uses(hostSpace) {
				return leaf("hostObj", server)
			}
			return element("hostAttr", leaf("hostName", server)).add(d.Hosts[server].addressNodes("hostAddr")...)
		})...))
	}
	if (hosts == "all" || hosts == "sub") && c.uses(hostSpace) {
		data.add(each(slices.Sorted(maps.Keys(d.Hosts)), func(name string) *node { return leaf("host", name) })...)
	}
	data.add(d.historyNodes(registrar, certified)...).add(date("exDate", d.expiry(c.now)), date("trDate", d.Transferred))
	if code := c.codeToShow(d); code != "" {
		data.add(element("authInfo", leaf("pw", code)))
	} else if d.Code != nil { // An empty password says that a code is set (RFC 9154, section 5.3).
		data.add(element("authInfo", element("pw")))
	}
	r := done(data)
	if c.uses(secDNSSpace) {
		r.extension = wrapping("secDNS:infData", each(d.DS, ds.node)...)
	}
	return r
}
