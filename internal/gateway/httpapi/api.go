// Package httpapi is a mirror's HTTP side: the JSON API that openapi.yaml describes, RDAP, and the web page. Each answer
// of the API carries the proof that the client package verified for it, so a caller need not trust this server.
package httpapi

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/rdap"
	"github.com/ark-registry/ark/internal/gateway/web"
)

//go:embed openapi.yaml
var description []byte

const (
	// patience is how long a request waits for the registry.
	patience = 5 * time.Second
	// Requests of each kind that may be in hand at once. A history can be long.
	maxRequests, maxHistories = 1024, 8
)

type api struct {
	client           *client.Client
	status, evidence shared
}

// New returns the handler for /v1/, /rdap/ and the page. Serve runs it with the timeouts that it relies on.
func New(c *client.Client) http.Handler {
	a := &api{client: c}
	endpoints := http.NewServeMux()
	endpoints.Handle("/v1/names/{name}", only(http.MethodGet, endpoint(a.lookup)))
	endpoints.Handle("/v1/names/{name}/history", only(http.MethodGet, atMost(maxHistories, endpoint(a.history))))
	endpoints.Handle("/v1/records", only(http.MethodPost, endpoint(a.submit)))
	endpoints.Handle("/v1/status", only(http.MethodGet, a.status.endpoint(a.gatherStatus)))
	endpoints.Handle("/v1/evidence", only(http.MethodGet, a.evidence.endpoint(a.gatherEvidence)))
	endpoints.Handle("/v1/genesis", only(http.MethodGet, endpoint(func(*http.Request) (any, error) { return c.Verifier().Genesis(), nil })))
	endpoints.Handle("/v1/openapi.yaml", only(http.MethodGet, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		w.Write(description)
	})))
	endpoints.Handle("/v1/", endpoint(func(*http.Request) (any, error) {
		return nil, problem{http.StatusNotFound, "see /v1/openapi.yaml"}
	}))
	endpoints.Handle("/rdap/", rdap.New(c))

	mux, public := http.NewServeMux(), open(atMost(maxRequests, endpoints))
	mux.Handle("/v1/", public)
	mux.Handle("/rdap/", public)
	mux.Handle("/", web.Handler())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !utf8.ValidString(r.URL.Path) { // a file server would call that its own fault
			fail(w, r, badRequest("the path is not UTF-8"))
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// open lets any origin call, which is safe where there are no cookies, and bounds the wait.
func open(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// only is a ServeMux pattern's method, with the error in our own format.
func only(method string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != method && (r.Method != http.MethodHead || method != http.MethodGet) {
			w.Header().Set("Allow", method)
			fail(w, r, problem{http.StatusMethodNotAllowed, "use " + method})
			return
		}
		next.ServeHTTP(w, r)
	})
}

func atMost(n int, next http.Handler) http.Handler {
	inHand := make(chan struct{}, n)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case inHand <- struct{}{}:
			defer func() { <-inHand }()
			next.ServeHTTP(w, r)
		default:
			fail(w, r, problem{http.StatusServiceUnavailable, "the mirror is busy"})
		}
	})
}

// An endpoint returns what to send as JSON.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := e(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if o, ok := body.(outcomeView); ok && !o.Saved {
		w.WriteHeader(http.StatusConflict)
	}
	json.NewEncoder(w).Encode(body)
}

// A problem is an error with its HTTP status.
type problem struct {
	status int
	detail string
}

func (p problem) Error() string { return p.detail }

func badRequest(format string, args ...any) error {
	return problem{http.StatusBadRequest, fmt.Sprintf(format, args...)}
}

// fail reports err. Any that is not a problem means that the registry could not be reached, or proved nothing.
func fail(w http.ResponseWriter, r *http.Request, err error) {
	p := problem{http.StatusServiceUnavailable, err.Error()}
	errors.As(err, &p)
	if p.status == http.StatusServiceUnavailable || p.status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", strconv.Itoa(1+int(client.RetryAfter(err)/time.Second)))
	}
	if strings.HasPrefix(r.URL.Path, "/rdap/") {
		rdap.Error(w, p.status, p.detail)
		return
	}
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(p.status)
	json.NewEncoder(w).Encode(map[string]any{"status": p.status, "title": http.StatusText(p.status), "detail": p.detail})
}
