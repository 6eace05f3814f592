package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/ark-registry/ark/internal/lab/wan"
)

// Ports are taken from below the range that the system uses for outgoing connections, so a port is still free when its
// process starts, or comes back after a kill. That range begins at 32768 by default, but near 16000 on some virtual
// machines. Ports come in blocks, and a cluster reserves a block by listening on its first port.
const firstPort, lastPort, portBlock = 13000, 15900, 32

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// addresses returns where the servers listen: operators by seat and shard, then mirrors.
func (c *Cluster) addresses() (addrs []string, err error) {
	seats := int(c.Workload.Size())
	if !c.Packets {
		addrs, c.locks, err = reserve(seats*c.Shards + c.Mirrors)
		return addrs, err
	}
	at := func(host wan.Host, port int) string { return fmt.Sprint(host.Addr(wan.PacketNetwork), ":", port) }
	for i := range seats * c.Shards {
		addrs = append(addrs, at(wan.OperatorHost(i/c.Shards), firstPort+i%c.Shards))
	}
	for mirror := range c.Mirrors {
		addrs = append(addrs, at(wan.MirrorHost(mirror, c.Mirrors, seats), firstPort))
	}
	return addrs, nil
}

// reserve returns n free addresses on loopback, which are the caller's until it closes the locks.
func reserve(n int) (addrs []string, locks []io.Closer, err error) {
	for block := firstPort; block < lastPort && len(addrs) < n; block += portBlock {
		lock, err := net.Listen("tcp", loopback(block))
		if err != nil {
			continue
		}
		locks = append(locks, lock)
		for port := block + 1; port < block+portBlock && len(addrs) < n; port++ {
			if probe, err := net.Listen("tcp", loopback(port)); err == nil {
				probe.Close()
				addrs = append(addrs, loopback(port))
			}
		}
	}
	if len(addrs) < n {
		err = errors.New("too few ports are free on loopback")
	}
	return addrs, locks, err
}
