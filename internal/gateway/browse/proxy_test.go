package browse_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/browse"
	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

const patience = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A bench is a proxy and a site on loopback. Every name has the same data, in which PIN stands for the site's TLSA record.
type bench struct {
	proxy, site string // their addresses
	roots       *x509.CertPool
	client      *http.Client
	connections atomic.Int64 // that the site has had
}

func newBench(t testing.TB, data string, allowed []netip.Prefix, handler http.HandlerFunc) *bench {
	id, site := dnstest.NewIdentity(t, "site.ark", nil), httptest.NewUnstartedServer(handler)
	b := &bench{roots: x509.NewCertPool()}
	site.TLS, site.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{id.Certificate}, NextProtos: []string{"h2", "http/1.1"}}, true
	site.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			b.connections.Add(1)
		}
	}
	site.StartTLS()
	t.Cleanup(site.Close)
	port := site.Listener.Addr().(*net.TCPAddr).Port
	data = strings.ReplaceAll(data, "PIN", fmt.Sprintf("_%d._tcp TLSA %s", port, id.Pin))

	authority, listener := must(browse.OpenAuthority(t.TempDir())), must(net.Listen("tcp", "127.0.0.1:0"))
	b.roots.AppendCertsFromPEM(must(os.ReadFile(authority.RootPath)))
	b.proxy, b.site = listener.Addr().String(), fmt.Sprint("site.ark:", port)
	finder := &dane.Finder{Serve: func(_ context.Context, name string) (*zone.Served, error) {
		if name == "down.ark" {
			return nil, errors.New("<script>too few operators</script>")
		}
		return zone.Serve(name, []byte(data), nil), zone.Check(name, []byte(data))
	}}
	go (&browse.Proxy{Finder: finder, Authority: authority, Allowed: allowed, Timeout: patience, Log: slog.New(slog.DiscardHandler)}).Serve(t.Context(), listener)
	b.client = &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyURL(&url.URL{Host: b.proxy}), TLSClientConfig: &tls.Config{RootCAs: b.roots}, ForceAttemptHTTP2: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return b
}

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

func (b *bench) get(url string) (*http.Response, string) {
	response := must(b.client.Get(url))
	defer response.Body.Close()
	return response, string(must(io.ReadAll(response.Body)))
}

// send returns the first line of the proxy's reply to some text.
func (b *bench) send(request string) (net.Conn, string) {
	conn := must(net.Dial("tcp", b.proxy))
	io.WriteString(conn, request+"\r\n\r\n")
	var head []byte
	for next := make([]byte, 1); !bytes.HasSuffix(head, []byte("\r\n\r\n")); head = append(head, next...) {
		must(conn.Read(next))
	}
	status, _, _ := strings.Cut(string(head), "\r")
	return conn, status
}

func (b *bench) tunnel() *tls.Conn {
	conn, _ := b.send("CONNECT " + b.site + " HTTP/1.1\r\nHost: " + b.site)
	return tls.Client(conn, &tls.Config{ServerName: "site.ark", RootCAs: b.roots})
}

func hello(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "hello") }

func TestANameCannotLeadToTheReadersMachine(t *testing.T) {
	for _, address := range []string{"A 127.0.0.1", "AAAA ::ffff:127.0.0.1", "A 0.0.0.0", "AAAA ::", "CNAME localhost."} {
		b := newBench(t, "@ "+address+"\nPIN", nil, hello)
		response, page := b.get("https://" + b.site)
		if response.StatusCode != http.StatusBadGateway || b.connections.Load() > 0 {
			t.Errorf("%s: status %d, after %d connections", address, response.StatusCode, b.connections.Load())
		}
		if !strings.Contains(page, "--allow") && !strings.HasPrefix(address, "CNAME") { // Not every system knows the name with its dot.
			t.Errorf("%s: the page does not say why:\n%s", address, page)
		}
	}
}

