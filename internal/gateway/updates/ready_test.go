package updates

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
)

// partlyDown is a registry in which some names' shards are down.
type partlyDown struct {
	*client.Client
	down []string
}

func (p partlyDown) Lookup(ctx context.Context, name string) (*client.Result, error) {
	if slices.Contains(p.down, name) {
		return nil, &client.RefusedError{Reason: client.ErrUnavailable}
	}
	return p.Client.Lookup(ctx, name)
}

func TestAServerIsReadyWhileOnlySomeOfItsNamesShardsAreDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, test := range []struct {
		names, down []string
		ready       bool
	}{
		{[]string{"b.ark", "a.ark"}, []string{"b.ark"}, true},
		{[]string{"b.ark", "a.ark"}, []string{"a.ark", "b.ark"}, false},
		{[]string{"b.ark", "a.ark", "nobodys.ark"}, []string{"b.ark"}, false},
	} {
		s := must(New(Config{
			Registry: partlyDown{w.client, test.down}, Names: test.names, Keys: []record.Signer{w.owner}, AsOwner: true,
			Dir: faultfs.NewMemory(), Timeout: patience, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		}))
		if err := s.Ready(t.Context()); (err == nil) != test.ready {
			t.Errorf("of %v, %v are down: %v", test.names, test.down, err)
		}
	}
}
