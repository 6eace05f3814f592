package wide

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// gatewayLimit is how long a gateway's callers wait. It is longer than any pause, since a gateway may be paused in
// mid-request, and what it then says is still judged.
const gatewayLimit = 30 * time.Second

func newBrowser(source int) *http.Client {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return dialFrom(source)(ctx, addr) }
	return &http.Client{Timeout: gatewayLimit, Transport: &http.Transport{MaxIdleConnsPerHost: 8, DialContext: dial}}
}

var browsers = func() (list []*http.Client) {
	for i := range 16 {
		list = append(list, newBrowser(60000+i))
	}
	return list
}()

// fetch returns a status of 0 if there was no reply.
func fetch(url string, post any) (status int, body []byte) {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	if post != nil {
		text, _ := json.Marshal(post)
		request, _ = http.NewRequest(http.MethodPost, url, bytes.NewReader(text))
	}
	reply, err := pick(browsers).Do(request)
	if err == nil {
		defer reply.Body.Close()
		body, err = io.ReadAll(reply.Body)
	}
	if err != nil {
		return 0, []byte(err.Error())
	}
	return reply.StatusCode, body
}

func (e *event) fail(n *node, status int, body []byte) {
	e.Outcome, e.Note = undocumented, fmt.Sprintf("%s: %d %.200s", n.name, status, body)
	switch status {
	case 0:
		e.Outcome = unreachable
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		e.Outcome = refused
	}
}

type reply struct {
	Fresh, Saved  bool
	AsOf          time.Time `json:"as_of"`
	Answer        []byte
	Certified     []byte
	RosterChanges [][]byte `json:"roster_changes"`
	Record        *struct{ Encoded []byte }
}

