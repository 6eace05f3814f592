package updates

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// largeRecords returns the text of so many records of 4 kB.
func largeRecords(count int) (text string) {
	for n := range count {
		text += fmt.Sprintf("@ WKS 192.0.2.%d 6 32000\n", n)
	}
	return text
}

type lookupCounter struct {
	Registry
	lookups atomic.Int64
}

func (r *lookupCounter) Lookup(ctx context.Context, name string) (*client.Result, error) {
	r.lookups.Add(1)
	return r.Registry.Lookup(ctx, name)
}

func TestUnreadRepliesDoNotPileUp(t *testing.T) {
	const conns, ofAConnection = 4, 4 << 20
	w := newWorld(t)
	w.set(largeRecords(14))
	registry := &lookupCounter{Registry: w.cluster.Client()}
	addr, _ := w.serve(Config{Registry: registry})
	query := must(new(dns.Msg).SetQuestion("a.ark.", dns.TypeANY).Pack())
	before := dnstest.LiveHeap()
	for range conns {
		conn := dial(t, "tcp", addr)
		conn.Conn.(*net.TCPConn).SetReadBuffer(64 << 10)
		must(conn.Conn.Write(bytes.Repeat(append([]byte{0, byte(len(query))}, query...), 1000))) // for 57 MB of replies
		if reply := must(conn.ReadMsg()); len(reply.Answer) < 14 {
			t.Fatalf("the reply has %d records", len(reply.Answer))
		}
	}
	for registry.lookups.Swap(0) > 0 {
		time.Sleep(time.Second / 2)
	}
	if held := dnstest.LiveHeap() - before; held > conns*ofAConnection {
		t.Errorf("%d connections hold %d MiB", conns, held>>20)
	}
}

func TestAQueryWhoseAnswerFitsNoMessageFailsAtOnce(t *testing.T) {
	w := newWorld(t)
	w.set(largeRecords(17))
	addr, _ := w.serve(Config{})
	if reply, _, err := (&dns.Client{Net: "tcp", Timeout: patience}).Exchange(new(dns.Msg).SetQuestion("a.ark.", dns.TypeANY), addr); err != nil || reply.Rcode != dns.RcodeServerFailure {
		t.Errorf("the reply is %v, with the error %v", reply, err)
	}
}
