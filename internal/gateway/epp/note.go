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
	"github.com/ark-registry/ark/record"
)

// A note is the part of a domain that no DNS record shows, and that a gateway with an old or empty disk must still know. Without it, such a
// gateway would delete a locked name, or publish outdated servers when a hold ends. So it is kept in the ledger, as a comment beside the
// domain's records. It is public, and so has no contact and none of the reasons that a client gives for a status.
type note struct {
	// By is the registrar's id, by which a gateway with a new key and an empty disk knows the old key's notes.
	By string `json:"by"`
	// After is the stamp of the record before the one for which the note was written. It tells a note from its copies.
	After string `json:"after,omitempty"`
	facts

	isOtherKeys bool
}

// facts are what a note says of a domain. To save room, a host's name lacks the domain's.
type facts struct {
	Statuses []string                `json:"statuses,omitempty"`
	Servers  []string                `json:"servers,omitempty"`
	DS       []ds                    `json:"ds,omitempty"`
	Locked   map[string][]string     `json:"locked,omitempty"` // the hosts that have each status
	Glue     map[string][]netip.Addr `json:"glue,omitempty"`   // of hosts that a hold keeps back, or that are locked and not published
}

func (d *domain) facts() facts {
	f := facts{Statuses: slices.Sorted(maps.Keys(d.Statuses)), Locked: map[string][]string{}, Glue: map[string][]netip.Addr{}}
	if d.has(clientHold) || len(d.Servers) == 0 {
		f.Servers, f.DS = d.Servers, d.DS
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

// isOf reports whether a note, which may be nil, was written for the record that has it.
func (n *note) isOf(r *record.Record) bool { return n != nil && n.After == stampOf(r.Prev) }

// noteIn returns the registrar's note in some data, or nil.
func (s *Server) noteIn(data []byte) *note { return noteOf(data, s.label.Key, s.account.ID) }

// noteOf returns the note of a key in some data, or else one that has a registrar's id, or nil.
func noteOf(data []byte, key record.PublicKey, id string) (found *note) {
	for text, isOfKey := range handover.Notes(data, key) {
		if n := (&note{isOtherKeys: !isOfKey}); json.Unmarshal(text, n) != nil || !n.isValid() {
			continue
		} else if isOfKey {
			return n
		} else if n.By == id {
			found = cmp.Or(found, n)
		}
	}
	return found
}

// isValid reports whether commands could have set all the facts. Anybody can write a comment, and then give the name to the registrar.
func (f facts) isValid() bool {
	isBadAddress := func(a netip.Addr) bool { return !a.IsValid() || a.Zone() != "" || a.Is4In6() }
	return len(without(f.Statuses, domainStatuses)) == 0 && len(without(slices.Collect(maps.Keys(f.Locked)), hostStatuses)) == 0 &&
		!slices.ContainsFunc(f.Servers, isBadHost) && !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(f.Glue))...), isBadAddress)
}

func isBadHost(name string) bool {
	canonical, err := canonicalHost(name)
	return err != nil || canonical != name
}

// learnNote takes over a note. The caller then has the domain learn what is published.
func (d *domain) learnNote(n *note) {
	d.Servers, d.DS = n.Servers, n.DS
	d.setStatuses(n.Statuses)
	maps.DeleteFunc(d.Hosts, func(_ string, h host) bool { return h.isFromNote })
	for _, short := range slices.AppendSeq(slices.Concat(slices.Collect(maps.Values(n.Locked))...), maps.Keys(n.Glue)) {
		if name := short + d.Name; !isBadHost(name) && parentOf(name) == d.Name {
			h, isKnown := d.Hosts[name]
			h.isFromNote = h.isFromNote || !isKnown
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

// isNoted reports whether some data has all of a domain's facts and no others, under the gateway's key.
func (s *Server) isNoted(d *domain, data []byte) bool {
	found := cmp.Or(s.noteIn(data), new(note))
	return !found.isOtherKeys && sameJSON(found.facts, d.facts())
}

// withNote returns the data for the version that makes a domain from before into after. It follows the record last, or nil for a claim.
// A domain that leaves its plan gets a note in any case, since nobody will replay the plan's history again.
func (s *Server) withNote(before, after *domain, last *record.Record, data []byte) ([]byte, error) {
	noted := data
	if n := (note{By: s.account.ID, facts: after.facts()}); !sameJSON(n.facts, before.facts()) || !s.isNoted(after, data) || before.Plan != after.Plan {
		if last != nil {
			n.After = stampOf(last.Digest())
		}
		text, err := json.Marshal(n)
		if err != nil {
			return nil, err
		} else if after.Owned {
			noted = handover.WithoutNotes(noted)
		}
		noted = handover.WithNote(noted, s.label.Key, text)
	}
	if len(noted) <= record.MaxData {
		return noted, nil
	}
	// Another program may have taken the note's room, and a store of the first format may have more facts than fit. It must still be
	// possible to withdraw such a domain's code, and to remove facts until the rest fit.
	if last != nil && !s.isNoted(before, last.Data) && len(data) <= record.MaxData && len(without(after.facts().list(), before.facts().list())) == 0 {
		return data, nil
	}
	return nil, refuse(againstPolicy, "the records and statuses of %s would take %d bytes, and a name has room for %d", after.Name, len(noted), record.MaxData)
}
