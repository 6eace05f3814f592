package membership

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Accuse convicts an operator if what looks like a clash really is one.
func (m *Membership) Accuse(e *cert.Evidence) {
	if e != nil && !m.Convicted().Has(e.Seat()) && m.cfg.Verifier.Evidence(e) == nil {
		m.Convict(e)
	}
}

// Convict keeps verified evidence and passes it on, unless there is some against that key already.
func (m *Membership) Convict(e *cert.Evidence) {
	v := m.cfg.Verifier
	if slices.ContainsFunc(m.evidence, func(held *cert.Evidence) bool { return v.Key(held.A.Header) == v.Key(e.A.Header) }) {
		return
	}
	m.cfg.Log.Warn("evidence of lying", "evidence", e.String())
	m.evidence = append(slices.Clip(m.evidence), e)
	m.signer.Save()
	m.broadcast(&wire.Evidence{Cases: []*cert.Evidence{e}})
}

// Evidence returns the evidence held, one case for each key. It must not be modified.
func (m *Membership) Evidence() []*cert.Evidence { return m.evidence }

// Convicted returns the seats against whose present holders there is evidence.
func (m *Membership) Convicted() (seats roster.Set) {
	for _, e := range m.evidence {
		if !m.cfg.Verifier.Unseated(e.A.Header) {
			seats = seats.With(e.Seat())
		}
	}
	return seats
}
