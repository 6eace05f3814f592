package resolve

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
)

// Each query gets a reply of over 100 kB, and then waits for the gateway.
func TestOnlySoManyWaitingQueriesHoldLargeReplies(t *testing.T) {
	r := resolverBehind(t, func(name string, reply *dns.Msg) {
		if reply.Authoritative = true; name != "small.org." {
			reply.Ns = []dns.RR{largeProof(name)}
		}
		if strings.HasPrefix(name, "waiting.") {
			reply.Answer = []dns.RR{&dns.CNAME{Hdr: header(name, dns.TypeCNAME), Target: "a.ark."}}
		}
	})
	isWaiting := make(chan bool, 1024)
	r.Gateway = func(ctx context.Context, _ *dns.Msg) (*dns.Msg, error) {
		isWaiting <- true
		<-ctx.Done()
		return nil, ctx.Err()
	}
	resolve := func(ctx context.Context, name string) error {
		_, err := r.Resolve(ctx, Question{Name: name, Type: dns.TypeA}, nil)
		return err
	}
	var queries sync.WaitGroup
	ctx, giveUp := context.WithCancel(t.Context())
	waiting := 0
	for range 140 {
		queries.Go(func() {
			resolve(ctx, "waiting.org.")
			isWaiting <- false
		})
		if <-isWaiting {
			waiting++
		}
	}
	if err := resolve(ctx, "small.org."); waiting != 128 || err != nil {
		t.Errorf("%d queries hold large replies, and a small one ends with %v", waiting, err)
	}
	giveUp()
	queries.Wait()
	if err := resolve(t.Context(), "large.org."); err != nil {
		t.Error("after those have ended:", err)
	}
}
