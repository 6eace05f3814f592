package authority

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/net/admit"
)

func TestAPeerThatStopsReadingLosesItsConnection(t *testing.T) {
	defer func(usual time.Duration) { writePatience = usual }(writePatience)
	writePatience = 100 * time.Millisecond
	listening, ended := make(chan string), make(chan struct{})
	endless := func(_ context.Context, r *Request) {
		defer close(ended)
		large := &dns.NULL{Hdr: dns.RR_Header{Name: "ark.", Rrtype: dns.TypeNULL}, Data: strings.Repeat("x", 60_000)}
		for r.Reply(&dns.Msg{Answer: []dns.RR{large}}, nil) == nil {
		}
	}
	go Serve(t.Context(), "127.0.0.1:0", nil, admit.Default(), endless, func(addr string) { listening <- addr })
	conn, err := dns.Dial("tcp", <-listening)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.WriteMsg(new(dns.Msg).SetAxfr("ark.")); err != nil {
		t.Fatal(err)
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the transfer is still waiting for its reader")
	}
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(io.Discard, conn.Conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open")
	}
}
