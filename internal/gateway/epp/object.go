package epp

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
)

const (
	clientHold               = "clientHold"
	clientDeleteProhibited   = "clientDeleteProhibited"
	clientRenewProhibited    = "clientRenewProhibited"
	clientTransferProhibited = "clientTransferProhibited"
	clientUpdateProhibited   = "clientUpdateProhibited"
)

// The statuses that a client may set on each kind of object.
var (
	hostStatuses    = []string{clientDeleteProhibited, clientUpdateProhibited}
	contactStatuses = []string{clientDeleteProhibited, clientTransferProhibited, clientUpdateProhibited}
	domainStatuses  = []string{clientDeleteProhibited, clientHold, clientRenewProhibited, clientTransferProhibited, clientUpdateProhibited}
)

// An object is what domains, hosts and contacts have in common. Its dates are those of commands at this gateway.
type object struct {
	ROID      string            `json:"roid,omitempty"` // empty if the repository id follows from the name
	Created   time.Time         `json:"created,omitzero"`
	Updated   time.Time         `json:"updated,omitzero"`
	Statuses  map[string]string `json:"statuses,omitempty"`  // with the client's reason for each
	Languages map[string]string `json:"languages,omitempty"` // of those reasons, where the client has named one
}

func (o *object) has(status string) bool {
	_, found := o.Statuses[status]
	return found
}

// setStatuses gives the object just some statuses. Those that it has already keep their reasons.
func (o *object) setStatuses(statuses []string) {
	reasons := o.Statuses
	o.Statuses = map[string]string{}
	for _, status := range statuses {
		o.Statuses[status] = reasons[status]
	}
}

// unless refuses a command if the object has a status.
func (o *object) unless(status string) error {
	if o.has(status) {
		return refuse(statusProhibits, "remove the status %s first", status)
	}
	return nil
}

// statusNodes lists the client's statuses after some of the server's. "ok" may stand beside "linked" alone.
func (o *object) statusNodes(isLinked bool, servers ...*node) []*node {
	list := element("", servers...)
	for _, status := range slices.Sorted(maps.Keys(o.Statuses)) {
		list.add(statusNode(status, o.Statuses[status]).with("lang", o.Languages[status]))
	}
	if len(list.Children) == 0 {
		list.add(statusNode("ok", ""))
	}
	if isLinked {
		list.add(statusNode("linked", ""))
	}
	return list.Children
}

func statusNode(status, reason string) *node { return leaf("status", reason).with("s", status) }

// undated is for an object that is not in the ledger.
var undated client.Dates

// historyNodes says who has the object, and who has created and updated it when. The ledger's dates stand in for what was done elsewhere.
func (o *object) historyNodes(registrar string, certified client.Dates) []*node {
	nodes := []*node{leaf("clID", registrar)}
	if !o.Created.IsZero() {
		nodes = append(nodes, leaf("crID", registrar), date("crDate", o.Created))
	} else {
		nodes = append(nodes, date("crDate", certified.Claimed))
	}
	if o.isOutdatedBy(certified) {
		nodes = append(nodes, date("upDate", certified.Changed))
	} else if !o.Updated.IsZero() {
		nodes = append(nodes, leaf("upID", registrar), date("upDate", o.Updated))
	}
	return nodes
}

// isOutdatedBy reports whether the ledger's dates show a later change than the object's own. It allows for a command
// being certified a little after its own date.
func (o *object) isOutdatedBy(certified client.Dates) bool {
	return certified.Changed.After(o.Updated.Add(time.Minute))
}

// roid returns the repository id of an object, given its table and name.
func (o *object) roid(k key) string { return cmp.Or(o.ROID, roidOf(k)) }

// newObject begins a host or a contact, with a new repository id. A later object with the same name, or one at another
// gateway, must not share that id (RFC 5730, section 2.8).
func (c *command) newObject() object { return object{Created: c.now, ROID: roidOf(key(c.id.Server))} }

// A statusEdit is the part of an update that every kind of object has.
type statusEdit struct {
	added   []status
	removed []string
	isAlone bool // the update does nothing but remove statuses
}

// A status is one that a command names.
type status struct{ name, reason, language string }

var (
	languageTag   = regexp.MustCompile(`^([A-Za-z]{1,8}(-[A-Za-z0-9]{1,8}){0,8})?$`)
	serversStatus = regexp.MustCompile(`^(ok|inactive|linked|(server|pending)[A-Za-z]+)$`)
)

func (c *command) readStatusEdit(allowed []string) statusEdit {
	read := func(f *field) status {
		if !languageTag.MatchString(f.attr("lang")) {
			f.reject(badValue, "needs the attribute lang to be a language, such as en-GB")
		}
		if serversStatus.MatchString(f.attr("s")) {
			f.reject(againstPolicy, "%s is not one that a client can set or remove", f.attr("s"))
		}
		return status{f.choice("s", "", allowed...), f.line(0, 255), f.attr("lang")}
	}
	add, rem := c.object.maybe("add"), c.object.maybe("rem")
	edit := statusEdit{added: each(add.all("status"), read), removed: each(rem.all("status"), func(f *field) string { return read(f).name })}
	edit.isAlone = len(add.children)+len(rem.children)+len(c.object.maybe("chg").children)+len(c.extension.children) == len(edit.removed)
	return edit
}

// update begins an update of the object, unless its status forbids that. It leaves the old maps as they are.
//
// An update that lifts clientUpdateProhibited may remove other statuses too, since that is how most software unlocks a domain.
func (o *object) update(edit statusEdit, now time.Time) error {
	if o.has(clientUpdateProhibited) && !(edit.isAlone && slices.Contains(edit.removed, clientUpdateProhibited)) {
		return refuse(statusProhibits, "remove the status %s first, in an update that only removes statuses", clientUpdateProhibited)
	}
	var kept []status
	for _, name := range without(slices.Collect(maps.Keys(o.Statuses)), edit.removed) {
		kept = append(kept, status{name, o.Statuses[name], o.Languages[name]})
	}
	o.Statuses, o.Languages, o.Updated = map[string]string{}, map[string]string{}, now
	for _, s := range append(kept, edit.added...) {
		if o.Statuses[s.name], o.Languages[s.name] = s.reason, s.language; s.language == "" {
			delete(o.Languages, s.name)
		}
	}
	return nil
}
