package epp

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/record"
)

// A host is a name server (RFC 5732). Only one that lies in a domain of the gateway's can have addresses, and it is stored in that domain.
type host struct {
	object
	Addresses []netip.Addr `json:"addresses,omitempty"`
}

// maxHosts bounds the hosts that lie in one domain.
const maxHosts = 100

var (
	hostProfile = idna.New(idna.MapForLookup(), idna.CheckHyphens(false), idna.BidiRule(), idna.VerifyDNSLength(true))
	hostShape   = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]*[a-z0-9])?\.)+[a-z]([a-z0-9-]*[a-z0-9])?$`)
)

// canonicalHost returns a host's name in lower-case ASCII, with no final dot.
func canonicalHost(typed string) (string, error) {
	name, err := hostProfile.ToASCII(strings.TrimSuffix(typed, "."))
	if err != nil || !hostShape.MatchString(name) || isInArk(name) && !record.WellSpelt(parentOf(name)) {
		return "", errors.New("is not the full name of a host")
	}
	return name, nil
}

func (f *field) hostName() string {
	name, err := canonicalHost(f.text(1, 255))
	if f.present && err != nil {
		f.reject(badValue, "%q %v", f.token(), err)
	}
	return name
}

// heldHostName is hostName for a server that a domain may have already. Other programs can give it one that no command
// could, such as a name of one label, and a command must be able to remove that.
func (f *field) heldHostName() string {
	typed := f.text(1, 255)
	if name, err := canonicalHost(typed); err == nil {
		return name
	}
	return strings.ToLower(strings.TrimSuffix(typed, "."))
}

// parentOf returns the last two labels of a host's name.
func parentOf(host string) string { return zone.Registered(host + ".") }

func isInArk(host string) bool { return strings.HasSuffix(host, record.Suffix) }

func (f *field) address() netip.Addr {
	address, err := netip.ParseAddr(f.token())
	if version := f.choice("ip", ipVersion(address), "v4", "v6"); err != nil || address.Zone() != "" || address.Is4In6() || version != ipVersion(address) {
		f.reject(badValue, "%q is not an IP address of the version that it is marked with", f.token())
	}
	return address
}

// reviewGlue rejects the command if it adds an address that no host can have. It returns a warning for the reply, or "".
func (c *command) reviewGlue(added []netip.Addr) (notice string) {
	for _, address := range added {
		warning, err := compose.CheckGlue(address)
		if err != nil {
			c.object.reject(againstPolicy, "cannot be saved: %v", err)
		}
		notice = cmp.Or(notice, warning)
	}
	return notice
}

func ipVersion(address netip.Addr) string {
	if address.Is6() {
		return "v6"
	}
	return "v4"
}

func (h host) addressNodes(tag string) []*node {
	return each(h.Addresses, func(a netip.Addr) *node { return leaf(tag, a.String()).with("ip", ipVersion(a)) })
}

func hostKey(name string) key { return hosts.of(parentOf(name), name) }

func usesOfHost(name string) key { return hostUses.of(parentOf(name), name) }

// host returns the host with a name, or nil. A host that was never created still exists for as long as a domain uses
// it, since domains also get their servers by <hostAttr>, and bring them along from other registrars.
func (t *tx) host(name string) *host {
	if parent := get[domain](t, domains.of(parentOf(name))); parent != nil {
		if h, found := parent.Hosts[name]; found {
			return &h
		}
	}
	if h := get[host](t, hostKey(name)); h != nil {
		return h
	}
	if user := t.user(usesOfHost(name)); user != "" {
		return &host{object: object{Created: *cmp.Or(get[time.Time](t, usesOfHost(name).of(user)), new(time.Time))}}
	}
	return nil
}

func noSuchHost(name string) error { return refuse(noSuchObject, "there is no host %s", name) }

// lookAtParents loads into the store the registrar's domains in which some hosts lie. The store lacks a domain that no
// command has named yet, and its hosts would then seem not to exist. The caller must hold no name's turn.
func (c *command) lookAtParents(hosts []string) error {
	var parents []string
	err := c.store.do(func(t *tx) error {
		for _, name := range hosts {
			if isInArk(name) && t.host(name) == nil && !t.has(domains.of(parentOf(name))) && !t.has(writes.of(parentOf(name))) {
				parents = append(parents, parentOf(name))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	records, err := c.lookUpPrivately(c.ctx, slices.Compact(slices.Sorted(slices.Values(parents))))
	for _, r := range records {
		if _, hasPlan := planLine(r); err == nil && (hasPlan || c.signsFor(r)) {
			_, err = c.look(c.ctx, r.Name)
		}
	}
	return err
}

func (c *command) checkHosts() (*reply, error) {
	asked, err := c.toCheck("name", 1, 255)
	if err != nil {
		return nil, err
	}
	if err := c.lookAtParents(each(asked, func(typed string) string { name, _ := canonicalHost(typed); return name })); err != nil {
		return nil, err
	}
	reasons := make([]string, len(asked))
	err = c.store.do(func(t *tx) error {
		for i, typed := range asked {
			if name, err := canonicalHost(typed); err != nil {
				reasons[i] = "Not a valid host name"
			} else if h, _ := t.hostDuring(get[write](t, writes.of(parentOf(name))), name); h != nil {
				reasons[i] = "In use"
			}
		}
		return nil
	})
	return checked("host", "name", asked, reasons), err
}

func (c *command) showHost() (*reply, error) {
	name := c.object.one("name").hostName()
	if err := c.check(); err != nil {
		return nil, err
	}
	v, pending := new(view), (*write)(nil)
	if isInArk(name) { // The addresses are the ledger's.
		var err error
		if v, pending, err = c.query(parentOf(name)); err != nil {
			return nil, err
		}
	}
	data := element("host:infData", leaf("name", name))
	return done(data), c.store.do(func(t *tx) error {
		h, status := t.hostDuring(pending, name)
		if h == nil {
			return noSuchHost(name)
		}
		h.Addresses = append(h.Addresses, without(v.strayAddresses(name), h.Addresses)...)
		data.add(leaf("roid", h.roid(hosts.of(name))))
		data.add(h.statusNodes(t.user(usesOfHost(name)) != "", status)...).add(h.addressNodes("addr")...).add(h.historyNodes(c.account.ID, undated)...)
		return nil
	})
}

func (c *command) createHost() (*reply, error) {
	name, addresses := c.object.one("name").hostName(), each(c.object.all("addr"), (*field).address)
	r := done(element("host:creData", leaf("name", name), date("crDate", c.now)))
	r.Detail = c.reviewGlue(addresses)
	if err := c.check(); err != nil {
		return nil, err
	}
	return c.changeHost(r, hostChange{to: name, edit: func(h *host) (err error) {
		h.object = c.newObject()
		h.Addresses, err = edited(nil, nil, addresses)
		return err
	}})
}

func (c *command) updateHost() (*reply, error) {
	name, newName := c.object.one("name").hostName(), c.object.maybe("chg").maybe("name").hostName()
	add, rem := c.object.maybe("add"), c.object.maybe("rem")
	added, removed, statuses := each(add.all("addr"), (*field).address), each(rem.all("addr"), (*field).address), c.readStatusEdit(hostStatuses)
	r := &reply{Code: completed, Detail: c.reviewGlue(added)}
	if err := c.check(); err != nil {
		return nil, err
	}
	newName = cmp.Or(newName, name)
	if (isInArk(name) || isInArk(newName)) && parentOf(name) != parentOf(newName) {
		return nil, refuse(againstPolicy, "a host cannot be renamed into or out of a .ark name: create %s instead", newName)
	}
	return c.changeHost(r, hostChange{from: name, to: newName, edit: func(h *host) (err error) {
		if err := h.update(statuses, c.now); err != nil {
			return err
		}
		h.Addresses, err = edited(h.Addresses, removed, added)
		return err
	}})
}

func (c *command) deleteHost() (*reply, error) {
	name := c.object.one("name").hostName()
	if err := c.check(); err != nil {
		return nil, err
	} else if err := c.lookAtUsers(c.ctx, usesOfHost(name), parentOf(name)); err != nil {
		return c.answerFromStore(subject{parentOf(name), name}, err)
	}
	return c.changeHost(done(nil), hostChange{from: name, edit: func(h *host) error { return h.unless(clientDeleteProhibited) }})
}

// A hostChange turns the host named from into the one named to. A create has no from, and a delete has no to.
type hostChange struct {
	from, to string
	edit     func(*host) error
}

// apply returns what the host becomes, for the caller to store. It starts with the addresses that only the ledger has for it.
func (ch hostChange) apply(t *tx, stray []netip.Addr) (*host, error) {
	h := new(host)
	if ch.from != "" {
		if h = t.host(ch.from); h == nil {
			return nil, noSuchHost(ch.from)
		}
		h.ROID, h.Addresses = h.roid(hosts.of(ch.from)), append(h.Addresses, stray...)
	}
	if ch.to != "" && ch.to != ch.from && t.host(ch.to) != nil {
		return nil, refuse(objectExists, "there is a host %s already", ch.to)
	}
	return h, ch.edit(h)
}

// vacate gives up the old name of a host that is deleted or renamed. Each domain has a record of its own, and no write can change
// several at once, so a host that is in use cannot be renamed.
func (ch hostChange) vacate(t *tx) error {
	if ch.from == "" || ch.from == ch.to {
		return nil
	}
	if user := t.user(usesOfHost(ch.from)); user != "" {
		return errHostInUse(ch.from, user)
	}
	t.remove(hostKey(ch.from))
	return nil
}

func errHostInUse(host, user string) error {
	return refuse(associationProhibits, "%s is a name server of %s: give each such domain another first", host, user)
}

// errForeignHost means that a host lies in no domain of the gateway's.
var errForeignHost = errors.New("the host is another's")

func (c *command) changeHost(r *reply, ch hostChange) (*reply, error) {
	name := cmp.Or(ch.from, ch.to)
	if !isInArk(name) {
		return c.changeForeignHost(r, ch)
	}
	own, err := c.write(subject{parentOf(name), name}, func(v *view) (*write, error) {
		w, err := c.changeOwnHost(v, r, ch)
		if err == errForeignHost { // Still make the change while holding the domain's turn. Otherwise a transfer could bring the domain in meanwhile, with the host unchanged.
			r, err = c.changeForeignHost(r, ch)
			return nil, cmp.Or(err, errForeignHost)
		}
		return w, err
	})
	if err == errForeignHost {
		return r, nil
	}
	return own, err
}

func (c *command) changeForeignHost(r *reply, ch hostChange) (*reply, error) {
	name := cmp.Or(ch.from, ch.to)
	return c.changeLocally(hostKey(name), r, func(t *tx) error {
		h, err := ch.apply(t, nil)
		switch {
		case err != nil:
			return err
		case len(h.Addresses) > 0:
			return errNoGlue(name)
		case ch.to != "":
			t.put(hostKey(ch.to), h)
		}
		if ch.to != name {
			t.remove(receipts + hostKey(ch.to))
		}
		return ch.vacate(t)
	})
}

func errNoGlue(host string) error {
	return refuse(againstPolicy, "%s can be given addresses only in %s", host, parentOf(host))
}

// changeOwnHost is a write to the domain that the host lies in, whose record may hold its addresses.
func (c *command) changeOwnHost(v *view, r *reply, ch hostChange) (*write, error) {
	if v.record().Free() && ch.from == "" || v.isOtherKeys {
		return nil, v.refuseStranger()
	} else if v.domain == nil {
		return nil, errForeignHost
	}
	var h *host
	stray := v.strayAddresses(ch.from)
	if err := c.store.do(func(t *tx) (err error) { h, err = ch.apply(t, stray); return err }); err != nil {
		return nil, err
	}
	if err := v.refuseLoss(ch.to, h.Addresses); ch.to != ch.from && err != nil {
		return nil, err
	}
	after := v.domain.clone()
	if delete(after.Hosts, ch.from); ch.to != "" {
		after.Hosts[ch.to] = *h
	}
	if ch.from != ch.to && slices.Contains(after.Servers, ch.from) { // The records would be refused anyway, but with a less clear reason.
		return nil, c.store.do(ch.vacate)
	}
	if ch.from != "" && ch.from != ch.to {
		if user, err := c.sightedUser(v.name, ch.from); err != nil || user != "" {
			return nil, cmp.Or(err, errHostInUse(ch.from, user))
		}
	}
	change, err := c.changeFor(v, after, false)
	return &write{Change: change, After: after, Reply: r, admit: ch.vacate}, err
}
