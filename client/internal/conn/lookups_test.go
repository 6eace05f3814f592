package conn_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/hosts"
	"github.com/ark-registry/ark/record"
)

// The operators have a sound resolver. The client's takes longer than any of the client's own limits.
func TestAClientOutwaitsASlowResolverAndNamesADeadOne(t *testing.T) {
	cluster, system := inproc.Start(t, inproc.Options{Host: "localhost"}), hosts.System
	t.Cleanup(func() { hosts.System = system })
	lookUpAndClaim := func(lookUp func(context.Context, string) ([]netip.Addr, error)) (errs [2]error) {
		hosts.System = hosts.New(lookUp)
		c, key := cluster.ClientWith(client.Config{}), record.GenerateKey()
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var calls sync.WaitGroup
		calls.Go(func() { _, errs[0] = c.Lookup(ctx, "other.ark") })
		calls.Go(func() { _, errs[1] = c.Claim(ctx, "shop.ark", record.Sole(key.Public()), nil, key) })
		calls.Wait()
		return errs
	}
	for _, err := range lookUpAndClaim(func(context.Context, string) ([]netip.Addr, error) {
		return nil, &net.DNSError{Name: "localhost", Server: "192.0.2.53:53", Err: "connection refused"}
	}) {
		if err == nil || !strings.Contains(err.Error(), "192.0.2.53") {
			t.Errorf("with a dead resolver: %v", err)
		}
	}
	for _, err := range lookUpAndClaim(func(context.Context, string) ([]netip.Addr, error) {
		time.Sleep(8 * time.Second)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}) {
		if err != nil {
			t.Errorf("with a slow resolver: %v", err)
		}
	}
}
