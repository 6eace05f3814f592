package mirror

import (
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// historyCost is how many lookups a request for history counts as, besides one for each record that it reads.
	historyCost = 32
	// maxHistoryLookups bounds the lookups' worth of history that an operator serves to strangers in a second, which may take a
	// quarter of a core.
	maxHistoryLookups = 20_000
)

// handleLarge serves a request for history or leaves. Its source is charged as many lookups as serve says that the
// reply is worth.
//
// At an operator, these requests have a budget apart from lookups, and their sources take turns. One page can cost as
// much as 800 lookups, so in a shared budget that a mob kept nearly empty there would never be room for it.
func (s *Service) handleLarge(conn transport.Conn, source *admit.Source, id uint64, serve func() (_ wire.Message, lookups int)) {
	paid := source.Lookups.Take(historyCost)
	if !paid {
		conn.Send(refusal(id, wire.Overloaded))
		return
	}
	read := func() (wire.Message, int) {
		reply, lookups := serve()
		source.Lookups.Charge(lookups)
		return reply, (askCost + lookups) * lookupBytes
	}
	if s.Capacity == 0 || source.Trusted() {
		s.inTurn(func() {
			reply, _ := read()
			conn.Send(reply)
		})
		return
	}
	p := s.pagesFor(source)
	p.add(&p.histories, source, pagesRequest{id: id, conn: conn, read: read})
}

// HandleHistory serves a page of history, as Handle would. The page begins with unfiled, which are certified versions
// that the ledger may still lack, newest first.
func (s *Service) HandleHistory(conn transport.Conn, source *admit.Source, m *wire.GetHistory, unfiled []*record.Record) {
	s.handleLarge(conn, source, m.ID, func() (wire.Message, int) { return s.history(m, unfiled) })
}

// history returns a page of history, and how many lookups it is worth.
func (s *Service) history(m *wire.GetHistory, unfiled []*record.Record) (_ wire.Message, lookups int) {
	from, room := record.Slot{Name: m.Slot.Name, Version: m.Slot.Version - uint64(len(unfiled))}, wire.MaxHistory-len(unfiled)
	reads := s.Ledger.HistoryReads(from, room)
	filed, err := s.Ledger.History(from, room)
	if err != nil {
		return refusal(m.ID, wire.NotReady), reads
	}
	records, bytes := append(unfiled, filed...), 0
	for i, r := range records {
		if bytes >= wire.HistoryBytes {
			records = records[:i]
			break
		}
		bytes += len(r.Bytes())
	}
	return &wire.History{ID: m.ID, Records: records}, reads + bytes/lookupBytes
}

// dates returns the numbers of the ledger's pages that hold some versions, and how many lookups that reply is worth.
func (s *Service) dates(m *wire.GetDates) (_ wire.Message, lookups int) {
	reads := s.Ledger.HistoryReads(m.Slot, m.Count)
	pages, err := s.Ledger.PagesOf(m.Slot, m.Count)
	if err != nil {
		return refusal(m.ID, wire.NotReady), reads
	}
	return &wire.Dates{ID: m.ID, Pages: pages}, reads
}
