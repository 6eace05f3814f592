package epp

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/memo"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A note holds the facts about a domain that no DNS record shows, such as its locks and holds. A gateway with an old or
// empty store must still know those, or it would delete a locked name, or publish outdated servers when a hold ends. So
// the note is in the record's memo, which other programs carry from version to version. That is public, so a note has
// no contact, and none of the reasons that a client gives for a status.
type note struct {
	// By is the registrar's id, by which a gateway with a new key and an empty store knows the old key's notes.
	By string `json:"by"`
	// After is a short digest of the record before the one for which the note was written. It tells the original note
	// from the copies that later versions carry.
	After string `json:"after,omitempty"`
	facts

	isComment bool // see comment.go
}

// facts are what a note says of a domain. To save room, a host's name lacks the domain's.
type facts struct {
	Statuses []string                 `json:"statuses,omitempty"`
	Servers  []string                 `json:"servers,omitempty"`
	DS       []ds                     `json:"ds,omitempty"`
	Tenures  map[string]record.Tenure `json:"tenures,omitempty"` // but for that of format 1
	Locked   map[string][]string      `json:"locked,omitempty"`  // the hosts that have each status
	Glue     map[string][]netip.Addr  `json:"glue,omitempty"`    // of hosts that a hold keeps back, or that are locked and not published
}

func (d *domain) facts() facts {
	f := facts{Statuses: slices.Sorted(maps.Keys(d.Statuses)), Locked: map[string][]string{}, Glue: map[string][]netip.Addr{}}
	if d.has(clientHold) || len(d.Servers) == 0 {
		f.Servers, f.DS, f.Tenures = d.Servers, d.DS, d.Tenures
	}
	for _, name := range slices.Sorted(maps.Keys(d.Hosts)) {
		h, short := d.Hosts[name], strings.TrimSuffix(name, d.Name)
		for status := range h.Statuses {
			f.Locked[status] = append(f.Locked[status], short)
		}
		if !d.publishes(name) && (len(h.Statuses) > 0 || d.wouldPublish(name)) {
			f.Glue[short] = append([]netip.Addr{}, h.Addresses...)
		} else if len(d.Servers) == 0 && len(h.Addresses) > 0 { // Its addresses are published, but nothing shows that they are a host's.
			f.Glue[short] = []netip.Addr{}
		}
	}
	return f
}

// list returns each fact by itself.
func (f facts) list() []string {
	list := slices.Concat(f.Statuses, f.Servers, each(f.DS, ds.String))
	for status, hosts := range f.Locked {
		list = append(list, each(hosts, func(host string) string { return host + " " + status })...)
	}
	for host, addresses := range f.Glue {
		list = append(list, each(addresses, func(a netip.Addr) string { return host + " " + a.String() })...)
	}
	return list
}

func stampOf(digest record.Digest) string { return hex.EncodeToString(digest[:8]) }

// holdsIn reports whether a note, which may be nil, can be believed about the record that has it. A note in a memo can.
// One in a comment can only in the record for which it was written, since other programs may remove a comment, or bring
// an old one back.
func (n *note) holdsIn(r *record.Record) bool {
	return n != nil && (!n.isComment || n.isOf(r))
}

// isOf reports whether a note was written for a record, and not carried into it.
func (n *note) isOf(r *record.Record) bool { return n.After == stampOf(r.Prev) }

// noteIn returns the registrar's note in a record, or nil.
func (s *Server) noteIn(r *record.Record) *note { return noteOf(r, s.label.Key, s.account.ID) }

// noteOf returns the note of a key in a record, or else one that has a registrar's id, or nil.
func noteOf(r *record.Record, key record.PublicKey, id string) *note {
	n := new(note)
	if !memo.Get(r.Memo, handover.MemoMember, n) {
		return commentOf(r.Data, key, id)
	} else if n.isValid() && (n.By == id || isHeldBy(key, r)) {
		return n
	}
	return nil
}

// isValid reports whether commands could have set all the facts. Anybody can write a note, and then give the name to
// the registrar.
func (f facts) isValid() bool {
	isBadAddress := func(a netip.Addr) bool { return !a.IsValid() || a.Zone() != "" || a.Is4In6() }
	return len(without(f.Statuses, domainStatuses)) == 0 && len(without(slices.Collect(maps.Keys(f.Locked)), hostStatuses)) == 0 &&
		!slices.ContainsFunc(f.Servers, isBadHost) && !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(f.Glue))...), isBadAddress)
}