func TestADeadAddressDoesNotHideTheServer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	b := newBench(t, "@ A 127.0.0.2\n@ A 127.0.0.3\n@ A 127.0.0.1\nPIN", loopback, hello)
	_, port, _ := net.SplitHostPort(b.site)
	silent := must(net.Listen("tcp", "127.0.0.2:"+port))
	defer silent.Close()
	impostor := must(tls.Listen("tcp", "127.0.0.3:"+port, &tls.Config{Certificates: []tls.Certificate{dnstest.NewIdentity(t, "site.ark", nil).Certificate}}))
	defer impostor.Close()
	go http.Serve(impostor, http.NotFoundHandler())
	if response, page := b.get("https://" + b.site); page != "hello" || response.ProtoMajor != 2 {
		t.Errorf("got %s %q", response.Proto, page)
	}
}

func TestTheProxyLeadsOnlyToArkOverTLS(t *testing.T) {
	b := newBench(t, "@ A 127.0.0.1\nPIN", loopback, hello)
	_, port, _ := net.SplitHostPort(b.site)
	for request, want := range map[string]string{
		"CONNECT 127.0.0.1:" + port: "403", "CONNECT site.ark.invalid:" + port: "403", "CONNECT ark:" + port: "403", "CONNECT *.ark:" + port: "403",
		"GET /": "403", "GET http://127.0.0.1:" + port + "/": "403", "CONNECT site.ark:0": "400", "CONNECT site.ark": "400", "CONNECT SITE.ark.:" + port: "200",
	} {
		conn, status := b.send(request + " HTTP/1.1\r\nHost: " + b.site)
		if conn.Close(); !strings.Contains(status, want) {
			t.Errorf("%s: want %s, got %s", request, want, status)
		}
	}
	if response, _ := b.get("http://site.ark/a?b=c"); response.Header.Get("Location") != "https://site.ark/a?b=c" || b.connections.Load() > 0 {
		t.Errorf("plain HTTP leads to %q, after %d connections", response.Header.Get("Location"), b.connections.Load())
	}
	for _, addr := range []string{":8380", "0.0.0.0:8380", "[::]:8380", "192.0.2.1:8380", "example.org:8380"} {
		if browse.CheckAddress(addr) == nil {
			t.Errorf("the proxy may listen at %s", addr)
		}
	}
}

func TestARefusalQuotesItsCauseAsText(t *testing.T) {
	b := newBench(t, "", nil, hello)
	response := must(b.client.Post("https://down.ark/", "", bytes.NewReader(make([]byte, 1<<16))))
	page := string(must(io.ReadAll(response.Body)))
	if !strings.Contains(page, "could not be checked") || !strings.Contains(page, "&lt;script&gt;too few") || response.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("%v\n%s", response.Header, page)
	}
}

func TestStreamsArriveWhole(t *testing.T) {
	body := make([]byte, 3<<20+7)
	rand.Read(body)
	b := newBench(t, "@ A 127.0.0.1\nPIN", loopback, func(w http.ResponseWriter, r *http.Request) { w.Write(must(io.ReadAll(r.Body))) })
	if echoed := must(io.ReadAll(must(b.client.Post("https://"+b.site, "", bytes.NewReader(body))).Body)); !bytes.Equal(echoed, body) {
		t.Errorf("HTTP/2 has brought %d bytes of %d", len(echoed), len(body))
	}
	for _, size := range []int{1, 20_000, len(body)} { // The last bytes and the end of the stream arrive together.
		conn := b.tunnel()
		fmt.Fprintf(conn, "POST / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", size, body[:size])
		if echoed, err := io.ReadAll(conn); err != nil || !bytes.HasSuffix(echoed, body[:size]) {
			t.Errorf("HTTP/1.0 has brought %d bytes of %d: %v", len(echoed), size, err)
		}
		conn.Close()
	}
}

