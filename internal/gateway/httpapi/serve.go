package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/headerlines"
)

// Serve runs handler until ctx ends, and then lets the requests in hand finish. A slow or greedy caller is held to
// timeouts and to its own share of limits.
//
// It speaks HTTPS unless config is nil. Leaving TLS to a proxy in front would make all callers one source.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, limits admit.Limits, config *tls.Config) error {
	gated, closeAll := context.WithCancel(context.Background())
	defer closeAll()
	gate := admit.NewGate(limits)
	gate.Lobby = true
	queue := gate.Listen(gated, listener)

	server := &http.Server{
		Handler: metered(newBuffers(limits.BufferBytes).bound(handler)), TLSConfig: config,
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: 10 * time.Second, WriteTimeout: writeTimeout, IdleTimeout: 30 * time.Second,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
	}
	failed := make(chan error, 1)
	go func() { failed <- headerlines.Serve(server, queue) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	server.Shutdown(grace) // the gate cuts off whoever is left
	return nil
}

const writeTimeout = 30 * time.Second

type connKey struct{}

// sourceOf returns the source to which a request is charged. A request that came through no gate has no limits.
func sourceOf(ctx context.Context) *admit.Source {
	if conn, ok := ctx.Value(connKey{}).(*admit.Conn); ok {
		return conn.Source
	}
	return admit.Unlimited()
}

var (
	errTooMany = problem{http.StatusTooManyRequests, "too many requests from your address"}
	errFull    = errors.New("the mirror is full")
)

// toSend is how long a reply is given to leave, before its connection may be closed to make room.
const toSend = time.Second

// metered refuses a request whose connection has no place at the gate, or whose source is over its budget.
func metered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(*admit.Conn)
		begun := conn.RetryAfter == 0 && conn.Begin(patienceFor(r)+toSend)
		paid := begun && conn.Source.Requests.Take(requestCost)
		switch {
		case !begun:
			w.Header().Set("Connection", "close")
			allowAnyOrigin(w)
			fail(w, r, &client.RefusedError{Reason: errFull, RetryAfter: conn.RetryAfter})
		case !paid:
			allowAnyOrigin(w)
			fail(w, r, errTooMany)
		default:
			next.ServeHTTP(&billedWriter{ResponseWriter: w, source: conn.Source}, r)
		}
	})
}
