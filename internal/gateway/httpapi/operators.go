package httpapi

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/record"
)

// A sharedAnswer is an answer that takes a request to every operator, so all callers within a second get the same one.
type sharedAnswer struct {
	mu      sync.Mutex
	expires time.Time
	body    map[string]any
	err     error
}

func (s *sharedAnswer) get(gather func(context.Context) (map[string]any, error)) (map[string]any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.expires) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second) // not the request's context, since its caller may hang up while others wait
		defer cancel()
		s.body, s.err = gather(ctx)
		s.expires = time.Now().Add(time.Second)
	}
	return maps.Clone(s.body), s.err
}

// share serves a shared answer, with the changes to the roster that each caller lacks.
func (a *api) share(s *sharedAnswer, gather func(context.Context) (map[string]any, error)) endpoint {
	return func(r *http.Request) (any, error) {
		known, err := rosterKnown(r)
		if err != nil {
			return nil, err
		}
		body, err := s.get(gather)
		if err != nil {
			return nil, err
		}
		body["roster_changes"] = a.rosterChanges(known)
		return body, nil
	}
}

type seatView struct {
	Shard   int    `json:"shard"`
	Seat    int    `json:"seat"`
	Name    string `json:"name"`
	Country string `json:"country"`
}

type operatorView struct {
	seatView
	State       string          `json:"state"`
	Error       string          `json:"error,omitempty"`
	RoundTripMS float64         `json:"round_trip_ms"`
	Roster      uint64          `json:"roster"`
	Epoch       uint64          `json:"epoch"`
	View        uint64          `json:"view"`
	Leader      int             `json:"leader"`
	Height      uint64          `json:"height"`
	Waiting     int             `json:"waiting"`
	Present     []int           `json:"present"`
	Convicted   []int           `json:"convicted"`
	Checkpoint  *checkpointView `json:"checkpoint,omitempty"`
}

type checkpointView struct {
	Number    uint64        `json:"number"`
	Names     uint64        `json:"names"`
	Root      record.Digest `json:"root"`
	Certified []byte        `json:"certified"`
}

func viewOperator(s client.Status) operatorView {
	view := operatorView{
		seatView: seatView{s.Shard, s.Seat, s.Operator.Name, s.Operator.Country},
		State:    s.State, RoundTripMS: float64(s.RoundTrip.Microseconds()) / 1000, Roster: s.Roster,
		Epoch: s.Epoch, View: s.View, Leader: s.Leader, Height: s.Height, Waiting: s.Waiting,
		Present: seats(s.Present), Convicted: seats(s.Convicted),
	}
	if s.Err != nil {
		view.State, view.Error = "unreachable", s.Err.Error()
	}
	if k := s.Checkpoint; k != nil {
		view.Checkpoint = &checkpointView{k.Number, k.Names, k.Root, codec.Append(nil, k)}
	}
	return view
}

func (a *api) gatherStatus(ctx context.Context) (map[string]any, error) {
	operators := []operatorView{}
	for _, s := range a.client.Status(ctx) {
		operators = append(operators, viewOperator(s))
	}
	return map[string]any{"registry": a.client.Verifier().ID(), "rules": a.client.Verifier().Roster().Rules, "operators": operators}, nil
}

type caseView struct {
	seatView
	Summary  string `json:"summary"`
	Evidence []byte `json:"evidence"`
}

func (a *api) gatherEvidence(ctx context.Context) (map[string]any, error) {
	evidence, err := a.client.Evidence(ctx)
	if err != nil {
		return nil, err
	}
	cases := []caseView{}
	for _, e := range evidence {
		h := e.A.Header
		accused := a.client.Verifier().RosterAt(h.Roster).Operators[h.Seat] // who held the seat then
		cases = append(cases, caseView{seatView{h.Shard, h.Seat, accused.Name, accused.Country}, e.String(), codec.Append(nil, e)})
	}
	return map[string]any{"cases": cases}, nil
}

type mirrorView struct {
	Seat    int    `json:"seat"`
	Addr    string `json:"addr"`
	URL     string `json:"url"`
	Expires int64  `json:"expires"`
	Warrant []byte `json:"warrant"`
}

func (a *api) gatherMirrors(ctx context.Context) (map[string]any, error) {
	mirrors, err := forwarding.Through(a.client).CertifiedMirrors(ctx)
	views := []mirrorView{}
	for _, m := range mirrors {
		views = append(views, mirrorView{m.Seat, m.Addr, m.URL, m.Expires.Unix(), m.Warrant})
	}
	return map[string]any{"mirrors": views}, err
}

// checkpointOf gathers a shard's newest checkpoint, with which a browser can seal a claim without waiting for a lookup.
func (a *api) checkpointOf(shard int) func(context.Context) (map[string]any, error) {
	return func(ctx context.Context) (map[string]any, error) {
		k, err := forwarding.Through(a.client).Checkpoint(ctx, shard)
		if err != nil {
			return nil, err
		}
		return map[string]any{"checkpoint": codec.Append(nil, k)}, nil
	}
}
