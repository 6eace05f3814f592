package membership

import (
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
)

// Unsaved returns what must be stored with the next frame. Rosters and evidence outlive the frames, in files of their own.
func (m *Membership) Unsaved() (saves []signer.Save) {
	if m.savedRoster < m.roster {
		changes := m.cfg.Verifier.Changes(1)
		saves = append(saves, func(fs disk.FS) error { return members.SaveRosters(fs, changes) })
	}
	if m.savedEvidence < len(m.evidence) {
		cases := m.evidence
		saves = append(saves, func(fs disk.FS) error { return members.SaveEvidence(fs, cases) })
	}
	m.savedRoster, m.savedEvidence = m.roster, len(m.evidence)
	return saves
}

func (m *Membership) loadEvidence(fs disk.FS) (err error) {
	m.evidence, err = members.LoadEvidence(fs, m.cfg.Verifier)
	m.savedEvidence = len(m.evidence)
	return err
}
