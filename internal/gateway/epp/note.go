package epp

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/record"
)

// A note is the part of a domain that no DNS record shows, and that a gateway with an old or empty disk must still know. Without it, such a
// gateway would delete a locked name, or publish outdated servers when a hold ends. So it is kept in the ledger, as a comment beside the
// domain's records. It is public, and so has no contact and none of the reasons that a client gives for a status.
type note struct {
	// Serial grows with each change. The store takes a note over only if it is newer, so "ark set" and "ark revert" unlock nothing.
	Serial   uint64               `json:"n"`
	Statuses []string             `json:"statuses,omitempty"`
	Servers  []string             `json:"servers,omitempty"`
	DS       []ds                 `json:"ds,omitempty"`
	Hosts    map[string]notedHost `json:"hosts,omitempty"` // those that have statuses, or whose addresses a hold keeps back
}

type notedHost struct {
	Statuses  []string     `json:"statuses,omitempty"`
	Addresses []netip.Addr `json:"ip,omitempty"`
}

// note returns what the ledger should have of the domain, but for the Serial.
func (d *domain) note() note {
	n := note{Statuses: slices.Sorted(maps.Keys(d.Statuses)), Hosts: map[string]notedHost{}}
	if d.has(clientHold) || len(d.Servers) == 0 {
		n.Servers, n.DS = d.Servers, d.DS
	}
	for name, h := range d.Hosts {
		if noted := (notedHost{Statuses: slices.Sorted(maps.Keys(h.Statuses))}); len(h.Statuses) > 0 || d.has(clientHold) && d.wouldPublish(name) {
			if !d.publishes(name) {
				noted.Addresses = h.Addresses
			}
			n.Hosts[name] = noted
		}
	}
	return n
}

// noteIn returns the gateway's note in some data. It is empty if there is none, or if it has what no command could have set: anybody can
// write a comment, and then give the name to the registrar.
func (s *Server) noteIn(data []byte) (n note) {
	isBadHost := func(name string) bool { canonical, err := canonicalHost(name); return err != nil || canonical != name }
	isBadAddress := func(a netip.Addr) bool { return !a.IsValid() || a.Zone() != "" || a.Is4In6() }
	if json.Unmarshal(handover.NoteOf(data, s.label.Key), &n) != nil || n.Serial >= 1<<53 ||
		len(without(n.Statuses, domainStatuses)) > 0 || slices.ContainsFunc(n.Servers, isBadHost) {
		return note{}
	}
	for name, h := range n.Hosts {
		if isBadHost(name) || len(without(h.Statuses, hostStatuses)) > 0 || slices.ContainsFunc(h.Addresses, isBadAddress) {
			return note{}
		}
	}
	return n
}

// learnNote takes over a note that the store has missed. The caller then has the domain learn what is published.
func (d *domain) learnNote(n note) {
	if n.Serial <= d.Noted {
		return
	}
	d.Noted, d.Servers, d.DS = n.Serial, n.Servers, n.DS
	d.setStatuses(n.Statuses)
	for name, noted := range n.Hosts {
		if h := d.Hosts[name]; parentOf(name) == d.Name {
			h.Created, h.Addresses = cmp.Or(h.Created, time.Now()), noted.Addresses
			d.Hosts[name] = h
		}
	}
	for name, h := range d.Hosts {
		h.setStatuses(n.Hosts[name].Statuses)
		d.Hosts[name] = h
	}
}

// isNoted reports whether some data has all that a domain's note should say, and no more.
func (s *Server) isNoted(d *domain, data []byte) bool {
	found := s.noteIn(data)
	found.Serial = 0
	return sameJSON(found, d.note())
}

// withNote returns some data with a domain's note, and gives the domain that note's serial. A note that has become empty stays, so that a
// store from a backup learns that its locks have been removed.
func (s *Server) withNote(d *domain, data []byte) ([]byte, error) {
	if !s.isNoted(d, data) {
		n := d.note()
		// The name's version keeps the serial growing when a domain is deleted and created anew. A plan can change while that stands still.
		n.Serial = max(d.Noted, 1000*d.Version) + 1
		text, err := json.Marshal(n)
		if err != nil {
			return nil, err
		} else if d.Owned {
			data = handover.WithoutNotes(data)
		}
		data, d.Noted = handover.WithNote(data, s.label.Key, text), n.Serial
	}
	if len(data) > record.MaxData {
		return nil, refuse(againstPolicy, "the records and statuses of %s would take %d bytes, and a name has room for %d", d.Name, len(data), record.MaxData)
	}
	return data, nil
}
