package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// simulate runs a test on a simulated clock, so that a slow machine runs into none of the gateway's timeouts.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for closed connections to drain
		test(t)
	})
}

// A gateway is a server on a network of its own, in memory.
type gateway struct {
	*http.Client
	dial func() net.Conn
}

// serve runs handler until the test ends.
func serve(t *testing.T, handler http.Handler, limits admit.Limits) gateway {
	network := new(wan.Memory)
	listener, stopped := network.Listen(), make(chan error)
	go func() { stopped <- Serve(t.Context(), listener, handler, limits, nil) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	dial := func() net.Conn {
		return must(network.Dial(t.Context(), netip.IPv6Loopback(), listener.Addr().String()))
	}
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return dial(), nil }}
	return gateway{&http.Client{Transport: transport}, dial}
}

// call makes a request, checks the response against openapi.yaml, and decodes it into reply.
func call(t *testing.T, g gateway, request, body string, status int, reply any) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r := must(http.NewRequest(method, "http://gateway"+path, strings.NewReader(body)))
	response := must(g.Do(r))
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	if response.StatusCode != status {
		t.Fatalf("%s: want %d, got %s: %s", request, status, response.Status, text)
	}
	router := must(legacy.NewRouter(must(openapi3.NewLoader().LoadFromData(description)))) // validates the description too
	if route, params, err := router.FindRoute(r); err == nil {
		if err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: r, Route: route, PathParams: params},
			Status:                 status, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)),
		}); err != nil {
			t.Errorf("%s: %v", request, err)
		}
	} else if status == http.StatusOK {
		t.Errorf("%s is not described: %v", request, err)
	}
	if err := json.Unmarshal(text, reply); err != nil {
		t.Fatalf("%s: %v", request, err)
	}
}

func submission(raw []byte) string {
	return fmt.Sprintf(`{"record": %q}`, base64.StdEncoding.EncodeToString(raw))
}

// sealed returns the body that posts a claim, with any further members given.
func sealed(v *cert.Verifier, claim *record.Record, more string) string {
	envelope := seal.NewSealer(v.ID(), v.Roster()).Seal(claim)
	return fmt.Sprintf(`{"envelope": %q, "shard": %d%s}`, base64.StdEncoding.EncodeToString(envelope), claim.Slot().Name.Shard(v.Shards()), more)
}

func newClaim(v *cert.Verifier, name string, key record.PrivateKey) *record.Record {
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(v.ID(), nil, key))
}

func newUpdate(v *cert.Verifier, from *record.Record, data string, key record.PrivateKey) *record.Record {
	return must(must(client.DraftSet(from, []byte(data))).Sign(v.ID(), from, key))
}

// cutOff returns a client that can reach nobody.
func cutOff() *client.Client {
	var operators []roster.Operator
	for range 4 {
		key := record.GenerateKey()
		operators = append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{"127.0.0.1:1"},
		})
	}
	c := must(client.Dial(context.Background(), client.Config{Genesis: &roster.Genesis{Roster: must(roster.New("test", operators))}, Memory: client.NoMemory}))
	c.Close()
	return c
}

