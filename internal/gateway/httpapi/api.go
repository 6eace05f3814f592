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
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/roster"
)

//go:embed openapi.yaml
var description []byte

// patience is how long a read waits for the registry, and writePatience how long a write does. A connection has one
// request open at a time, so the gate's limit on connections also bounds the requests that wait.
const patience, writePatience = 5 * time.Second, front.WriteLife

type api struct {
	client                    *client.Client
	seat                      *relay.Seat // nil unless the mirror is certified
	reader                    *zone.Reader
	histories, forwards       *queue
	batches, feeds            *queue
	batched                   admit.Budget          // of names
	lines                     [roster.MaxSeats]line // for forwarded claims
	status, evidence, mirrors sharedAnswer
}

// New returns the handler for /v1/, /rdap/ and the page. Serve runs it with the timeouts that it relies on.
//
// seat is nil unless the mirror is certified. A certified mirror gives writes to its own seat over the connection that it keeps to it.
func New(c *client.Client, seat *relay.Seat) http.Handler {
	a := &api{client: c, seat: seat, histories: newQueue(maxHistories), forwards: newQueue(maxForwards)}
	a.batches, a.batched = newQueue(maxBatches), admit.NewBudget(batchedPerSecond)
	a.feeds = newQueue(max(2, maxFeedShards/c.Verifier().Shards()))
	a.reader = zone.NewReader(billedArchive{parsedLookups{c}, a})
	endpoints := http.NewServeMux()
	endpoints.Handle("/v1/names/{name}", only(http.MethodGet, endpoint(a.lookup)))
	endpoints.Handle("/v1/names/{name}/records", only(http.MethodGet, endpoint(a.records)))
	endpoints.Handle("/v1/names/{name}/history", only(http.MethodGet, endpoint(a.history)))
	endpoints.Handle("/v1/names/{name}/history/{version}/{digest}", only(http.MethodGet, endpoint(a.olderHistory)))
	endpoints.Handle("/v1/lookups", only(http.MethodPost, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := a.lookupBatch(w, r); err != nil {
			fail(w, r, err)
		}
	})))
	endpoints.Handle("/v1/names/{name}/dates/{version}", only(http.MethodGet, endpoint(a.dates)))
	endpoints.Handle("/v1/keys/{key}/names", only(http.MethodGet, endpoint(a.namesOfKey)))
	endpoints.Handle("/v1/changes", only(http.MethodGet, endpoint(a.changes)))
	endpoints.Handle("/v1/claims", only(http.MethodPost, endpoint(a.claim)))
	endpoints.Handle("/v1/records", only(http.MethodPost, endpoint(a.update)))
	endpoints.Handle("/v1/advice", only(http.MethodPost, endpoint(a.advise)))
	endpoints.Handle("/v1/mirrors", only(http.MethodGet, a.share(&a.mirrors, a.gatherMirrors)))
	for shard := range c.Verifier().Shards() {
		endpoints.Handle(fmt.Sprint("/v1/checkpoints/", shard), only(http.MethodGet, a.share(new(sharedAnswer), a.checkpointOf(shard))))
		endpoints.Handle(fmt.Sprint("/v1/horizons/", shard), only(http.MethodGet, a.horizonOf(shard)))
		endpoints.Handle(fmt.Sprint("/v1/leaves/", shard), only(http.MethodGet, a.leavesOf(shard)))
	}
	endpoints.Handle("/v1/status", only(http.MethodGet, a.share(&a.status, a.gatherStatus)))
	endpoints.Handle("/v1/evidence", only(http.MethodGet, a.share(&a.evidence, a.gatherEvidence)))
	endpoints.Handle("/v1/genesis", only(http.MethodGet, endpoint(func(*http.Request) (any, error) { return c.Verifier().Genesis(), nil })))
	endpoints.Handle("/v1/openapi.yaml", only(http.MethodGet, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		w.Write(description)
	})))
	endpoints.Handle("/v1/", endpoint(func(*http.Request) (any, error) {
		return nil, problem{http.StatusNotFound, "see /v1/openapi.yaml"}
	}))
	endpoints.Handle("/rdap/", rdap.New(a.reader, a.datesOf))

	mux, public := http.NewServeMux(), a.publicAPI(endpoints)
	mux.Handle("/v1/", public)
	mux.Handle("/rdap/", public)
	mux.Handle("/", web.Handler())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !utf8.ValidString(r.URL.Path) { // Checked here, since the file server would answer such a path with a server error.
			fail(w, r, badRequest("the path is not UTF-8"))
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// publicAPI lets pages of any origin call next, which is safe as the API uses no cookies. It also bounds how long a
// request may wait.
func (a *api) publicAPI(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		allowAnyOrigin(w)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
			w.Header().Set("Access-Control-Max-Age", "86400")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), patienceFor(r)+a.allowForDraw(w, r))
		defer cancel()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func allowAnyOrigin(w http.ResponseWriter) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
}

// only refuses every method but one. A ServeMux pattern could do that too, but its error would not be in our own format.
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

func patienceFor(r *http.Request) time.Duration {
	if r.Method == http.MethodPost {
		return writePatience
	}
	return patience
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
	if u, ok := body.(updateView); ok && !u.Saved {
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

// fail sends err to the caller. An error that is not a problem means that the registry could not be reached, or gave no
// valid proof.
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
	body := map[string]any{"status": p.status, "title": http.StatusText(p.status), "detail": p.detail}
	if old, ok := err.(oldRoster); ok {
		body["roster_changes"] = old.changes
	}
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(p.status)
	json.NewEncoder(w).Encode(body)
}
