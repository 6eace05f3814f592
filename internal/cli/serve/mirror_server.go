package serve

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/server/mirror"
)

// A mirrorServer is a mirror's process: the mirror itself, and the web page, HTTP API and probes in front of it.
type mirrorServer struct {
	mirror.Config                  // without FS, Listener and what a service provides
	data, listen  string           // the directory, and the address for clients
	http, admin   string           // addresses, which may be empty
	https         *dns.Certificate // nil for plain HTTP
	witnesses     []string         // URLs

	health atomic.Pointer[mirror.Health] // nil while the mirror starts
}

// runMirror serves until ctx ends or a part of the server fails.
func (a *App) runMirror(ctx context.Context, v *cert.Verifier, m *mirrorServer) (err error) {
	dirs, err := openShardDirs(m.data, v.Shards())
	if err != nil {
		return err
	}
	defer dirs.close()
	m.FS = dirs.of
	m.IndexDir = func(shard int) string { return filepath.Join(ShardDir(m.data, shard), "index-of-keys") }
	m.Listener, err = net.Listen("tcp", m.listen)
	if err != nil {
		return err
	}
	defer m.Listener.Close()

	if m.http != "" {
		m.Limits = m.Limits.Among(2)
	}
	// The HTTP API is an ordinary client of this mirror, and asks for all of its users from one local address. The API
	// itself does not trust callers from that address, since they may be a proxy with the whole Internet behind it.
	self, callers := ownAddr(m.Listener), m.Limits
	a.Mirrors = append([]string{self.String()}, a.Mirrors...)
	m.Limits.Trusted = append(m.Limits.Trusted, netip.PrefixFrom(self.Addr(), self.Addr().BitLen()))

	headroom.Tune()
	headroom.PreferHugePages()
	return a.Connected(ctx, func(ctx context.Context, c *client.Client) error {
		return a.serve(ctx, config.Log{}, func(s *service) error {
			s.log.Info("starting", "registry", v.ID(), "addr", m.Listener.Addr().String(), "data", m.data)
			s.warnOfSystem()
			opened := a.Opening()
			if err := s.ctx.Err(); err != nil {
				return err
			}
			m.Log, m.Metrics, m.Watch = s.log, s.metrics, func(h mirror.Health) { opened(); m.health.Store(&h) }
			s.tasks.Go(func() error { return mirror.Run(s.ctx, m.Config) })
			site := http.NewServeMux()
			site.Handle("/", httpapi.New(c, m.Seat))
			if err := m.publishLog(s, c, site); err != nil {
				return err
			}
			if err := s.serveHTTP("web page, API and RDAP", m.http, site, callers, s.tend(m.https)); err != nil {
				return err
			}
			return s.serveProbes(m.admin, map[string]func() error{"/readyz": m.probe(mirror.Health.Serving), "/freshz": m.probe(mirror.Health.Proving)})
		})
	})
}

func (m *mirrorServer) probe(check func(mirror.Health) error) func() error {
	return func() error {
		if h := m.health.Load(); h != nil {
			return check(*h)
		}
		return errOpening
	}
}

// ownAddr is where this process can reach its own listener.
func ownAddr(listener net.Listener) netip.AddrPort {
	addr := listener.Addr().(*net.TCPAddr).AddrPort()
	if addr.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), addr.Port())
	}
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
