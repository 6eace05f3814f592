package main

import (
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/store"
)

// A repairer is CometBFT's consensus reactor, but with its gossip of blocks held back. Gossip sends a block to every peer that is not
// known to have it, which beside a pusher is nearly always a waste of megabytes. Here it goes only to a peer that is stuck,
// or far behind.
type repairer struct {
	*consensus.Reactor
	blocks *store.BlockStore
	after  time.Duration
}

func (r repairer) InitPeer(peer p2p.Peer) p2p.Peer {
	r.Reactor.InitPeer(&repairedPeer{Peer: peer, of: r})
	return peer
}

// laggard is how many blocks behind a peer must be to get each without a wait.
const laggard = 3

type repairedPeer struct {
	p2p.Peer
	of repairer

	// Gossip has been offering the block of this height since that time. One goroutine does all of that for a peer.
	height int64
	since  time.Time
}

func (p *repairedPeer) Send(e p2p.Envelope) bool {
	if part, ok := e.Message.(*cmtcons.BlockPart); ok {
		if part.Height != p.height {
			p.height, p.since = part.Height, time.Now()
		}
		if time.Since(p.since) < p.of.after && part.Height+laggard > p.of.blocks.Height() {
			time.Sleep(p.of.after / 10) // Gossip may try again at once.
			return false
		}
	}
	return p.Peer.Send(e)
}
