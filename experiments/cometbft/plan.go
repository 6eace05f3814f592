package main

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/record"
)

const (
	seats   = 13
	chainID = "ark"
)

var registry = record.Sum([]byte(chainID))

// keys are the operators' keys. CometBFT takes proposers in the order of their addresses, so sorting makes that the order
// of the seats, which in wan.json is a tour of the globe.
var keys = func() (keys []ed25519.PrivKey) {
	for i := range seats {
		keys = append(keys, ed25519.GenPrivKeyFromSecret([]byte{byte(i)}))
	}
	slices.SortFunc(keys, func(a, b ed25519.PrivKey) int { return bytes.Compare(a.PubKey().Address(), b.PubKey().Address()) })
	return keys
}()

func peerID(seat int) p2p.ID { return p2p.PubKeyToID(keys[seat].PubKey()) }

func validators() *types.ValidatorSet {
	var all []*types.Validator
	for _, key := range keys {
		all = append(all, types.NewValidator(key.PubKey(), 1))
	}
	return types.NewValidatorSet(all)
}

// A plan is what every process of a run needs to know.
type plan struct {
	Dir      string
	BasePort int
	Genesis  time.Time
	Silent   []int
	WAN      struct {
		ClientRTT float64               `json:"client_rtt_ms"`
		RTT       [seats][seats]float64 `json:"rtt_ms"`
	}
	tuning
}

type tuning struct {
	Push, Skip, BigBuffers                             bool
	Propose, Prevote, Precommit, Commit, Gossip, Flush time.Duration
}

func (p *plan) live() (live []int) {
	for seat := range seats {
		if !slices.Contains(p.Silent, seat) {
			live = append(live, seat)
		}
	}
	return live
}

func (p *plan) address(offset int) string         { return fmt.Sprint("127.0.0.1:", p.BasePort+offset) }
func (p *plan) peerAddress(seat int) string       { return p.address(seat) }
func (p *plan) clientAddress(seat int) string     { return p.address(20 + seat) }
func (p *plan) peerRelay(from, to int) string     { return p.address(100 + from*seats + to) }
func (p *plan) clientRelay(city, seat int) string { return p.address(300 + city*seats + seat) }
