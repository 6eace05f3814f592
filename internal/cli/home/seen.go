package home

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A Sighting is a version of a name whose data has been shown or written from this home. Retired keys may have forged
// that version, so its number alone does not identify the record.
type Sighting struct {
	Version uint64        // 0 if there is none
	Digest  record.Digest // zero if only the number is known
}

// Is reports whether the sighting may have been of that record.
func (s Sighting) Is(version uint64, digest record.Digest) bool {
	return s.Version == version && (s.Digest.IsZero() || s.Digest == digest)
}

// LastSeen returns the version of a name that was last shown or written here, since the last rescue.
func (h *Home) LastSeen(v *cert.Verifier, name string) Sighting {
	seen, _ := h.seenSince(v, name, v.LastRescue())
	return seen
}

// LastSeenEver is like LastSeen, but also finds a sighting from before a rescue. It returns the last rescue before that
// sighting too.
func (h *Home) LastSeenEver(v *cert.Verifier, name string) (seen Sighting, rescue uint64) {
	seen, rescue, _ = h.ReadLastSeenEver(v, name)
	return seen, rescue
}

// ReadLastSeenEver is like LastSeenEver, but returns an error for a note that cannot be read, instead of treating it as
// absent.
func (h *Home) ReadLastSeenEver(v *cert.Verifier, name string) (seen Sighting, rescue uint64, err error) {
	for _, change := range slices.Backward(v.Rescues()) {
		if seen, err := h.seenSince(v, name, change.Record.Version); seen.Version > 0 || err != nil {
			return seen, change.Record.Version, err
		}
	}
	seen, err = h.seenSince(v, name, 0)
	return seen, 0, err
}

// seenSince is LastSeen for the time from one rescue to the next. That is named by the version of its roster, or 0 for the genesis.
func (h *Home) seenSince(v *cert.Verifier, name string, rescue uint64) (seen Sighting, _ error) {
	text, err := h.readNoteOn(v, name, seenFile(rescue), seenFormat)
	version, digest, hasDigest := strings.Cut(strings.TrimSpace(text), " ")
	seen.Version, _ = strconv.ParseUint(version, 10, 64)
	if hasDigest && seen.Digest.UnmarshalText([]byte(digest)) != nil {
		return Sighting{}, nil
	}
	return seen, err
}

// NoteSeen remembers that the owner has seen r's data. That replaces even a higher version, which may have been a
// forgery, so the caller must not pass a record that could be out of date. A failure is not reported: it only makes
// "ark set" more careful, and a lookup has to work even if the home cannot be written to.
func (h *Home) NoteSeen(v *cert.Verifier, r *record.Record) {
	if r.Name != record.RosterName && h.LastSeen(v, r.Name) != (Sighting{r.Version, r.Digest()}) {
		_ = h.writeNoteOn(v, r.Name, seenFile(v.LastRescue()), seenFormat, fmt.Appendln(nil, r.Version, r.Digest()))
	}
}

// seenFile returns the name of the note of sightings since a rescue. Each rescue starts a new note, because a version
// may afterwards be another record than the one that was seen.
func seenFile(rescue uint64) string {
	if rescue == 0 {
		return "seen"
	}
	return fmt.Sprint("seen-", rescue)
}
