package main

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/internal/lab/wan"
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
	Hosts    []string // of the operators, unless all are on this machine
	Silent   []int
	Packets  bool
	Loss     float64
	WAN      *wan.Matrix
	tuning
}

type tuning struct {
	Push, Skip, Compact, BigBuffers                            bool
	Propose, Prevote, Precommit, Commit, Gossip, Flush, Repair time.Duration
}

func (p *plan) isSilent(seat int) bool { return slices.Contains(p.Silent, seat) }

func (p *plan) live() (live []int) {
	for seat := range seats {
		if !p.isSilent(seat) {
			live = append(live, seat)
		}
	}
	return live
}

func (p *plan) host(seat int) string {
	switch {
	case p.Hosts != nil:
		return p.Hosts[seat]
	case p.Packets:
		return wan.OperatorHost(seat).Addr(wan.PacketNetwork).String()
	}
	return loopback
}

const (
	loopback = "127.0.0.1"
	ports    = 500 // that a run on one machine takes
)

func (p *plan) address(host string, offset int) string {
	return net.JoinHostPort(host, fmt.Sprint(p.BasePort+offset))
}

func (p *plan) peerAddress(seat int) string   { return p.address(p.host(seat), seat) }
func (p *plan) clientAddress(seat int) string { return p.address(p.host(seat), 20+seat) }

// listenAt returns where an operator listens for what is sent to one of its addresses. A machine's own name may not lead to the
// interface by which others reach it.
func (p *plan) listenAt(address string) string {
	if _, port, _ := net.SplitHostPort(address); p.Hosts != nil {
		return "0.0.0.0:" + port
	}
	return address
}

// peerRoute returns what one operator dials to reach another. On one machine, that is a port of the relay.
func (p *plan) peerRoute(from, to int) string {
	if p.Hosts != nil {
		return p.peerAddress(to)
	}
	return p.address(loopback, 100+from*seats+to)
}

// clientRoute is the same for a city's client.
func (p *plan) clientRoute(city, seat int) string {
	if p.Hosts != nil {
		return p.clientAddress(seat)
	}
	return p.address(loopback, 300+city*seats+seat)
}