// isBadHost reports whether a name could not be that of a server in any record.
func isBadHost(name string) bool {
	return !rrtext.IsPlain(name+".") || !rrtext.IsHost(name+".") || name != strings.ToLower(name)
}

// learnNote sets the domain's facts from a note. The caller must then call learn, for what is published.
func (d *domain) learnNote(n *note) {
	d.Servers, d.DS, d.Tenures = n.Servers, n.DS, n.Tenures
	d.setStatuses(n.Statuses)
	for _, short := range slices.AppendSeq(slices.Concat(slices.Collect(maps.Values(n.Locked))...), maps.Keys(n.Glue)) {
		if name := short + d.Name; !isBadHost(name) && parentOf(name) == d.Name {
			h := d.Hosts[name]
			h.Created, h.Addresses = cmp.Or(h.Created, time.Now()), n.Glue[short]
			d.Hosts[name] = h
		}
	}
	for name, h := range d.Hosts {
		lacks := func(status string) bool { return !slices.Contains(n.Locked[status], strings.TrimSuffix(name, d.Name)) }
		h.setStatuses(slices.DeleteFunc(slices.Clone(hostStatuses), lacks))
		d.Hosts[name] = h
	}
}

// hasMemos reports whether the registry takes records with a memo.
func (s *Server) hasMemos() bool {
	return s.cfg.Client.Verifier().Roster().Rules.RecordFormat() >= record.Format2
}

// lacksNote reports whether a domain's facts are not in the newest record of its name or plan, which is r. A transfer
// to the registrar's next key drops the memo, for example.
func (s *Server) lacksNote(d *domain, r *record.Record) bool {
	n := s.noteIn(r)
	switch {
	case d.HasOldNote:
		return true
	case n == nil:
		return !sameJSON(d.facts(), facts{})
	}
	return n.isComment && (s.hasMemos() || !sameJSON(n.facts, d.facts()))
}

// addNote adds to a change the note for the domain as it will be afterwards. last is the record that the change
// follows, or nil for a claim. The change must already have the memo that it would have without the note.
func (s *Server) addNote(ch *change, before, after *domain, last *record.Record) error {
	n, found := note{By: s.account.ID, facts: after.facts()}, new(note)
	if last != nil {
		n.After, found = stampOf(last.Digest()), cmp.Or(s.noteIn(last), found)
	}
	isMissing := last != nil && s.lacksNote(before, last)
	isNeeded := isMissing || !sameJSON(n.facts, before.facts()) || !sameJSON(n.facts, found.facts)
	data, noted, err := ch.Data, ch.Memo, error(nil)
	if isNeeded || ch.Verb == owner.Transfer && found.By != "" {
		if data, noted, err = s.withNote(data, noted, n); err != nil {
			return refuse(againstPolicy, "%v", err)
		}
	}
	size := len(data) + len(noted)
	// The note may not fit: another program may have taken its room, or an older store may have too many facts. Refuse
	// only a change that adds facts. It must still be possible to withdraw such a domain's code, and to remove facts
	// until the rest fit.
	addsFacts := len(without(n.list(), before.facts().list())) > 0
	switch {
	case size <= record.MaxData:
		ch.Data, ch.Memo, after.HasOldNote = data, noted, false
	case isMissing && !addsFacts && len(ch.Data)+len(ch.Memo) <= record.MaxData:
		after.HasOldNote = true
	default:
		return refuse(againstPolicy, "the records and statuses of %s would take %d bytes, and a name has room for %d",
			after.Name, size, record.MaxData)
	}
	return nil
}

// withNote returns a record's data and memo with a note in place of any other.
func (s *Server) withNote(data, old []byte, n note) (_, noted []byte, err error) {
	if data = handover.WithoutNotes(data); !s.hasMemos() {
		text, err := json.Marshal(n)
		return handover.WithNote(data, s.label.Key, text), old, err
	}
	noted, err = memo.With(old, handover.MemoMember, n)
	return data, noted, err
}
