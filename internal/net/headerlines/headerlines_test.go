package headerlines

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// serve returns a way to connect to a server that echoes whether a request came over TLS, and its body.
func serve(t *testing.T, config *tls.Config) (dial func() net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{TLSConfig: config, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprint(w, r.TLS != nil, " ", string(body))
	})}
	go Serve(server, listener)
	t.Cleanup(func() { server.Close() })
	return func() net.Conn {
		c, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if t.Cleanup(func() { c.Close() }); config != nil {
			return tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		}
		return c
	}
}

func TestOnlyTooManyHeaderLinesEndAConnection(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	body := strings.Repeat("a line\n", 2000)
	for _, config := range []*tls.Config{nil, source.TLS} {
		dial := serve(t, config)
		for _, end := range []string{"\r\n", "\n"} {
			c := dial()
			replies := bufio.NewReader(c)
			ask := func(request string) (int, string) {
				io.WriteString(c, strings.ReplaceAll(request, "|", end))
				reply, err := http.ReadResponse(replies, nil)
				if err != nil {
					t.Fatal(err)
				}
				text, _ := io.ReadAll(reply.Body)
				return reply.StatusCode, string(text)
			}
			start := fmt.Sprintf("POST / HTTP/1.1|Host: a|Content-Length: %d|", len(body))
			for range 3 {
				status, text := ask(start + strings.Repeat("a:b|", MaxLines-2) + "|" + body)
				if status != http.StatusOK || text != fmt.Sprint(config != nil, " ", body) {
					t.Fatalf("a request at the limit gets %d: %.40q", status, text)
				}
			}
			// The server skips a blank line after a POST. This request never ends.
			if status, _ := ask("|" + start + strings.Repeat("a:b|", MaxLines-1)); status != 431 {
				t.Errorf("one line more gets %d", status)
			}
		}
	}
}
