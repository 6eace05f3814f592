package membership

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
)

// Rosters and evidence outlive the log's frames, in files of their own. Both verify themselves.
const rostersFile, evidenceFile = "rosters", "evidence"

// ChangedFiles returns the files that must be stored with the next frame.
func (m *Membership) ChangedFiles() (files []signer.File) {
	if m.savedRoster < m.roster {
		files = append(files, signer.File{Name: rostersFile, Data: codec.Append(nil, &wire.Rosters{Changes: m.cfg.Verifier.Changes(1)})})
	}
	if m.savedEvidence < len(m.evidence) {
		files = append(files, signer.File{Name: evidenceFile, Data: codec.Append(nil, &wire.Evidence{Cases: m.evidence})})
	}
	m.savedRoster, m.savedEvidence = m.roster, len(m.evidence)
	return files
}

// LoadRosters has v follow the changes of roster that an operator's directory holds, as far as they are intact.
func LoadRosters(fs disk.FS, v *cert.Verifier) error {
	data, err := disk.ReadFile(fs, rostersFile)
	if stored := new(wire.Rosters); codec.Decode(data, stored) == nil {
		_ = v.Follow(stored.Changes...) // what is damaged is learned again from the peers
	}
	return err
}

func (m *Membership) loadEvidence(fs disk.FS) error {
	data, err := disk.ReadFile(fs, evidenceFile)
	if stored := new(wire.Evidence); codec.Decode(data, stored) == nil {
		m.evidence = slices.DeleteFunc(stored.Cases, func(e *cert.Evidence) bool { return m.cfg.Verifier.Evidence(e) != nil })
	}
	m.savedEvidence = len(m.evidence)
	return err
}
