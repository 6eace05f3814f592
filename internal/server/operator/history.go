package operator

import "github.com/ark-registry/ark/internal/net/wire"

// history serves a page of a name's history. An update is certified before it reaches the ledger, and a reader should
// not have to wait for that. So the loop is asked for the certified versions that the ledger still lacks.
func (o *Operator) history(s *session, m *wire.GetHistory) {
	isFiled := m.Slot.Version <= o.ledger.Newest(m.Slot.Name).Slot.Version
	if isFiled || !s.Lookups.Take(watchCost) || !s.watches.Take(1) {
		o.reads.HandleHistory(s.Conn, s.allowance, m, nil)
		return
	}
	o.request(s, s.asking(), watchCost, func() {
		unfiled := o.node.Unfiled(m.Slot)
		o.workers.Go(func() { o.reads.HandleHistory(s.Conn, s.allowance, m, unfiled) })
	})
}