// A download with no length is whole only if TLS says that it has ended. Anybody on the path can end the TCP stream.
func TestADownloadThatIsCutDoesNotSeemWhole(t *testing.T) {
	b := newBench(t, "@ A 127.0.0.1\nPIN", loopback, func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		if io.WriteString(conn, "half"); r.URL.Path == "/cut" {
			conn = conn.(*tls.Conn).NetConn()
		}
		conn.Close()
	})
	for path, isCut := range map[string]bool{"/cut": true, "/whole": false} {
		conn, _ := b.send("CONNECT " + b.site + " HTTP/1.1\r\nHost: " + b.site)
		under := &watchedEnd{Conn: conn}
		browser := tls.Client(under, &tls.Config{ServerName: "site.ark", RootCAs: b.roots})
		fmt.Fprintf(browser, "GET %s HTTP/1.0\r\n\r\n", path)
		if got, _ := io.ReadAll(browser); string(got) != "half" || under.hasEnded != isCut {
			t.Errorf("%s has brought %q, and TCP has ended before TLS: %v", path, got, under.hasEnded)
		}
		conn.Close()
	}
}

// A watchedEnd notes the end of its stream, which Go's TLS does not tell from an orderly one.
type watchedEnd struct {
	net.Conn
	hasEnded bool
}

func (w *watchedEnd) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.hasEnded = err != nil
	return n, err
}

// stolenAuthority returns what a thief gets from an authority's directory.
func stolenAuthority(t *testing.T, dir string) *dnstest.Identity {
	must(browse.OpenAuthority(dir))
	return &dnstest.Identity{Certificate: must(tls.LoadX509KeyPair(browse.KeyPath(dir), browse.KeyPath(dir)))}
}

func TestTheAuthoritysKeySignsOnlyForArk(t *testing.T) {
	dir := t.TempDir()
	stolen := stolenAuthority(t, dir)
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.Roots.AppendCertsFromPEM(must(os.ReadFile(must(browse.OpenAuthority(dir)).RootPath)))
	below := dnstest.NewIdentity(t, "", stolen)
	options.Intermediates.AddCert(stolen.Leaf)
	options.Intermediates.AddCert(below.Leaf)
	for host, want := range map[string]bool{"a.ark": true, "a.b.ark": true, "example.org": false, "a.shark": false, "ark.org": false, "192.0.2.1": false, "::1": false} {
		if _, err := dnstest.NewIdentity(t, host, stolen).Leaf.Verify(options); (err == nil) != want {
			t.Errorf("%s: %v", host, cmp.Or(err, errors.New("taken")))
		}
	}
	if _, err := dnstest.NewIdentity(t, "a.ark", below).Leaf.Verify(options); err == nil {
		t.Error("the key can make another authority")
	}
	if info := must(os.Stat(browse.KeyPath(dir))); info.Mode().Perm() != 0o600 && runtime.GOOS != "windows" {
		t.Errorf("the key has the mode %v", info.Mode())
	}
	must(0, os.Truncate(browse.KeyPath(dir), 700))
	if _, err := browse.OpenAuthority(dir); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("half a file: %v", err)
	}
}

// BenchmarkDownload has the site, the proxy and the reader in one process.
func BenchmarkDownload(b *testing.B) {
	chunk := make([]byte, 1<<20)
	bench := newBench(b, "@ A 127.0.0.1\nPIN", loopback, func(w http.ResponseWriter, _ *http.Request) {
		for {
			if _, err := w.Write(chunk); err != nil {
				return
			}
		}
	})
	direct := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
	for _, way := range []struct {
		name, host string
		client     *http.Client
	}{{"direct", strings.Replace(bench.site, "site.ark", "127.0.0.1", 1), direct}, {"proxied", bench.site, bench.client}} {
		b.Run(way.name, func(b *testing.B) {
			body, buffer := must(way.client.Get("https://"+way.host)).Body, make([]byte, len(chunk))
			defer body.Close()
			b.SetBytes(int64(len(buffer)))
			for b.Loop() {
				must(io.ReadFull(body, buffer))
			}
		})
	}
}
