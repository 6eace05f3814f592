package wan

import (
	"fmt"
	"net/netip"
)

// A Kind says whose a host is. Hosts of different kinds never share an address, nor a /24.
type Kind int

const (
	Server Kind = iota // an operator or a standalone mirror
	Mob                // an anonymous address that the liars command
	Client             // an owner or a reader
)

// MaxCities is how many cities the plan of addresses has room for.
const MaxCities = 16

// A Host is one machine in a city. Servers stand in the city itself, and all others are the matrix's client_rtt_ms from it.
type Host struct {
	Kind   Kind
	City   int
	Number int // from 0, among the city's hosts of this kind
}

// OperatorHost is the machine that all of an operator's shards run on.
func OperatorHost(seat int) Host { return Host{Kind: Server, City: seat} }

// MirrorHost is the machine of one of so many standalone mirrors, which are spread evenly over the cities.
func MirrorHost(mirror, mirrors, cities int) Host {
	return Host{Kind: Server, City: mirror * cities / mirrors, Number: 1 + mirror}
}

// Each city has a /12, which is 4,096 blocks of /24. This table gives each kind its blocks. Block 0 stays unused, because in
// city 0 it holds 127.0.0.1.
var blocksOf = [...]struct{ first, count int }{
	Server: {1, 255},
	Mob:    {256, 1024},
	Client: {1280, 2816},
}

const hostsInBlock = 254

// Hosts have their addresses in 127.0.0.0/8, or in 10.0.0.0/8 on a network of packets.
const (
	loopback      = 127
	PacketNetwork = 10
)

// Addr returns the host's address within a /8. Consecutive numbers fall in different blocks, so a server that limits whole
// networks still sees separate sources. Numbers wrap around after 260,096 for the mob and 715,264 for clients.
func (h Host) Addr(network byte) netip.Addr {
	blocks := blocksOf[h.Kind]
	block := h.City<<12 + blocks.first + h.Number%blocks.count
	last := 1 + h.Number/blocks.count%hostsInBlock
	return netip.AddrFrom4([4]byte{network, byte(block >> 8), byte(block), byte(last)})
}

// HostAt is the inverse of Addr. It reports false for an address that no host has.
func HostAt(addr [4]byte) (Host, bool) {
	block := int(addr[1]&15)<<8 | int(addr[2])
	for kind, blocks := range blocksOf {
		if index := block - blocks.first; index >= 0 && index < blocks.count && addr[3] >= 1 && addr[3] <= hostsInBlock {
			return Host{Kind(kind), int(addr[1] >> 4), int(addr[3]-1)*blocks.count + index}, true
		}
	}
	return Host{}, false
}

func (h Host) String() string {
	return fmt.Sprintf("%s %d in city %d", [...]string{"server", "mob address", "client"}[h.Kind], h.Number, h.City)
}
