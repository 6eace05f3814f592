package wan

import (
	"net"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/ark-registry/ark/roster"
)

func TestEveryHostHasAnAddressOfItsOwn(t *testing.T) {
	for kind, blocks := range blocksOf {
		for _, city := range []int{0, 7, MaxCities - 1} {
			for number := range blocks.count * hostsInBlock {
				host := Host{Kind(kind), city, number}
				if got, ok := HostAt(host.Addr(loopback).As4()); !ok || got != host {
					t.Fatalf("%v is at %v, which leads to %v", host, host.Addr(loopback), got)
				}
			}
		}
	}
	if host, ok := HostAt([4]byte{127, 0, 0, 1}); ok {
		t.Errorf("127.0.0.1 belongs to %v", host)
	}
}

func TestAServerSeesTheHostsAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers at every loopback address")
	}
	_, _, server := dial(t)
	want := Host{Kind: Client}.Addr(loopback)
	if got, _ := netip.AddrFromSlice(server.RemoteAddr().(*net.TCPAddr).IP); got.Unmap() != want {
		t.Errorf("the connection came from %v, not %v", got, want)
	}
}

func TestAMachineThatKnowsItsCityPrefersIt(t *testing.T) {
	genesis := &roster.Genesis{Roster: &roster.Roster{Operators: make([]roster.Operator, 3)}}
	if cities := New(nil, genesis).Cities(); !slices.Equal(cities, []int{0, 1, 2}) {
		t.Errorf("a lone process plays the cities %v", cities)
	}
	n := Links{Cities: []int{2}}.Network(genesis)
	if !slices.Equal(n.Cities(), []int{2}) || n.RoundTrip(2, 2) >= n.RoundTrip(2, 0) {
		t.Errorf("a machine in city 2 plays %v, and takes city 0 to be %v away", n.Cities(), n.RoundTrip(2, 0))
	}
}
