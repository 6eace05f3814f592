package main

import (
	"bytes"
	"context"
	"log"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	pushChannel = 0x70
	pushQueue   = 4096

	// A BlockPart with one of these for its index holds a whole short block, or nothing of use.
	shortBlock = math.MaxUint32
	padding    = math.MaxUint32 - 1
)

// A pusher sends this operator's proposals and votes straight to every peer, and holds those it receives until consensus
// reaches their height and round. CometBFT's own gossip polls, waits to hear that a peer has reached a round before
// sending it anything, and relays each block over every link; it stays on, slowly, to repair what a pusher drops.
// Consensus checks pushed messages like any others.
type pusher struct {
	p2p.BaseReactor
	peers     map[p2p.ID]*pushPeer
	compact   bool
	shelf     *shelf
	proposing bool // in the current round; only handle touches it

	moved  *sync.Cond
	height int64
	round  int32
}

type pushPeer struct {
	held  chan p2p.Envelope
	heard atomic.Int64 // Unix nanoseconds
}

func newPusher(compact bool, records *shelf) *pusher {
	p := &pusher{compact: compact, shelf: records, peers: map[p2p.ID]*pushPeer{}, moved: sync.NewCond(new(sync.Mutex))}
	p.BaseReactor = *p2p.NewBaseReactor("Push", p)
	for seat := range seats {
		p.peers[peerID(seat)] = &pushPeer{held: make(chan p2p.Envelope, pushQueue)}
	}
	return p
}

func (p *pusher) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: pushChannel, Priority: 20, SendQueueCapacity: pushQueue,
		RecvBufferCapacity: 128 << 10, RecvMessageCapacity: 1 << 20, MessageType: &cmtcons.Message{}}}
}

// AddPeer opens the link's congestion window with a megabyte, as the registry's operators do.
func (p *pusher) AddPeer(peer p2p.Peer) {
	for range 16 {
		peer.TrySend(p2p.Envelope{ChannelID: pushChannel, Message: &cmtcons.BlockPart{Part: cmtproto.Part{Index: padding, Bytes: make([]byte, 64<<10)}}})
	}
}

func (p *pusher) Receive(e p2p.Envelope) {
	if peer := p.peers[e.Src.ID()]; peer != nil {
		peer.heard.Store(time.Now().UnixNano())
		select {
		case peer.held <- e:
		default:
		}
	}
}

// silent reports whether the operator has missed several blocks' worth of votes. It compares with the other peers and not with the
// clock, or one slow block would make them all seem silent.
func (p *pusher) silent(seat int) bool {
	var newest int64
	for _, peer := range p.peers {
		newest = max(newest, peer.heard.Load())
	}
	return time.Duration(newest-p.peers[peerID(seat)].heard.Load()) > 2*time.Second
}

func (p *pusher) attach(n *node.Node, seat int) error {
	env, err := n.ConfigureRPC()
	if err != nil {
		return err
	}
	events, err := n.EventBus().Subscribe(context.Background(), "push", everything{}, pushQueue)
	if err != nil {
		return err
	}
	for _, peer := range p.peers {
		go p.deliver(peer.held, n.ConsensusReactor())
	}
	go func() {
		for event := range events.Out() {
			p.handle(event.Data(), env.ConsensusState.(*consensus.State), keys[seat].PubKey().Address())
		}
	}()
	return nil
}

type everything struct{}

func (everything) Matches(map[string][]string) (bool, error) { return true, nil }
func (everything) String() string                            { return "everything" }

// handle sees an operator's own messages only after consensus has synced them to its log.
func (p *pusher) handle(event any, state *consensus.State, self types.Address) {
	switch e := event.(type) {
	case types.EventDataNewRound:
		p.moved.L.Lock()
		p.height, p.round = e.Height, e.Round
		p.moved.L.Unlock()
		p.moved.Broadcast()
		p.proposing = bytes.Equal(e.Proposer.Address, self)
	case types.EventDataVote:
		if bytes.Equal(e.Vote.ValidatorAddress, self) {
			p.broadcast(&cmtcons.Vote{Vote: e.Vote.ToProto()})
		}
	case types.EventDataCompleteProposal:
		if !p.proposing {
			return
		}
		rs := state.GetRoundState()
		if rs.Height != e.Height || rs.Round != e.Round || rs.Proposal == nil || !rs.ProposalBlockParts.IsComplete() {
			return
		}
		p.broadcast(&cmtcons.Proposal{Proposal: *rs.Proposal.ToProto()})
		if p.compact {
			p.broadcast(&cmtcons.BlockPart{Height: e.Height, Round: e.Round, Part: cmtproto.Part{Index: shortBlock, Bytes: shorten(rs.ProposalBlock)}})
			return
		}
		for i := range int(rs.ProposalBlockParts.Total()) {
			p.broadcast(&cmtcons.BlockPart{Height: e.Height, Round: e.Round, Part: *must(rs.ProposalBlockParts.GetPart(i).ToProto())})
		}
	}
}

func (p *pusher) broadcast(m p2p.Wrapper) {
	for _, peer := range p.Switch.Peers().Copy() {
		peer.TrySend(p2p.Envelope{ChannelID: pushChannel, Message: m})
	}
}

func (p *pusher) deliver(held <-chan p2p.Envelope, to *consensus.Reactor) {
	for e := range held {
		e.ChannelID = consensus.DataChannel
		switch m := e.Message.(type) {
		case *cmtcons.Proposal:
			p.await(m.Proposal.Height, m.Proposal.Round)
		case *cmtcons.BlockPart:
			if m.Part.Index == padding {
				continue
			}
			if p.await(m.Height, m.Round); m.Part.Index == shortBlock {
				go p.deliverShort(e.Src, m, to) // The proposer's votes need not wait for it.
				continue
			}
		case *cmtcons.Vote:
			if m.Vote == nil {
				continue
			}
			e.ChannelID = consensus.VoteChannel
			p.await(m.Vote.Height, 0)
		default:
			continue
		}
		to.Receive(e)
	}
}

func (p *pusher) deliverShort(from p2p.Peer, m *cmtcons.BlockPart, to *consensus.Reactor) {
	parts, err := p.shelf.restore(m.Part.Bytes)
	if err != nil {
		log.Printf("height %d: %v", m.Height, err)
		return
	}
	for i := range int(parts.Total()) {
		part := &cmtcons.BlockPart{Height: m.Height, Round: m.Round, Part: *must(parts.GetPart(i).ToProto())}
		to.Receive(p2p.Envelope{Src: from, ChannelID: consensus.DataChannel, Message: part})
	}
}

func (p *pusher) await(height int64, round int32) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	for p.height < height || p.height == height && p.round < round {
		p.moved.Wait()
	}
}
