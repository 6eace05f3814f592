package read

import (
	"slices"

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
}

// trusted returns the names that the user's names rely on, or have relied on since the last look.
func (w *watcher) trusted() map[string]*trust {
	all := map[string]*trust{}
	add := func(target, by string) *trust {
		if all[target] == nil {
			all[target] = new(trust)
		}
		t := all[target]
		if !slices.Contains(t.by[max(0, len(t.by)-1):], by) && target != by {
			t.by = append(t.by, by)
		}
		return t
	}
	for _, each := range w.list {
		if !each.isAsked {
			continue
		}
		managers := map[string]bool{}
		for _, r := range each.held() {
			if include, found := zone.IncludeIn(r); found {
				managers[include.Name] = true
				if t := add(include.Name, each.name); t.since == 0 || include.Since < t.since {
					t.since = include.Since
				}
			}
		}
		served := each.held()
		for name := range managers {
			if manager := w.byName[name]; manager != nil {
				served = append(served, manager.held()...)
			}
		}
		for _, r := range served {
			for _, reference := range zonetext.References(each.name, r.Data) {
				add(reference.Target, each.name)
			}
		}
	}
	delete(all, record.RosterName)
	return all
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
			if err != nil { // Starting from the manager's appointment instead misses nothing.
				begun = &watched{name: name}
			}
			begun.appointed = t.since
			w.byName[name], w.list, added = begun, append(w.list, begun), append(added, begun)
		}
		w.byName[name].serves = t.by
	}
	return added
}
