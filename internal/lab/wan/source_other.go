//go:build !linux

package wan

import (
	"net"
	"net/netip"
)

// dialerAt ignores source, because only Linux answers at every address of 127.0.0.0/8. All hosts look like one here.
func dialerAt(netip.Addr) *net.Dialer { return new(net.Dialer) }
