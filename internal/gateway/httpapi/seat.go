package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/record"
)

// A certified mirror lets a caller write through its seat alone, as a native client does. The caller gives its notice to the
// mirrors of several seats, and shows the claim to none until all have replied. So no one of them learns the name early.

// noticeHeard is the least time for which a notice is held. By then any refusal has come, of the relay or of the operator.
const noticeHeard = relay.NoticePatience + 300*time.Millisecond

var (
	errNoSeat = problem{http.StatusNotFound, "this mirror is not certified by a seat; /v1/mirrors lists those that are"}
	errCutOff = problem{http.StatusServiceUnavailable, "the mirror has lost its operator"}
)

// An exchange is a request's line to the seat's operator.
type exchange struct {
	caller  *relay.Caller
	replies chan wire.Message
	broken  chan struct{}
	once    sync.Once
}

// Send keeps the first replies. A record has two at most: the refusal of its notice, and its own outcome or refusal.
func (e *exchange) Send(m wire.Message) {
	select {
	case e.replies <- m:
	default:
	}
}

func (e *exchange) Close() error {
	e.once.Do(func() { close(e.broken) })
	return nil
}

// tell passes a message to the seat's operator for as long as ctx lasts.
func (a *api) tell(ctx context.Context, shard int, m wire.Message) *exchange {
	e := &exchange{replies: make(chan wire.Message, 2), broken: make(chan struct{})}
	e.caller = a.seat.Shards[shard].Join(e, sourceOf(ctx))
	e.caller.Handle(m)
	context.AfterFunc(ctx, e.caller.Leave)
	return e
}

// refused is a seat's refusal, as an error.
func refused(m *wire.Refusal) error {
	if !m.Reason.Temporary() {
		return problem{http.StatusUnprocessableEntity, m.Reason.Err().Error()}
	}
	return &client.RefusedError{Reason: m.Reason.Err(), RetryAfter: time.Duration(m.RetryMS) * time.Millisecond}
}

// seatNumber returns the seat that this mirror stands for.
func (a *api) seatNumber() (int, error) {
	if a.seat == nil {
		return 0, errNoSeat
	}
	seat, seated := a.client.Verifier().Roster().Seat(a.seat.Warrant.Operator)
	if !seated {
		return 0, errNoSeat
	}
	return seat, nil
}

type noticeView struct {
	Seat     int   `json:"seat"`
	StandsMS int64 `json:"stands_ms"`
}

// notify replies only once the notice is ripe, so that a caller needs no clock to keep its claim back for long enough.
func (a *api) notify(r *http.Request) (any, error) {
	seat, err := a.seatNumber()
	if err != nil {
		return nil, err
	}
	var body struct {
		Notice *record.Digest `json:"notice"`
		Shard  uint           `json:"shard"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if body.Notice == nil || body.Shard >= uint(len(a.seat.Shards)) {
		return nil, badRequest(`send {"notice": "<hex>", "shard": <0 to %d>}`, len(a.seat.Shards)-1)
	}
	wait := max(a.client.Verifier().Roster().Rules.Wait(), noticeHeard)
	e := a.tell(r.Context(), int(body.Shard), &wire.Notify{Notices: []record.Digest{*body.Notice}})
	select {
	case <-time.After(wait):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-e.broken:
		return nil, errCutOff
	case m := <-e.replies:
		if refusal, ok := m.(*wire.Refusal); ok {
			return nil, refused(refusal)
		}
		return nil, errCutOff
	}
	// If this process was held up, a refusal may be waiting although select chose the timer.
	if len(e.replies) > 0 || !e.caller.Taken() {
		return nil, errCutOff
	}
	return noticeView{seat, max(0, wire.NoticeLife-2*time.Second-wait).Milliseconds()}, nil
}

// submitToSeat gives a record to this mirror's seat, and to no other.
func (a *api) submitToSeat(r *http.Request) (any, error) {
	if _, err := a.seatNumber(); err != nil {
		return nil, err
	}
	known, err := rosterKnown(r)
	if err != nil {
		return nil, err
	}
	rec, first, err := readRecord(r)
	if err != nil {
		return nil, err
	}
	e := a.tell(r.Context(), rec.Slot().Name.Shard(len(a.seat.Shards)), &wire.Submit{First: first, Records: [][]byte{rec.Bytes()}})
	for {
		select {
		case <-r.Context().Done():
			return nil, problem{http.StatusGatewayTimeout, client.ErrOutcomeUnknown.Error()}
		case <-e.broken:
			return nil, problem{http.StatusGatewayTimeout, fmt.Sprintf("%v: %v", client.ErrOutcomeUnknown, errCutOff)}
		case m := <-e.replies:
			switch m := m.(type) {
			case *wire.Outcome:
				return a.judge(r.Context(), known, rec, m.Certified)
			case *wire.Refusal:
				if m.Record == rec.Digest() {
					return nil, refused(m)
				}
			}
		}
	}
}

// judge turns the seat's certificate into the reply. If the name has moved on, or the certificate needs a roster that is not
// known here, the slot is decided and the record no secret, so the gateway's own client can be asked.
func (a *api) judge(ctx context.Context, known uint64, rec *record.Record, shown *cert.Certified) (any, error) {
	err := a.client.Verifier().Certified(shown)
	switch {
	case err == nil && shown.Record.Slot() == rec.Slot():
		won := shown.Record
		saved := won.Prev == rec.Prev && won.Owner.Equal(rec.Owner) && string(won.Data) == string(rec.Data)
		return a.viewOutcome(known, saved, shown), nil
	case err == nil || errors.Is(err, cert.ErrUnknownRoster):
		return a.write(ctx, known, rec)
	}
	return nil, problem{http.StatusGatewayTimeout, fmt.Sprintf("%v: %v", client.ErrOutcomeUnknown, err)}
}

type mirrorView struct {
	Seat    int    `json:"seat"`
	Addr    string `json:"addr"`
	URL     string `json:"url"`
	Expires int64  `json:"expires"`
	Warrant []byte `json:"warrant"`
}

func (a *api) gatherMirrors(ctx context.Context) (map[string]any, error) {
	mirrors, err := a.client.CertifiedMirrors(ctx)
	views := []mirrorView{}
	for _, m := range mirrors {
		views = append(views, mirrorView{m.Seat, m.Addr, m.URL, m.Expires.Unix(), m.Warrant})
	}
	return map[string]any{"mirrors": views}, err
}