var badRequests = []struct {
	request, body string
	status        int
}{
	{"GET /v1/names/a.b.ark", "", 400},
	{"GET /v1/names/%00%ff", "", 400},
	{"GET /v1/names/" + strings.Repeat("é", 1000), "", 400},
	{"GET /v1/names/a?nonce=", "", 400},
	{"GET /v1/names/a?nonce=00", "", 400},
	{"GET /v1/names/a?nonce=%zz", "", 400},
	{"GET /v1/names/a/history?nonce=" + strings.Repeat("g", 32), "", 400},
	{"GET /v1/names/a?stale=perhaps", "", 400},
	{"GET /v1/names/a?roster=-1", "", 400},
	{"GET /v1/names/a?checkpoint=x", "", 400},
	{"GET /v1/names/a/history/0/00", "", 400},
	{"GET /page%b4", "", 400},
	{"GET /v1/names/", "", 404},
	{"DELETE /v1/names/a", "", 405},
	{"GET /v1/records", "", 405},
	{"POST /v1/records", "", 400},
	{"POST /v1/records", "null", 400},
	{"POST /v1/records", `{"record": "!"}`, 400},
	{"POST /v1/records", strings.Repeat("[", 100_000), 400},
	{"POST /v1/records", submission([]byte("nonsense")), 400},
	{"POST /v1/records", submission(make([]byte, record.MaxSize+1)), 413},
	{"POST /v1/records", strings.Repeat(" ", maxBody+1), 413},
	{"GET /v1/claims", "", 405},
	{"POST /v1/claims", "{}", 400},
	{"POST /v1/claims", `{"envelope": "AAAA"}`, 400},
	{"POST /v1/claims", `{"seat": -1}`, 400},
	{"POST /v1/advice", `{"name": "a.b", "data": ""}`, 400},
	{"POST /v1/advice", `{"name": "a", "data": "` + strings.Repeat(";", record.MaxData+1) + `"}`, 413},
	{"GET /rdap/domain/a.b.ark", "", 404},
	{"GET /rdap/domain/a..ark", "", 400},
	{"GET /rdap/domain/@roster", "", 400},
	{"GET /rdap/nonsense", "", 400},
	{"POST /rdap/domain/a.ark", "", 405},
	{"GET /rdap/entity/x", "", 501},
	// With no proof to be had, a name is not reported absent.
	{"GET /v1/names/a", "", 503},
	{"GET /v1/names/a/history", "", 503},
	{"GET /rdap/domain/a.ark", "", 503},
}

func TestAdviceMendsOnlyWhatIsNew(t *testing.T) {
	g := serve(t, New(cutOff(), nil), admit.Default())
	var view adviceView
	call(t, g, "POST /v1/advice", `{"name": "a", "before": "old CNAME example.net\n", "data": "old CNAME example.net\nnew CNAME example.net\n"}`, 200, &view)
	if want := "old CNAME example.net\nnew CNAME example.net.\n"; view.Mended != want {
		t.Errorf("got %q, want %q", view.Mended, want)
	}
}

func TestAdvice(t *testing.T) {
	g := serve(t, New(cutOff(), nil), admit.Default())
	var view adviceView
	call(t, g, "POST /v1/advice", `{"name": "a", "data": "@ MX 10 192.0.2.1\n@ A nonsense"}`, 200, &view)
	if view.Error == "" || len(view.Warnings) != 1 {
		t.Errorf("got %+v", view)
	}
}

func TestErrors(t *testing.T) {
	g := serve(t, New(cutOff(), nil), admit.Default())
	for _, bad := range badRequests {
		var reply struct{ Status, ErrorCode int }
		if call(t, g, bad.request, bad.body, bad.status, &reply); reply.Status+reply.ErrorCode != bad.status {
			t.Errorf("%s: the body says %+v", bad.request, reply)
		}
	}
}

func TestACallerThatHangsUpIsNotFinedAsAForger(t *testing.T) {
	c, key, source := cutOff(), record.GenerateKey(), admit.NewSource(admit.Limits{Claims: 0.001, Updates: 0.001})
	update := newUpdate(c.Verifier(), newClaim(c.Verifier(), "a.ark", key), "new", key)
	ctx, hangUp := context.WithCancel(context.WithValue(t.Context(), connKey{}, &admit.Conn{Source: source}))
	hangUp()
	w := httptest.NewRecorder()
	New(c, nil).ServeHTTP(w, httptest.NewRequestWithContext(ctx, "POST", "/v1/records", strings.NewReader(submission(update.Bytes()))))
	if w.Code != http.StatusServiceUnavailable || source.Claims.Left() < 1 {
		t.Errorf("got %d, with %d claims left: %s", w.Code, source.Claims.Left(), w.Body)
	}
}

