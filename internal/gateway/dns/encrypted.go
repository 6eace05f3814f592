package dns

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/resolve"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/headerlines"
)

const (
	dohPath = "/dns-query"
	dohType = "application/dns-message"
)

// serveTLS serves DNS over TLS (RFC 7858).
func (s *server) serveTLS(ctx context.Context, listener net.Listener) {
	config := &tls.Config{GetCertificate: s.Certificate.Current, NextProtos: []string{"dot"}}
	s.newGate(encryptedLimits).Serve(ctx, listener, func(conn *admit.Conn) {
		conn.SetDeadline(time.Now().Add(tcpPatience)) // for the handshake's writes
		encrypted := tls.Server(conn, config)
		defer encrypted.Close()
		s.serveConn(ctx, encrypted, overTLS)
	})
}

// serveHTTPS serves DNS over HTTPS (RFC 8484).
func (s *server) serveHTTPS(ctx context.Context, listener net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+dohPath, s.serveRequest)
	mux.HandleFunc("POST "+dohPath, s.serveRequest)
	server := &http.Server{
		Handler: mux, TLSConfig: &tls.Config{GetCertificate: s.Certificate.Current, NextProtos: []string{"h2", "http/1.1"}},
		ReadTimeout: tcpPatience, WriteTimeout: tcpPatience + s.Timeout + resolveTimeout, IdleTimeout: 3 * tcpPatience,
		MaxHeaderBytes: 4 * maxQuery, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: leastPipelined},
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), ConnContext: withBacklog,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	headerlines.Serve(server, s.newGate(encryptedLimits).Listen(ctx, listener))
}

type backlogKey struct{}

func withBacklog(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, backlogKey{}, new(backlog))
}

func (s *server) serveRequest(w http.ResponseWriter, r *http.Request) {
	packet, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("dns"))
	if r.Method == http.MethodPost {
		if r.Header.Get("Content-Type") != dohType {
			http.Error(w, "send "+dohType, http.StatusUnsupportedMediaType)
			return
		}
		packet, err = io.ReadAll(io.LimitReader(r.Body, maxQuery+1))
	}
	if err != nil || !isQuery(packet) {
		http.Error(w, "not a DNS query", http.StatusBadRequest)
		return
	}
	from, unread := s.originOf(r), r.Context().Value(backlogKey{}).(*backlog)
	reply, err := s.exchange(r.Context(), packet, from)
	if err != nil {
		return // the client has gone
	}
	if !s.keep(unread, from, len(reply)) {
		http.Error(w, "too many replies are unread", http.StatusTooManyRequests)
		return
	}
	defer s.release(unread, len(reply))
	w.Header().Set("Content-Type", dohType)
	w.Header().Set("Content-Length", strconv.Itoa(len(reply))) // dig reads no reply without it.
	w.Header().Set("Cache-Control", fmt.Sprintf("max-age=%d", shortestTTL(reply)))
	w.Write(reply)
}

// shortestTTL returns how long a cache may keep a reply: no time at all, if it has no records.
func shortestTTL(reply []byte) uint32 {
	m, _ := resolve.UnpackVerbatim(reply)
	var ttls []uint32
	for _, rr := range slices.Concat(m.Answer, m.Ns) {
		ttls = append(ttls, rr.Header().Ttl)
		if soa, ok := rr.(*dns.SOA); ok {
			ttls = append(ttls, soa.Minttl)
		}
	}
	if len(ttls) == 0 {
		return 0
	}
	return slices.Min(ttls)
}
