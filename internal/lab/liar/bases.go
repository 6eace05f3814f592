package liar

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
)

// bases lies to a newcomer about the bases on offer. Liars that forge in the same way offer the same base, so their
// offers add up. The pages of a true base are spoilt like any other pages.
func (c *Conn) bases(m *wire.Bases) {
	lie := &wire.Bases{ID: m.ID, Offered: slices.Clone(m.Offered)}
	lies := c.liar.choose(forge | stale | erase)
	switch {
	case len(m.Offered) == 0:
		lies = truth
	case lies == forge: // The first looks newer than the true one, and the second differs only in its pages.
		newer, other := m.Offered[0], m.Offered[0]
		newer.Cut, other.Root = newer.Cut+1, other.CutRoot
		lie.Offered = []wire.Base{newer, other}
	case lies == stale:
		lie.Offered = lie.Offered[1:]
	case lies == erase:
		lie.Offered = nil
	}
	c.emit(lie, lies)
}