func TestAClaimThatCannotBePassedOn(t *testing.T) {
	c, limits := cutOff(), admit.Default()
	limits.Claims = 0.001
	g, v := serve(t, New(c, nil), limits), c.Verifier()
	claim := newClaim(v, "a.ark", record.GenerateKey())
	call(t, g, "POST /v1/records", submission(claim.Bytes()), 422, new(any))
	call(t, g, "POST /v1/claims", sealed(v, claim, `, "seat": 4`), 400, new(any))
	call(t, g, "POST /v1/claims", strings.Replace(sealed(v, claim, ""), `"shard": 0`, `"shard": 1`, 1), 400, new(any))
	call(t, g, "POST /v1/claims", sealed(v, claim, ""), 503, new(any))
	call(t, g, "POST /v1/claims", sealed(v, claim, ""), 429, new(any))
}

func TestBrokenHTTP(t *testing.T) {
	g := serve(t, New(cutOff(), nil), admit.Default())
	for raw, want := range map[string]int{
		"\x16\x03\x01 nonsense\r\n\r\n": 400,
		"GET /%zz HTTP/1.1\r\n\r\n":     400,
		"GET / HTTP/1.1\r\nHost: a\r\nX: " + strings.Repeat("x", 24<<10) + "\r\n\r\n":      431,
		"POST /v1/records HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n": 400,
	} {
		conn := g.dial()
		io.WriteString(conn, raw)
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != want {
			t.Errorf("%.40q: want %d, got %v, %v", raw, want, response, err)
		}
		conn.Close()
	}
}

func TestOneSourceIsHeldToItsShare(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits := admit.Default()
		limits.ConnectionsPerSource, limits.Requests = 2, 100
		g := serve(t, New(cutOff(), nil), limits)
		stalled := g.dial()
		defer stalled.Close()
		io.WriteString(stalled, "GET / HT")
		for n := 0; ; n++ {
			response := must(g.Get("http://gateway/v1/genesis"))
			io.Copy(io.Discard, response.Body)
			if response.Body.Close(); response.StatusCode == http.StatusTooManyRequests && response.Header.Get("Retry-After") != "" {
				break
			} else if n == 1000 {
				t.Fatal("never refused")
			}
		}
		time.Sleep(400 * time.Millisecond) // until the source can pay for a connection, so that only their number stands in its way
		third := g.dial()
		defer third.Close()
		io.WriteString(third, "GET /v1/genesis HTTP/1.0\r\n\r\n")
		if reply, _ := io.ReadAll(third); !bytes.HasPrefix(reply, []byte("HTTP/1.0 503")) || !bytes.Contains(reply, []byte("Retry-After: ")) {
			t.Errorf("a third connection was not turned away with a time to retry: %s", reply)
		}
		stalled.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAll(stalled); err != nil {
			t.Errorf("the stalled connection was kept: %v", err)
		}
	})
}

// FuzzRequest demands that whatever net/http lets through is answered in JSON, and never as the server's own fault.
func FuzzRequest(f *testing.F) {
	c, key := cutOff(), record.GenerateKey()
	claim := newClaim(c.Verifier(), "a.ark", key)
	f.Add("POST /v1/claims", sealed(c.Verifier(), claim, `, "seat": 1`))
	f.Add("POST /v1/records", submission(newUpdate(c.Verifier(), claim, "new", key).Bytes()))
	for _, bad := range badRequests {
		f.Add(bad.request, bad.body[:min(len(bad.body), 100)])
	}
	handler := New(c, nil)
	f.Fuzz(func(t *testing.T, request, body string) {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(request + " HTTP/1.1\r\nHost: a\r\n\r\n")))
		if err != nil {
			return
		}
		r.Body = io.NopCloser(strings.NewReader(body))
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		ours := w.Header().Get("Access-Control-Allow-Origin") != ""
		if w.Code == http.StatusInternalServerError || ours && w.Code >= 400 && !json.Valid(w.Body.Bytes()) {
			t.Fatalf("%d: %s", w.Code, w.Body)
		}
	})
}
