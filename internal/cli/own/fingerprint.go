package own

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

func fingerprint(verb owner.Verb, name string, from uint64, to record.Owner, cell string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, verb, name, from, to.Threshold, to.Keys, cell)))
}

// LikelyFingerprints guesses the Fingerprint of a row whose result was a record. It misses if the row's data needed mending.
func LikelyFingerprints(verb owner.Verb, r *record.Record) (guesses []string) {
	to, data := r.Owner, string(owner.Unmarked(r.Data))
	if verb == set {
		to = record.Owner{}
	}
	for _, from := range []uint64{0, r.Version - 1, r.Version} {
		for _, cell := range []string{strings.TrimSuffix(data, "\n"), data, ""} {
			guesses = append(guesses, fingerprint(verb, r.Name, from, to, cell))
		}
	}
	return guesses
}
