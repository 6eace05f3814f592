package hosts

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowBook answers after five seconds, with whatever it has been given by then.
func slowBook(answer *atomic.Value) *Book {
	return New(func(context.Context, string) ([]netip.Addr, error) {
		time.Sleep(5 * time.Second)
		if err, failed := answer.Load().([]any)[0].(error); failed {
			return nil, err
		}
		return []netip.Addr{netip.MustParseAddr(answer.Load().([]any)[0].(string))}, nil
	})
}

func TestASlowResolverCostsTimeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Value
		b := slowBook(&answer)
		within := func(patience time.Duration) ([]string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return b.Resolve(ctx, "ark.example:7400")
		}
		answer.Store([]any{"192.0.2.1"})
		if _, err := within(time.Second); err == nil || !strings.Contains(err.Error(), "resolver") || b.Trouble(time.Now()) == nil {
			t.Fatalf("an impatient caller is told %v", err)
		}
		for _, c := range []struct {
			next any
			want []string
		}{
			{"192.0.2.2", []string{"192.0.2.1:7400"}},
			{&net.DNSError{IsTimeout: true}, []string{"192.0.2.2:7400"}},
			{&net.DNSError{IsNotFound: true}, []string{"192.0.2.2:7400"}},
			{"192.0.2.3", nil},
		} {
			time.Sleep(time.Minute)
			answer.Store([]any{c.next})
			if got, err := within(time.Second); !slices.Equal(got, c.want) {
				t.Errorf("before the answer %v it has %v: %v", c.next, got, err)
			}
			if time.Since(b.DelayedUntil()) < 50*time.Second {
				t.Error("a later lookup counts as a delay")
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestAHostIsReachedAtAnyOfItsAddresses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := DialAny(t.Context(), []string{"no port", "nor here", listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if _, err := DialAny(t.Context(), []string{"no port", "nor here"}); err == nil || !strings.Contains(err.Error(), "no port") {
		t.Error(err)
	}
}
