package httpapi

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAClaimThatWasJustSavedIsAmongTheLeavesAndInAPackedAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := inproc.StartSimulated(t, inproc.Options{Shards: 2}), record.GenerateKey()
		g, v := serve(t, New(cluster.Client(), nil), admit.Default()), cert.NewVerifier(cluster.Genesis)
		saved := must(cluster.Client().Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record
		hash := saved.Slot().Name
		shard, branch := hash.Shard(2), crowd.BranchOf(hash, 3)

		var horizon horizonView
		var answer cert.Answer
		ask := &cert.Ask{Nonce: [16]byte{1}, Names: []record.NameHash{crowd.Horizon(shard)}}
		call(t, g, fmt.Sprintf("GET /v1/horizons/%d?nonce=%x", shard, ask.Nonce), "", 200, &horizon)
		must(0, answer.UnmarshalBinary(horizon.Answer))
		must(crowd.Fresh(must(v.Answer(ask, &answer)), &answer, &answer.Items[0], v.Size()))

		var leaves leavesView
		var checkpoint cert.CertifiedCheckpoint
		var subtree crowd.Subtree
		call(t, g, fmt.Sprintf("GET /v1/leaves/%d?branch=%x&from=%d", shard, codec.Append(nil, &branch), answer.Checkpoint.Number), "", 200, &leaves)
		must(0, codec.Decode(leaves.Checkpoint, &checkpoint))
		must(0, codec.Decode(leaves.Subtrees[0], &subtree))
		if err := subtree.Check(checkpoint.Root, branch); err != nil || !subtree.Has(hash) {
			t.Errorf("the leaves lack the name: %v", err)
		}

		var view packedView
		var small packed.Answer
		ask.Names[0] = hash
		call(t, g, fmt.Sprintf("GET /v1/names/shop?packed=true&nonce=%x", ask.Nonce), "", 200, &view)
		must(0, codec.Decode(view.Checkpoint, &checkpoint))
		must(0, codec.Decode(view.Packed, &small))
		whole, err := small.Unpack(ask, &checkpoint, nil, nil)
		if must(must(v.Answer(ask, must(whole, err))).Fresh(&whole.Items[0])); whole.Items[0].Record.Digest() != saved.Digest() {
			t.Error("the packed answer has another record")
		}

		for _, bad := range []string{"leaves/0?branch=zz", "leaves/0?branch=03ff", "leaves/0?from=-1", "horizons/0?nonce=1", "names/shop?packed=maybe"} {
			call(t, g, "GET /v1/"+bad, "", 400, new(any))
		}
		call(t, g, "GET /v1/leaves/2", "", 404, new(any))
		call(t, g, "GET /v1/leaves/0?from=9223372036854775807", "", 503, new(any))
	})
}

// A nosyConn notes the hashes that a server is asked for.
type nosyConn struct {
	transport.Conn
	asked *sync.Map
}

func (c nosyConn) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if ask, ok := m.(*wire.Ask); ok {
		c.asked.Store(ask.Names[0], true)
	}
	return m, err
}

func TestAPlainRequestShowsNoOperatorAFreeName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var asked sync.Map
		cluster := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return nosyConn{conn, &asked} }
		}})
		g := serve(t, New(cluster.Client(), nil), admit.Default())
		isShown := func() bool { _, shown := asked.Load(record.HashName("wanted.ark")); return shown }
		var view lookupView
		if call(t, g, "GET /v1/names/wanted", "", 200, &view); view.State != "absent" || !view.Fresh || isShown() {
			t.Fatalf("the name is %s, fresh: %v, and shown: %v", view.State, view.Fresh, isShown())
		}
		for path, status := range map[string]int{"v1/names/wanted/history": 200, "v1/names/wanted/records": 404, "rdap/domain/wanted.ark": 404} {
			if call(t, g, "GET /"+path, "", status, new(any)); isShown() {
				t.Fatalf("%s shows the name", path)
			}
		}
		if call(t, g, fmt.Sprintf("GET /v1/names/wanted?nonce=%032d", 1), "", 200, &view); !isShown() {
			t.Error("the test cannot see what servers are asked")
		}
	})
}

func TestLeavesArePricedByTheirSize(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g, began := serve(t, New(inproc.StartSimulated(t, inproc.Options{}).Client(), nil), admit.Default()), time.Now()
		for range 150 {
			call(t, g, "GET /v1/leaves/0?branch=00", "", 200, new(any))
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("150 small branches take %v of simulated time", took)
		}
	})
	var large cert.CertifiedCheckpoint
	large.Names = 1 << 20
	if price := priceOf([]crowd.Branch{{Depth: 3}}, &large); price != subtreeCost {
		t.Errorf("an eighth of a million names costs %d", price)
	}
}
