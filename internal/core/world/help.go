package world

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Liars can always claim to have missed something, so everything that a peer can ask for is limited in rate. Such
// replies are called help.
//
// HelpBytes suits an honest peer that has much to catch up with, but four liars who drew that all the time would take a
// quarter of the link in a rush. An honest peer needs retransmissions, snapshots and old blocks only now and then. So
// in a rush those also come out of a ration, which is slow to fill and can be saved up. If a quorum needs a peer that
// has used its ration, the rush stops, and so does the rationing.
const (
	rationOneIn = 10 // of HelpBytes
	rationSaved = 30 * time.Second
)

// MayHelp reports whether a peer can be sent more of what it has missed.
func (w *World) MayHelp(seat int) bool { return w.Reached(w.help[seat].Next(w.FetchAfter)) }

// MayProve is like MayHelp, for blocks and for the paths of shares. The peer's executor waits for those, and must ask
// again if it is not answered. So they have a budget of their own, which copies and retransmissions cannot use up.
func (w *World) MayProve(seat int) bool { return w.Reached(w.proofs[seat].Next(2 * w.FetchAfter)) }

// Prove sends a peer blocks or paths of shares, of about so many bytes, and counts them against the budget that
// MayProve checks.
func (w *World) Prove(seat int, m wire.Message, bytes int) {
	w.proofs[seat].Spend(w.Now, TimeFor(bytes, w.HelpBytes))
	w.Send(One(seat), m)
}

// MayRetransmit is like MayHelp, for a retransmission. A peer that is behind keeps asking for those, and they could
// take all the help there is. So a retransmission yields to copies and checkpoints, without which the peer would stay
// behind for good.
func (w *World) MayRetransmit(seat int) bool {
	return w.Reached(w.help[seat].Next(0)) && (!w.Rushing || w.Reached(w.rations[seat].Next(rationSaved*2/3)))
}

// Help sends a peer something that it has missed, of about so many bytes.
func (w *World) Help(seat int, m wire.Message, bytes int) {
	w.Charge(seat, bytes)
	w.Send(One(seat), m)
}

// Charge counts bytes against a peer's share of help, when the caller sends them itself.
func (w *World) Charge(seat, bytes int) {
	w.help[seat].Spend(w.Now, TimeFor(bytes, w.HelpBytes))
	w.Ration(seat, bytes)
}

// HelpWithCopy is like Help, for a copy of a bundle, but is not charged to the peer's ration. If liars keep their
// bundles from an operator, it needs copies for as long as they do so.
func (w *World) HelpWithCopy(seat int, m *wire.Copy, bytes int) {
	w.help[seat].Spend(w.Now, TimeFor(bytes, w.HelpBytes))
	w.Send(One(seat), m)
}

// Ration counts what a peer has been sent against its ration.
func (w *World) Ration(seat, bytes int) {
	if w.Rushing {
		w.rations[seat].Spend(w.Now, rationOneIn*TimeFor(bytes, w.HelpBytes))
	}
}

// HasRation reports whether a peer may be sent a snapshot or old blocks.
func (w *World) HasRation(seat int) bool {
	return !w.Rushing || w.Reached(w.rations[seat].Next(rationSaved))
}
