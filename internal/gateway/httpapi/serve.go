package httpapi

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
)

// requestCost is how many of a source's Requests an HTTP request counts as: each is a lookup with an ask of its own.
const requestCost = 10

// Serve runs handler until ctx ends, and then lets the requests in hand finish. A slow or greedy caller is held to
// timeouts and to its own share of limits.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, limits admit.Limits) error {
	gated, closeAll := context.WithCancel(context.Background())
	defer closeAll()
	queue := admit.NewGate(limits).Listen(gated, listener)

	server := &http.Server{
		Handler:           metered(handler),
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 30 * time.Second,
		MaxHeaderBytes: 16 << 10,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, sourceKey{}, c.(*admit.Conn).Source)
		},
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(queue) }()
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

type sourceKey struct{}

func metered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.Context().Value(sourceKey{}).(*admit.Source).Requests.Take(requestCost) {
			fail(w, r, problem{http.StatusTooManyRequests, "too many requests from your address"})
			return
		}
		next.ServeHTTP(w, r)
	})
}
