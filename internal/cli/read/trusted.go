package read

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// Whoever takes a name's manager, or the .ark name of one of its name servers, changes what DNS serves for it without
// a new version of that name. So a watcher follows those names too, for as long as a record refers to them.

// A trust lists the watched names that rely on one other name, as their manager or for their name servers.
type trust struct {
	by []string
	// since is the version at which a manager was first appointed by one of them, or 0 if it only has name servers.
	since uint64
	// isOld says that one of them had that manager already when this run began to report.
	isOld bool
}

// trusted returns the names that the user's names rely on, or have relied on since the last look.
func (w *watcher) trusted() map[string]*trust {
	all := map[string]*trust{}
	for _, each := range w.list {
		if each.isAsked {
			w.addTrusted(all, each.name)
		}
	}
	delete(all, record.RosterName)
	return all
}

// maxTrusted bounds the names that are followed for one of the user's, since strangers write the servers' records.
const maxTrusted = 128

// addTrusted adds all that a gateway may read to serve one name: its manager, the names of its name servers, and in turn
// the managers and name servers of those. The nearest come first.
func (w *watcher) addTrusted(all map[string]*trust, asked string) {
	followed := map[string]bool{asked: true}
	add := func(target string, isDirect bool) {
		if !followed[target] && (isDirect || len(followed) <= maxTrusted) {
			all[target], followed[target] = cmp.Or(all[target], new(trust)), true
			all[target].by = append(all[target].by, asked)
		}
	}
	isRead := map[string]bool{asked: true} // as a domain, and not only as a manager
	for domains := []string{asked}; len(domains) > 0; domains = domains[1:] {
		own := w.heldOf(domains[0])
		served := slices.Clone(own)
		for _, r := range own {
			include, found := zone.IncludeIn(r)
			if !found {
				continue
			}
			if add(include.Name, domains[0] == asked); all[include.Name] != nil {
				t := all[include.Name]
				t.since = min(cmp.Or(t.since, include.Since), include.Since)
				origin := w.byName[domains[0]].origin
				t.isOld = t.isOld || origin == nil || r.Version <= origin.Version
				served = append(served, w.heldOf(include.Name)...)
			}
		}
		for _, r := range served {
			for _, reference := range zonetext.References(domains[0], r.Data) {
				isServer := !strings.HasPrefix(reference.Text, "$INCLUDE")
				if add(reference.Target, domains[0] == asked); isServer && followed[reference.Target] && !isRead[reference.Target] {
					domains, isRead[reference.Target] = append(domains, reference.Target), true
				}
			}
		}
	}
}

func (w *watcher) heldOf(name string) []*record.Record {
	if each := w.byName[name]; each != nil {
		return each.held()
	}
	return nil
}

// held returns the last version and those that this look has passed, without releases.
func (w *watched) held() []*record.Record {
	return slices.DeleteFunc(append(slices.Clone(w.replaced), w.last), (*record.Record).Free)
}

// followTrusted updates the list of watched names to the user's own and those that they rely on. It returns the names
// that it has added. A name that is no longer relied on, but cannot be read, stays until it can, since its last changes
// have not been reported.
func (w *watcher) followTrusted() (added []*watched) {
	trusted := w.trusted()
	w.list = slices.DeleteFunc(w.list, func(each *watched) bool {
		if each.unreadable && trusted[each.name] == nil {
			return false
		}
		isNeedless := !each.isAsked && trusted[each.name] == nil
		if each.serves = nil; isNeedless {
			delete(w.byName, each.name)
		}
		return isNeedless
	})
	for name, t := range trusted {
		if w.byName[name] == nil {
			begun, err := w.begin(name)
			// Starting from the manager's appointment misses nothing. If this run has reported that appointment, it has reported
			// none of the manager's later versions, whichever of them a lookup or another watch has seen.
			if err != nil || t.since > 0 && !t.isOld {
				begun = &watched{name: name}
			}
			begun.appointed = t.since
			w.byName[name], w.list, added = begun, append(w.list, begun), append(added, begun)
		}
		w.byName[name].serves = t.by
	}
	return added
}