// verifier follows the changes of roster that came with a reply, from the genesis file.
func (l *load) verifier(r *reply) (*cert.Verifier, error) {
	var changes []*cert.Certified
	for _, raw := range r.RosterChanges {
		change := new(cert.Certified)
		if err := codec.Decode(raw, change); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	v := cert.NewVerifier(l.genesis)
	return v, v.Follow(changes...)
}

func (l *load) httpLookup(n *node, kind kind, name string) bool {
	ask := &cert.Ask{Names: []record.NameHash{record.HashName(name)}}
	if kind == kindRead {
		rand.Read(ask.Nonce[:])
	}
	r, ok := l.httpRead(n, event{Kind: kind, Name: name}, fmt.Sprintf("?nonce=%x&stale=%t", ask.Nonce, kind == kindStale))
	if ok && kind == kindRead && intN(4) == 0 {
		err := l.verifyAnswer(ask, &r)
		l.rec.check(freshHTTP, err == nil, 0, "%s's proof for %s: %v", n.name, name, err)
	}
	return ok
}

// httpLookupPrivately gives no nonce, so the mirror keeps a name that has never been claimed from the operators.
func (l *load) httpLookupPrivately(n *node, name string) {
	l.httpRead(n, event{Kind: kindRead, Call: callPrivate, Name: name}, "")
}

func (l *load) httpRead(n *node, e event, query string) (r reply, ok bool) {
	e.Via, e.Note, e.Start, e.Outcome = viaHTTP, n.name, l.rec.Now(), answered
	status, body := fetch(n.web()+"/v1/names/"+e.Name+query, nil)
	e.End = l.rec.Now()
	if status != http.StatusOK || json.Unmarshal(body, &r) != nil || r.Fresh != (e.Kind == kindRead) {
		e.fail(n, status, body)
	} else if r.Record != nil {
		e.Got = [][]byte{r.Record.Encoded}
	}
	if !r.AsOf.IsZero() {
		e.AsOf = r.AsOf.Sub(l.rec.Began)
	}
	l.rec.add(e)
	return r, e.Outcome == answered
}

func (l *load) verifyAnswer(ask *cert.Ask, r *reply) error {
	v, err := l.verifier(r)
	answer := new(cert.Answer)
	if err := cmp.Or(err, codec.Decode(r.Answer, answer)); err != nil {
		return err
	}
	reading, err := v.Answer(ask, answer)
	if err != nil || len(answer.Items) != 1 {
		return cmp.Or(err, errors.New("it has not one item"))
	}
	proven := answer.Items[0].Record
	if (proven == nil) != (r.Record == nil) || proven != nil && !bytes.Equal(proven.Bytes(), r.Record.Encoded) {
		return errors.New("it proves another record")
	}
	_, err = reading.Fresh(&answer.Items[0])
	return err
}

var ruleOfStatus = map[int]kind{http.StatusForbidden: kindClosed, http.StatusPaymentRequired: kindRationed}

func (l *load) httpWrite(n *node, rec *record.Record, claim bool) outcome {
	e := event{Kind: kindWrite, Via: viaHTTP, Call: "records", Name: rec.Name, Note: n.name, Sent: rec.Bytes(), Start: l.rec.Now()}
	post := map[string]any{"record": rec.Bytes()}
	if claim {
		envelope := seal.NewSealer(l.id, pick(l.clients).Verifier().Roster()).Seal(rec)
		e.Call, post = "claims", map[string]any{"envelope": []byte(envelope), "shard": rec.Slot().Name.Shard(l.shards)}
	} else if n.relay && intN(2) == 0 {
		e.Call, post["seat"] = "records at one seat", n.seat
	}
	status, body := fetch(n.web()+"/v1/"+strings.Fields(e.Call)[0], post)
	e.End = l.rec.Now()
	var r reply
	switch {
	case (status == http.StatusOK || status == http.StatusConflict) && json.Unmarshal(body, &r) == nil && r.Record != nil:
		e.Outcome, e.Got, e.Proof = lost, [][]byte{r.Record.Encoded}, r.Certified
		won, err := record.Parse(r.Record.Encoded)
		switch {
		case err != nil || !claim && r.Saved != (status == http.StatusOK):
			e.Got = nil
			e.fail(n, status, body)
		case claim && won.Slot() != rec.Slot(): // The caller of /v1/claims is to expect that of a seat.
			e.Outcome, e.Got, e.Proof = unknown, nil, nil
		case claim && won.Digest() == rec.Digest() || r.Saved:
			e.Outcome = saved
		}
		if err == nil && e.Got != nil {
			l.names.Learn(won)
		}
	case status == http.StatusUnprocessableEntity && e.Call == "records":
		e.Outcome, e.Note = refused, fmt.Sprintf("%s: %.200s", n.name, body)
	case status == 0 || status == http.StatusPreconditionFailed || status == http.StatusUnprocessableEntity || status == http.StatusTooManyRequests ||
		status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout:
		e.Outcome, e.Note = unknown, fmt.Sprintf("%s: %d %.200s", n.name, status, body)
	case claim && ruleOfStatus[status] != "": // This is one seat's word.
		e.Outcome, e.Blames, e.Note = unknown, ruleOfStatus[status], fmt.Sprintf("%s: %d %.200s", n.name, status, body)
	case status == http.StatusNotFound && post["seat"] != nil: // Its warrant is from a key that has left.
		e.Outcome = unknown
	default:
		e.fail(n, status, body)
	}
	l.rec.add(e)
	return e.Outcome
}

var rdapDigest = regexp.MustCompile(`Version \d+, digest ([0-9a-f]+)`)

func (l *load) rdapLookup(n *node, name string) bool {
	e := event{Kind: kindRead, Via: viaRDAP, Name: name, Note: n.name, Start: l.rec.Now(), Outcome: answered}
	status, body := fetch(n.web()+"/rdap/domain/"+name, nil)
	if found := rdapDigest.FindSubmatch(body); status == http.StatusOK && found != nil {
		e.Digest = string(found[1])
	} else if e.Unowned = status == http.StatusNotFound; !e.Unowned {
		e.fail(n, status, body)
	}
	l.rec.add(e)
	return e.Outcome == answered
}
