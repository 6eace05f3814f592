package own

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

// ReadRosterDraft returns the unsigned record in a draft of a change of roster.
func ReadRosterDraft(v *cert.Verifier, path string) (*record.Record, error) {
	d, err := ReadDrafts(v.ID(), path)
	if err != nil {
		return nil, err
	}
	if d.next.Name != record.RosterName {
		return nil, exit.Errorf(exit.Usage, "%s is a draft of %s, and no change of roster", path, d.next.Name)
	}
	return d.next, nil
}

// DraftFingerprint returns what signers compare a draft of this record by.
func DraftFingerprint(registry record.Digest, r *record.Record) record.Digest {
	return (&draft{Registry: registry, next: r}).fingerprint()
}
