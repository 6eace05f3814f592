package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

type countedConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// A request for a page of history is 100 bytes, and a page is 256 KiB. The operators' links are their scarcest resource, so a caller
// that names a digest which no record has must not make the gateway fetch the page from all of them, again and again.
func TestAFalseDigestDrawsLittleFromTheOperators(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Operators: 13, Mirrors: 1})
		owner, direct := record.GenerateKey(), cluster.Client()
		newest := must(direct.Claim(t.Context(), "long", record.Sole(owner.Public()), nil, owner)).Certified.Record
		for i := range byte(64) {
			newest = must(direct.Set(t.Context(), newest, bytes.Repeat([]byte{i}, record.MaxData), owner)).Certified.Record
		}
		time.Sleep(3 * time.Second) // for a checkpoint

		var fromOperators atomic.Int64
		g := serve(t, New(cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			if err == nil && !slices.Contains(cluster.Genesis.Mirrors, addr) {
				conn = countedConn{conn, &fromOperators}
			}
			return conn, err
		}}), nil), admit.Default())
		get := func(path string) int {
			response := must(g.Get("http://gateway" + path))
			response.Body.Close()
			return response.StatusCode
		}
		if get("/v1/status") != http.StatusOK { // The page asks for this, and it connects the gateway to every operator.
			t.Fatal("the gateway does not work to begin with")
		}

		before := fromOperators.Load()
		status := get(fmt.Sprintf("/v1/names/long/history/%d/%s", newest.Version, strings.Repeat("0", 64)))
		const page = 256 << 10 // Five operators must be heard, and they are asked three at a time.
		if drawn := fromOperators.Load() - before; drawn > 8*page {
			t.Errorf("one request got status %d, and drew %d MB from the operators", status, drawn/1e6)
		}
	})
}
