package main

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

const (
	pushChannel = 0x70
	pushQueue   = 4096
)

// A pusher sends this operator's proposals and votes straight to every peer, and holds those it receives until consensus
// reaches their height and round. CometBFT's own gossip polls, waits to hear that a peer has reached a round before
// sending it anything, and relays each block over every link; it stays on, slowly, to repair what a pusher drops.
// Consensus checks pushed messages like any others.
type pusher struct {
	p2p.BaseReactor
	peers     map[p2p.ID]*pushPeer
	proposing bool // in the current round; only handle touches it

	moved  *sync.Cond
	height int64
	round  int32
}

type pushPeer struct {
	held  chan p2p.Envelope
	heard atomic.Int64 // Unix nanoseconds
}

func newPusher() *pusher {
	p := &pusher{peers: map[p2p.ID]*pushPeer{}, moved: sync.NewCond(new(sync.Mutex))}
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

func (p *pusher) Receive(e p2p.Envelope) {
	if peer := p.peers[e.Src.ID()]; peer != nil {
		peer.heard.Store(time.Now().UnixNano())
		select {
		case peer.held <- e:
		default:
		}
	}
}

// silent reports whether the operator has missed several blocks' worth of votes.
func (p *pusher) silent(seat int) bool {
	return time.Since(time.Unix(0, p.peers[peerID(seat)].heard.Load())) > 2*time.Second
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
			p.await(m.Height, m.Round)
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

func (p *pusher) await(height int64, round int32) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	for p.height < height || p.height == height && p.round < round {
		p.moved.Wait()
	}
}
