package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

// host is the Node as package membership sees it.
type host struct{ *Node }

func (h host) Send(seat int, m wire.Message)          { h.send(seat, m) }
func (h host) Checkpoint() *cert.CertifiedCheckpoint  { return h.cfg.Ledger.Checkpoint() }
func (h host) LedgerReady(number uint64) bool         { return h.ledgerReady(number) }
func (h host) Reach(target *cert.CertifiedCheckpoint) { h.hearCheckpoint(target) }
func (h host) Reached() uint64                        { return h.checkpoints.reached }
func (h host) Floor() uint64                          { return h.floor() }

func (h host) Resume(frames []signer.Frame) {
	h.checkpoints.reached = h.checkpointNumber()
	h.replay(frames)
	h.cfg.Log.Info("live", "checkpoint", h.checkpoints.reached, "open_slots", len(h.slots))
}

func (h host) ForgetSlots() {
	for _, s := range h.all {
		if !s.gone {
			h.forget(s)
		}
	}
	h.all, h.open, h.checkpoints.unlisted = nil, nil, 0
}

func (h host) Vacate(seat int) {
	h.peers[seat] = peer{}
	for _, s := range h.open {
		if s.winner == nil && !s.isCheckpoint() {
			s.Retire(seat)
		}
	}
}

func (h host) Changed(old, newest *cert.Header) {
	if old != nil && old.Suspects == newest.Suspects {
		return
	}
	h.panelStale = true
	if old != nil {
		for seat := range old.Suspects.Seats() {
			h.peers[old.Seat].complaints[seat] = h.now + complaintLingers
		}
	}
}
