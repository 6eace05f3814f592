package own

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/zonetext"
)

const (
	// dependantsPatience bounds the search for dependants in a home with very many names. To miss one only loses a
	// warning.
	dependantsPatience = 2 * time.Second
	dependantsShown    = 20
)

// warnOfDependants warns of the home's other names whose name servers or manager will lapse when a name is released.
func (w *writer) warnOfDependants(released string) {
	v, deadline := w.client.Verifier(), time.Now().Add(dependantsPatience)
	known, _ := w.Files(v).Scan("keys") // A name that cannot be read just gets no warning.
	var dependants []string
	more := ""
	for _, name := range slices.Sorted(maps.Keys(known)) {
		if len(dependants) == dependantsShown || time.Now().After(deadline) {
			more = ", and perhaps more"
			break
		}
		versions, _ := w.WrittenVersions(v, name)
		if len(versions) == 0 {
			continue
		}
		leadsThere := func(r zonetext.Reference) bool { return r.Target == released }
		r, err := w.KeptRecord(v, name, slices.Max(versions))
		if err == nil && slices.ContainsFunc(zonetext.References(name, r.Data), leadsThere) {
			dependants = append(dependants, name)
		}
	}
	if len(dependants) == 0 {
		return
	}
	w.Notef("warning: as last written from here, these names have a name server or a manager in %s, "+
		"which the release takes from them: %s%s", released, strings.Join(dependants, ", "), more)
}
