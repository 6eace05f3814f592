// Package browse is a proxy on the reader's machine that lets an ordinary browser open https://NAME.ark. docs/visiting.md tells how.
//
// For each connection it looks the name up afresh, connects to the site, and checks the server's key against the name's pins. Only then
// does it pass anything on. No public authority is asked or believed. The browser gets a certificate from an Authority of its own.
//
// The proxy offers the site the browser's protocols, and the browser the site's choice. After that it only copies bytes, so HTTP/2 and
// WebSockets pass through without being parsed.
package browse

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"github.com/ark-registry/ark/internal/gateway/dane"
)

const (
	// maxConnections is several times what two browsers open. Further ones wait.
	maxConnections = 1024
	// patience is how long a browser may take to send a request, or to finish its handshake.
	patience = 30 * time.Second
)

// A Proxy is its settings. All but Allowed must be set.
type Proxy struct {
	Finder    *dane.Finder
	Authority *Authority
	// Allowed are the networks at which a site may be, besides the public Internet. The proxy refuses all others. A
	// browser keeps a stranger's page from reading the servers on its own machine and network, but it cannot see where
	// a proxy connects.
	Allowed []netip.Prefix
	// Timeout is how long it may take to find a site and connect to it.
	Timeout time.Duration
	Log     *slog.Logger
}

// CheckAddress returns an error unless the proxy may listen at addr. It asks for no password, and its users believe what it says, so it
// serves only this machine.
func CheckAddress(addr string) error {
	if parsed, err := netip.ParseAddrPort(addr); err != nil || !parsed.Addr().IsLoopback() || parsed.Addr().Zone() != "" {
		return fmt.Errorf("the proxy serves only this machine, so its address must be like 127.0.0.1:8380, which %q is not", addr)
	}
	return nil
}

// Serve runs the proxy until ctx ends, which also ends its connections.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	if err := CheckAddress(listener.Addr().String()); err != nil {
		return err
	}
	server := &http.Server{
		Handler: http.HandlerFunc(p.handle), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadTimeout: patience, WriteTimeout: patience, ErrorLog: slog.NewLogLogger(p.Log.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

var isArkHost = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)+ark$`).MatchString

// handle serves one request from a browser. It takes the host from the request's target, and never from its Host
// header, which a hostile page could set in a request to this port.
func (p *Proxy) handle(w http.ResponseWriter, r *http.Request) {
	const maxHost = 253
	host := strings.TrimSuffix(strings.ToLower(r.URL.Hostname()), ".")
	port, badPort := strconv.ParseUint(r.URL.Port(), 10, 16)
	switch {
	case !isArkHost(host) || len(host) > maxHost:
		http.Error(w, "This is the proxy of ark browse. It leads only to sites under .ark.", http.StatusForbidden)
	case r.Method != http.MethodConnect: // Nothing proves a page that comes without TLS, so none is fetched.
		secure := *r.URL
		secure.Scheme, secure.Host = "https", strings.TrimSuffix(secure.Host, ":80")
		http.Redirect(w, r, secure.String(), http.StatusTemporaryRedirect)
	case badPort != nil || port == 0:
		http.Error(w, "CONNECT needs a port from 1 to 65535.", http.StatusBadRequest)
	default:
		conn, early, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(r.Context(), func() { conn.Close() })()
		conn.SetDeadline(time.Now().Add(p.Timeout + patience))
		if _, err := io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n"); err == nil {
			in := io.MultiReader(io.LimitReader(early, int64(early.Reader.Buffered())), conn)
			p.tunnel(r.Context(), newBatching(conn, in, 0), host, uint16(port))
		}
	}
}

// tunnel connects to the site in the middle of the browser's handshake, which is when the browser's protocols are known.
func (p *Proxy) tunnel(ctx context.Context, conn *batching, host string, port uint16) {
	var site *end
	var refusal error
	browser := &end{under: conn, Conn: tls.Server(conn, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			certificate, err := p.Authority.certify(host)
			if err != nil {
				return nil, err
			}
			config := &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
			if site, refusal = p.connect(ctx, host, port, hello.SupportedProtos); refusal == nil {
				if chosen := site.ConnectionState().NegotiatedProtocol; chosen != "" {
					config.NextProtos = []string{chosen}
				}
			}
			return config, nil
		},
	})}
	err := browser.Handshake()
	if site != nil {
		defer site.under.Close()
		defer context.AfterFunc(ctx, func() { site.under.Close() })()
	}
	switch {
	case refusal != nil:
		p.Log.Warn("refused", "host", host, "port", port, "why", refusal)
		refuse(browser.Conn, host, refusal)
	case err != nil:
		p.Log.Debug("a browser broke off its handshake", "err", err)
	default:
		conn.SetDeadline(time.Time{})
		relay(browser, site)
	}
}
