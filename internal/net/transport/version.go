package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These list the versions of the protocol that this release speaks, the preferred first. A release that brings a new
// version lists the one before it too, so that operators can upgrade in turn. Remote.Version says which a connection got.
var (
	spokenByClients = []int{wire.Version}
	spokenByPeers   = []int{wire.PeerVersion}
	spoken          = slices.Concat(spokenByPeers, spokenByClients) // by servers
)

// offered returns the versions that d offers.
func (d Dialer) offered() []int {
	switch {
	case d.versions != nil:
		return d.versions
	case d.Key != nil:
		return spokenByPeers
	}
	return spokenByClients
}

// noVersion lets a client learn why it has no version in common with a server, which TLS alone cannot say. Both ends
// offer it last, in every release. So it is chosen only if the registry and the shard are right and the versions are
// not. The server then lists its versions, a byte each, and hangs up.
const noVersion = 0

// maxVersions bounds the list of versions that a server sends after noVersion.
const maxVersions = 16

// versionWarnings keeps servers that are dialled twice a second from filling the log.
var versionWarnings = rate.Sometimes{Interval: 10 * time.Second}

// protocol names a version and a shard of a registry in ALPN, so that a misdirected connection fails in the handshake.
func protocol(registry record.Digest, version, shard int) string {
	return fmt.Sprintf("ark/%d/%x/%d", version, registry[:8], shard)
}

// hasKey is the ALPN name by which a caller announces that it will show a key, as peers and relays do. The operator
// then handles the connection itself, instead of passing it to its porter. It proves nothing, and is never chosen as
// the protocol.
const hasKey = "ark/key"

// HelloBytes is how much of a caller's first bytes AnnouncesKey needs.
const HelloBytes = 512

// AnnouncesKey reports whether a caller's first bytes announce that it will show a key.
func AnnouncesKey(hello []byte) bool { return bytes.Contains(hello, []byte(hasKey)) }

// parseProtocol reads a name that protocol made. TLS agrees only on one that this end has offered.
func parseProtocol(name string) (version, shard int) {
	var registry []byte
	fmt.Sscanf(name, "ark/%d/%x/%d", &version, &registry, &shard)
	return version, shard
}

// protocols returns what to offer in ALPN, in order of preference.
func protocols(registry record.Digest, versions []int, shards ...int) (names []string) {
	for _, version := range slices.Concat(versions, []int{noVersion}) {
		for _, shard := range shards {
			names = append(names, protocol(registry, version, shard))
		}
	}
	return names
}

func (c *conn) tellVersions(versions []int) error {
	var list []byte
	for _, version := range versions {
		list = append(list, byte(version))
	}
	return c.write(list)
}

// hearVersions returns the versions that the server lists, in words for an error message.
func (c *conn) hearVersions(ctx context.Context) string {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	c.raw.SetReadDeadline(time.Now().Add(HandshakeTimeout))
	list, _ := io.ReadAll(io.LimitReader(c.in, maxVersions)) // The list ends where the connection does.
	return fmt.Sprint(list)
}
