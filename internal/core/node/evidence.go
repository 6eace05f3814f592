package node

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// accuse convicts an operator if what looks like a clash really is one.
func (n *Node) accuse(e *cert.Evidence) {
	if e != nil && !n.convicted().Has(e.Seat()) && n.cfg.Verifier.Evidence(e) == nil {
		n.convict(e)
	}
}

// convict keeps verified evidence and passes it on, unless there is some against that key already.
func (n *Node) convict(e *cert.Evidence) {
	v := n.cfg.Verifier
	if slices.ContainsFunc(n.evidence, func(held *cert.Evidence) bool { return v.Key(held.A.Header) == v.Key(e.A.Header) }) {
		return
	}
	n.cfg.Log.Warn("evidence of lying", "evidence", e.String())
	n.evidence = append(slices.Clip(n.evidence), e)
	n.wal.dirty, n.panelStale = true, true
	n.broadcast(&wire.Evidence{Cases: []*cert.Evidence{e}})
}

func (n *Node) convicted() (seats roster.Set) {
	for _, e := range n.evidence {
		if !n.cfg.Verifier.Retired(e.A.Header) {
			seats = seats.With(e.Seat())
		}
	}
	return seats
}
