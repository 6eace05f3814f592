package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// startOperator runs an unmodified CometBFT node with the application in the same process.
func startOperator(p *plan, seat int) error {
	c := p.config(seat)
	config.EnsureRoot(c.RootDir)
	signer := privval.NewFilePV(keys[seat], c.PrivValidatorKeyFile(), c.PrivValidatorStateFile())
	if _, err := os.Stat(c.PrivValidatorStateFile()); err != nil {
		signer.Save()
	}
	a, push := newApp(), newPusher()
	n, err := node.NewNode(c, privval.LoadFilePV(c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: keys[seat]}, proxy.NewConnSyncLocalClientCreator(a), p.genesis, openDB,
		node.DefaultMetricsProvider(c.Instrumentation), log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()),
		node.CustomReactors(map[string]p2p.Reactor{"PUSH": push}))
	if err != nil {
		return err
	}
	if p.Push {
		if err := push.attach(n, seat); err != nil {
			return err
		}
	}
	d, err := startDesk(p.clientAddress(seat), a, n.BlockStore())
	if err != nil {
		return err
	}
	a.applied = func(height int64, b *block) {
		d.publish(height, b)
		// Consensus is the caller, and reads its timeouts afresh for each round. Round 1 then gets the delta.
		c.Consensus.TimeoutPropose = p.Propose
		if next := int(height % seats); p.Push && p.Skip && next != seat && push.silent(next) {
			c.Consensus.TimeoutPropose = 0
		}
	}
	return n.Start()
}

// openDB tunes LevelDB for blocks of megabytes: its default 4 MB buffer would be flushed and compacted every other block.
func openDB(c *config.DBContext) (dbm.DB, error) {
	return dbm.NewGoLevelDBWithOpts(c.ID, c.Config.DBDir(), &opt.Options{
		WriteBuffer: 64 << 20, Compression: opt.NoCompression, CompactionTableSize: 64 << 20,
		CompactionL0Trigger: 16, WriteL0SlowdownTrigger: 32, WriteL0PauseTrigger: 48})
}

func (p *plan) genesis() (*types.GenesisDoc, error) {
	doc := &types.GenesisDoc{ChainID: chainID, GenesisTime: p.Genesis, ConsensusParams: types.DefaultConsensusParams()}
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

	var peers []string
	for _, to := range p.live() {
		if to > seat {
			peers = append(peers, fmt.Sprint(peerID(to), "@", p.peerRelay(seat, to)))
		}
	}
	c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+p.peerAddress(seat), strings.Join(peers, ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 1<<30, 1<<30, 64<<10
	c.P2P.FlushThrottleTimeout = p.Flush

	c.Consensus.TimeoutPropose, c.Consensus.TimeoutProposeDelta = p.Propose, p.Propose
	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrevoteDelta = p.Prevote, 100*time.Millisecond
	c.Consensus.TimeoutPrecommit, c.Consensus.TimeoutPrecommitDelta = p.Precommit, 100*time.Millisecond
	c.Consensus.TimeoutCommit, c.Consensus.PeerGossipSleepDuration = p.Commit, p.Gossip
	return c
}
