package world

import (
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Dealer is an Env that can do the work of World.Deal off the loop. That work is to copy every envelope once for each
// peer.
type Dealer interface {
	SendDealt(to roster.Set, m *wire.Bundle)
}

// Deal sends a bundle of this seat's claims to some peers. Each peer's copy has only that peer's own shares.
func (w *World) Deal(to roster.Set, m *wire.Bundle) {
	to = to.Without(w.Self)
	if dealer, ok := w.env.(Dealer); ok && w.err == nil {
		dealer.SendDealt(to, m)
		return
	}
	for peer, dealt := range m.Deal(to) {
		w.Send(One(peer), dealt)
	}
}
