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
	"os"
	"os/exec"
	"regexp"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A gateway may be paused in mid-request, so its callers wait for longer than any pause. What it then says still counts.
const gatewayLimit = 30 * time.Second

var browsers = func() (list []*http.Client) {
	for i := range 16 {
		dial := dialFrom(60000 + i)
		list = append(list, &http.Client{Timeout: gatewayLimit, Transport: &http.Transport{MaxIdleConnsPerHost: 8,
			DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) }}})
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
	Answer        []byte
	Certified     []byte
	RosterChanges [][]byte `json:"roster_changes"`
	Record        *struct{ Encoded []byte }
}

// verifier follows the changes of roster that came with a reply, from the genesis file.
func (l *load) verifier(r *reply) (*cert.Verifier, error) {
	v := cert.NewVerifier(l.genesis)
	for _, raw := range r.RosterChanges {
		change := new(cert.Certified)
		if err := cmp.Or(codec.Decode(raw, change), v.Follow(change)); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (l *load) httpLookup(n *node, kind, name string) bool {
	e := event{Kind: kind, Via: "http", Name: name, Note: n.name, Start: l.rec.now(), Outcome: answered}
	ask := &cert.Ask{Names: []record.NameHash{record.HashName(name)}}
	if kind == kindRead {
		rand.Read(ask.Nonce[:])
	}
	status, body := fetch(fmt.Sprintf("%s/v1/names/%s?nonce=%x&stale=%t", n.web(), name, ask.Nonce, kind == kindStale), nil)
	e.End = l.rec.now()
	var r reply
	if status != http.StatusOK || json.Unmarshal(body, &r) != nil || r.Fresh != (kind == kindRead) {
		e.fail(n, status, body)
	} else if r.Record != nil {
		e.Got = [][]byte{r.Record.Encoded}
	}
	l.rec.add(e)
	if e.Outcome == answered && kind == kindRead && intN(4) == 0 {
		err := l.verifyAnswer(ask, &r)
		l.rec.check(60, err == nil, 0, "%s's proof for %s: %v", n.name, name, err)
	}
	return e.Outcome == answered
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

func (l *load) httpWrite(n *node, rec *record.Record, claim bool) {
	e := event{Kind: kindWrite, Via: "http", Call: "records", Name: rec.Name, Note: n.name, Sent: rec.Bytes(), Start: l.rec.now()}
	post := map[string]any{"record": rec.Bytes()}
	if claim {
		envelope := seal.NewSealer(l.id, pick(l.clients).Verifier().Roster()).Seal(rec)
		e.Call, post = "claims", map[string]any{"envelope": []byte(envelope), "shard": rec.Slot().Name.Shard(l.shards)}
	} else if n.relay && intN(2) == 0 {
		e.Call, post["seat"] = "records at one seat", n.seat
	}
	status, body := fetch(n.web()+"/v1/"+map[bool]string{true: "claims", false: "records"}[claim], post)
	e.End = l.rec.now()
	var r reply
	switch {
	case (status == http.StatusOK || status == http.StatusConflict) && json.Unmarshal(body, &r) == nil && r.Record != nil:
		e.Outcome, e.Got, e.Proof = lost, [][]byte{r.Record.Encoded}, r.Certified
		won, err := record.Parse(r.Record.Encoded)
		switch {
		case err != nil || !claim && r.Saved != (status == http.StatusOK):
			e.fail(n, -status, body)
		case claim && won.Slot() != rec.Slot(): // The caller of /v1/claims is to expect that of a seat.
			e.Outcome, e.Got, e.Proof = unknown, nil, nil
		case claim && won.Digest() == rec.Digest() || r.Saved:
			e.Outcome = saved
		}
		if err == nil && e.Got != nil {
			l.learn(won)
		}
	case status == http.StatusUnprocessableEntity && e.Call == "records":
		e.Outcome, e.Note = refused, fmt.Sprintf("%s: %.200s", n.name, body)
	case status == 0 || status == http.StatusPreconditionFailed || status == http.StatusUnprocessableEntity || status == http.StatusTooManyRequests ||
		status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout:
		e.Outcome, e.Note = unknown, fmt.Sprintf("%s: %d %.200s", n.name, status, body)
	case status == http.StatusNotFound && post["seat"] != nil: // Its warrant is from a key that has left.
		e.Outcome = unknown
	default:
		e.fail(n, status, body)
	}
	l.rec.add(e)
}

var rdapDigest = regexp.MustCompile(`Version \d+, digest ([0-9a-f]+)`)

func (l *load) rdapLookup(n *node, name string) bool {
	e := event{Kind: kindRead, Via: "rdap", Name: name, Note: n.name, Start: l.rec.now(), Outcome: answered}
	status, body := fetch(n.web()+"/rdap/domain/"+name, nil)
	if found := rdapDigest.FindSubmatch(body); status == http.StatusOK && found != nil {
		e.Digest = string(found[1])
	} else if e.Unowned = status == http.StatusNotFound; !e.Unowned {
		e.fail(n, status, body)
	}
	l.rec.add(e)
	return e.Outcome == answered
}

func (l *load) dnsLookup(n *node, name string) bool {
	e := event{Kind: kindRead, Via: []string{"dns", "cached"}[n.index], Name: name, Note: n.name, Start: l.rec.now(), Outcome: answered}
	asker := dns.Client{Net: []string{"udp", "udp", "udp", "tcp"}[intN(4)], Timeout: gatewayLimit}
	answer, _, err := asker.Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeTXT).SetEdns0(1232, false), n.addr())
	switch {
	case err != nil:
		e.Outcome, e.Note = unreachable, err.Error()
	case answer.Rcode == dns.RcodeServerFailure:
		e.Outcome, e.Note = refused, fmt.Sprint(answer.IsEdns0().Option)
	case answer.Rcode != dns.RcodeSuccess && answer.Rcode != dns.RcodeNameError:
		e.Outcome, e.Note = undocumented, answer.String()
	default:
		for _, rr := range append(answer.Answer, answer.Ns...) {
			if txt, ok := rr.(*dns.TXT); ok {
				e.Token = txt.Txt[0]
			}
			if rr.Header().Ttl > maxTTL {
				l.rec.check(57, false, 0, "%s gave a TTL above its cap: %v", n.name, rr)
			}
		}
	}
	l.rec.add(e)
	return e.Outcome == answered
}

// cli runs a command. One in four is paused for up to 20 s in mid-request, and one in ten is killed. It returns -1 for those.
func (l *load) cli(e *event, home string, args ...string) (code int, out []byte) {
	var stdout, stderr bytes.Buffer
	cmd := l.ark(append(args, "--json", "--home", home)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	e.Via, e.Start = "cli", l.rec.now()
	p, err := child.Start(cmd, "")
	if err != nil {
		return -1, nil
	}
	defer time.AfterFunc(90*time.Second, func() { l.rec.check(38, false, 0, "ark %v hangs", args); child.Kill(p) }).Stop()
	if dice := intN(20); dice < 7 {
		time.Sleep(time.Duration(10+intN(150)) * time.Millisecond)
		if dice < 2 {
			child.Kill(p)
		} else {
			child.Pause(p)
			e.Call += ", paused"
			resume := time.AfterFunc(time.Duration(intN(20000))*time.Millisecond, func() { child.Resume(p) })
			defer resume.Stop()
		}
	}
	if exit, ok := errors.AsType[*exec.ExitError](p.Wait()); ok {
		code = exit.ExitCode()
	}
	e.End, e.Note = l.rec.now(), fmt.Sprintf("exit %d: %.300s", code, stderr.Bytes())
	return code, stdout.Bytes()
}

func (l *load) cliLookup(name string) {
	e, home := event{Kind: kindRead, Call: "lookup", Name: name, Outcome: answered}, l.path("homes/%s", l.token())
	defer os.RemoveAll(home)
	code, out := l.cli(&e, home, "lookup", name)
	var shown struct {
		Fresh  bool
		Record *struct{ Digest string }
	}
	switch {
	case code == -1:
		e.Outcome = unreachable
	case code == 6:
		e.Outcome = refused
	case code != 0 && code != 4 || json.NewDecoder(bytes.NewReader(out)).Decode(&shown) != nil || !shown.Fresh:
		e.Outcome = undocumented
	case shown.Record != nil:
		e.Digest = shown.Record.Digest
	}
	l.rec.add(e)
}

// cliWrite runs the command again if it was killed or its outcome is unknown, as its help says to.
func (l *load) cliWrite(verb, name, token string, args ...string) {
	home := l.path("homes/%s", token)
	defer os.RemoveAll(home)
	for range 3 {
		e := event{Kind: kindWrite, Call: verb, Name: name, Token: token}
		code, _ := l.cli(&e, home, append([]string{verb, name, lineOf(token)}, args...)...)
		e.Outcome = cmp.Or(map[int]string{0: saved, 3: lost, 4: refused, 5: refused, 6: refused, 7: unknown, -1: unknown}[code], undocumented)
		if l.rec.add(e); e.Outcome != unknown {
			return
		}
	}
}
