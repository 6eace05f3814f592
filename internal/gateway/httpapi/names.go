package httpapi

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	maxVersions = 1000
	maxBody     = 2 * record.MaxSize // room for base64
)

type recordView struct {
	Encoded []byte        `json:"encoded"`
	Name    string        `json:"name"`
	Version uint64        `json:"version"`
	Digest  record.Digest `json:"digest"`
	Prev    record.Digest `json:"prev"`
	Owner   record.Owner  `json:"owner"`
	Data    string        `json:"data"`
}

func viewRecord(r *record.Record) *recordView {
	owner := record.Owner{Threshold: r.Owner.Threshold, Keys: append([]record.PublicKey{}, r.Owner.Keys...)}
	return &recordView{r.Bytes(), r.Name, r.Version, r.Digest(), r.Prev, owner, string(r.Data)}
}

type lookupView struct {
	Name          string      `json:"name"`
	Unicode       string      `json:"unicode"`
	Warning       string      `json:"warning,omitempty"`
	State         string      `json:"state"`
	Fresh         bool        `json:"fresh"`
	Vouchers      []int       `json:"vouchers"`
	Checkpoint    uint64      `json:"checkpoint"`
	Record        *recordView `json:"record,omitempty"`
	Nonce         string      `json:"nonce"`
	Answer        []byte      `json:"answer"`
	RosterChanges [][]byte    `json:"roster_changes"`
}

func (a *api) viewLookup(result *client.Result) lookupView {
	ask, answer := result.Proof()
	view := lookupView{
		Name: result.Name, Unicode: lookalike.Unicode(result.Name), Warning: lookalike.Warning(result.Name),
		State: "absent", Fresh: result.Fresh, Vouchers: seats(result.Vouchers), Checkpoint: answer.Checkpoint.Number,
		Nonce: hex.EncodeToString(ask.Nonce[:]), Answer: codec.Append(nil, answer), RosterChanges: a.rosterChanges(),
	}
	if result.Record != nil {
		view.State, view.Record = "owned", viewRecord(result.Record)
		if result.Record.Owner.IsNobody() {
			view.State = "released"
		}
	}
	return view
}

func seats(set roster.Set) []int { return slices.AppendSeq([]int{}, set.Seats()) }

// rosterChanges must be called after the answer that they go with has been verified, so that none is missing.
func (a *api) rosterChanges() [][]byte {
	changes := [][]byte{}
	for _, change := range a.client.Verifier().Changes(0) {
		changes = append(changes, codec.Append(nil, change))
	}
	return changes
}

// find makes the lookup that a request describes.
func (a *api) find(r *http.Request) (*client.Result, error) {
	name, err := record.Canonical(r.PathValue("name"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, badRequest("%v", err)
	}
	var nonce [16]byte
	rand.Read(nonce[:])
	if query.Has("nonce") {
		given, err := hex.DecodeString(query.Get("nonce"))
		if err != nil || len(given) != len(nonce) {
			return nil, badRequest("the nonce must be 32 hexadecimal digits")
		}
		copy(nonce[:], given)
	}
	switch stale, err := strconv.ParseBool(cmp.Or(query.Get("stale"), "false")); {
	case err != nil:
		return nil, badRequest("stale must be true or false")
	case stale:
		return a.client.LookupStale(r.Context(), name)
	}
	return a.client.LookupWithNonce(r.Context(), name, nonce)
}

func (a *api) lookup(r *http.Request) (any, error) {
	result, err := a.find(r)
	if err != nil {
		return nil, err
	}
	return a.viewLookup(result), nil
}

type historyView struct {
	Lookup  lookupView    `json:"lookup"`
	Records []*recordView `json:"records"`
}

func (a *api) history(r *http.Request) (any, error) {
	result, err := a.find(r)
	if err != nil {
		return nil, err
	}
	view := historyView{a.viewLookup(result), []*recordView{}}
	if result.Record == nil {
		return view, nil
	}
	records, err := a.client.History(r.Context(), result.Name)
	if err != nil {
		return nil, err
	}
	for _, rec := range slices.Backward(records) {
		// The name may have moved on since the lookup, whose proof would not cover that.
		if rec.Version <= result.Record.Version && len(view.Records) < maxVersions {
			view.Records = append(view.Records, viewRecord(rec))
		}
	}
	return view, nil
}

type outcomeView struct {
	Saved         bool        `json:"saved"`
	Record        *recordView `json:"record"`
	Certified     []byte      `json:"certified"`
	RosterChanges [][]byte    `json:"roster_changes"`
}

func (a *api) viewOutcome(saved bool, certified *cert.Certified) outcomeView {
	return outcomeView{saved, viewRecord(certified.Record), codec.Append(nil, certified), a.rosterChanges()}
}

func (a *api) submit(r *http.Request) (any, error) {
	rec, err := readRecord(r)
	if err != nil {
		return nil, err
	}
	outcome, err := a.client.Submit(r.Context(), rec)
	if lost, ok := errors.AsType[*client.LostError](err); ok {
		return a.viewOutcome(false, lost.Certified), nil
	}
	switch {
	case err == nil:
		return a.viewOutcome(true, outcome.Certified), nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		return nil, problem{http.StatusGatewayTimeout, err.Error()}
	case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrClosed):
		return nil, err
	}
	return nil, problem{http.StatusUnprocessableEntity, err.Error()}
}

func readRecord(r *http.Request) (*record.Record, error) {
	text, err := io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	if len(text) > maxBody {
		return nil, problem{http.StatusRequestEntityTooLarge, record.ErrTooLarge.Error()}
	}
	var body struct {
		Record []byte `json:"record"`
	}
	if err := cmp.Or(err, json.Unmarshal(text, &body)); err != nil {
		return nil, badRequest(`send {"record": "<base64>"}: %v`, err)
	}
	switch rec, err := record.Parse(body.Record); {
	case errors.Is(err, record.ErrTooLarge):
		return nil, problem{http.StatusRequestEntityTooLarge, err.Error()}
	case err != nil:
		return nil, badRequest("%v", err)
	default:
		return rec, nil
	}
}
