package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

const proposeDelta = 100 * time.Millisecond

// A voter announces the next round whenever it votes in one.
type voter struct {
	types.PrivValidator
	expect func(height int64, round int32)
}

func (v voter) SignVote(chain string, vote *cmtproto.Vote) error {
	v.expect(vote.Height, vote.Round+1)
	return v.PrivValidator.SignVote(chain, vote)
}

// startOperator runs an unmodified CometBFT node with the application in the same process.
func startOperator(p *plan, seat int) (*node.Node, error) {
	c := p.config(seat)
	config.EnsureRoot(c.RootDir)
	signer := privval.NewFilePV(keys[seat], c.PrivValidatorKeyFile(), c.PrivValidatorStateFile())
	if _, err := os.Stat(c.PrivValidatorStateFile()); err != nil {
		signer.Save()
	}
	a, records := newApp(), new(shelf)
	push := newPusher(p.Compact, records)
	// expect sets the wait for a round's proposal. Only consensus calls it, and reads its timeouts afresh for each round.
	expect := func(height int64, round int32) {
		wait := p.Propose + time.Duration(round)*proposeDelta
		if proposer := int((height - 1 + int64(round)) % seats); p.Push && p.Skip && proposer != seat && push.silent(proposer) {
			wait = 0
		}
		c.Consensus.TimeoutPropose, c.Consensus.TimeoutProposeDelta = wait, 0
	}
	n, err := node.NewNode(c, voter{privval.LoadFilePV(c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()), expect},
		&p2p.NodeKey{PrivKey: keys[seat]}, proxy.NewConnSyncLocalClientCreator(a), p.genesis, p.openDB,
		node.DefaultMetricsProvider(c.Instrumentation), log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()),
		node.CustomReactors(map[string]p2p.Reactor{"PUSH": push}))
	if err != nil {
		return nil, err
	}
	if p.Push {
		if err := push.attach(n, seat); err != nil {
			return nil, err
		}
		n.Switch().RemoveReactor("CONSENSUS", n.ConsensusReactor())
		n.Switch().AddReactor("CONSENSUS", repairer{n.ConsensusReactor(), n.BlockStore(), p.Repair})
	}
	d := newDesk(a, records, n.BlockStore())
	a.applied = func(height int64, b *block) {
		d.publish(height, b)
		expect(height+1, 0)
	}
	if err := n.Start(); err != nil {
		return nil, err
	}
	if err := listen(p.listenAt(p.clientAddress(seat)), d.serve); err != nil {
		return nil, err
	}
	return n, p.connect(n.Switch(), seat)
}

// connect dials the later seats, once every live operator has started. If the first nine began without the rest, those would have
// to catch up, and the run might measure that.
func (p *plan) connect(links p2p.Switcher, seat int) error {
	errs := make([]error, seats)
	spread(seats, 1, func(to, _ int) {
		if !p.isSilent(to) {
			errs[to] = awaitListener(p.clientAddress(to), 5*time.Minute)
		}
	})
	var peers []string
	for _, to := range p.live() {
		if to > seat {
			peers = append(peers, fmt.Sprint(peerID(to), "@", p.peerRoute(seat, to)))
		}
	}
	if err := errors.Join(append(errs, links.AddPersistentPeers(peers))...); err != nil {
		return err
	}
	for _, peer := range peers {
		go links.DialPeerWithAddress(must(p2p.NewNetAddressString(peer))) // After a failure it tries again by itself.
	}
	return nil
}

// openDB can tune LevelDB for blocks of megabytes, which fill its default 4 MB buffer every other block.
func (p *plan) openDB(c *config.DBContext) (dbm.DB, error) {
	if !p.BigBuffers {
		return config.DefaultDBProvider(c)
	}
	return dbm.NewGoLevelDBWithOpts(c.ID, c.Config.DBDir(), &opt.Options{
		WriteBuffer: 64 << 20, Compression: opt.NoCompression, CompactionTableSize: 64 << 20,
		CompactionL0Trigger: 16, WriteL0SlowdownTrigger: 32, WriteL0PauseTrigger: 48})
}

func (p *plan) genesis() (*types.GenesisDoc, error) {
	doc := &types.GenesisDoc{ChainID: chainID, GenesisTime: time.Unix(1e9, 0), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = 2 * maxBlockBytes
	for _, key := range keys {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key.PubKey(), Power: 1})
	}
	return doc, doc.ValidateAndComplete()
}

func (p *plan) config(seat int) *config.Config {
	c := config.DefaultConfig().SetRoot(filepath.Join(p.Dir, fmt.Sprint(seat)))
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true
	c.Mempool.Type = config.MempoolTypeNop // clients feed every proposer directly

	c.P2P.ListenAddress = "tcp://" + p.listenAt(p.peerAddress(seat))
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 1<<30, 1<<30, 64<<10
	c.P2P.FlushThrottleTimeout = p.Flush

	c.Consensus.TimeoutPropose, c.Consensus.TimeoutProposeDelta = p.Propose, proposeDelta
	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrevoteDelta = p.Prevote, 100*time.Millisecond
	c.Consensus.TimeoutPrecommit, c.Consensus.TimeoutPrecommitDelta = p.Precommit, 10*time.Millisecond
	c.Consensus.TimeoutCommit, c.Consensus.PeerGossipSleepDuration = p.Commit, p.Gossip
	return c
}
