package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/record"
)

type batchView struct {
	Results       []resultView `json:"results,omitzero"`
	Answers       []proofView  `json:"answers"`
	Nonce         string       `json:"nonce"`
	RosterChanges [][]byte     `json:"roster_changes"`
}

func freeNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("free-%d.ark", i))
	}
	return names
}

func batchOf(names ...string) string { return fmt.Sprintf(`{"names": %s}`, must(json.Marshal(names))) }

func TestABatchProvesEveryNameForTheCallersNonce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := inproc.StartSimulated(t, inproc.Options{Shards: 2}), record.GenerateKey()
		g, v := serve(t, New(cluster.Client(), nil), admit.Default()), cert.NewVerifier(cluster.Genesis)
		saved := must(cluster.Client().Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record
		names, nonce := append([]string{"shop.ark", "SHOP"}, freeNames(200)...), [16]byte{7}

		var view batchView
		call(t, g, fmt.Sprintf("POST /v1/lookups?nonce=%x", nonce), batchOf(names...), 200, &view)
		proven := map[string]*record.Record{}
		for _, proof := range view.Answers {
			ask, checkpoint, small := &cert.Ask{Nonce: nonce}, new(cert.CertifiedCheckpoint), new(packed.Answer)
			for _, place := range proof.Asked {
				ask.Names = append(ask.Names, record.HashName(names[place]))
			}
			must(0, codec.Decode(proof.Checkpoint, checkpoint))
			must(0, codec.Decode(proof.Packed, small))
			answer, err := small.Unpack(ask, checkpoint, nil, nil)
			reading := must(v.Answer(ask, must(answer, err)))
			for _, item := range answer.Items {
				must(reading.Fresh(&item))
				proven[names[proof.Asked[item.Position]]] = item.Record
			}
		}
		if len(proven) != len(names)-1 || proven["shop.ark"].Digest() != saved.Digest() {
			t.Errorf("%d of %d names are proven, and shop.ark is %v", len(proven), len(names)-1, proven["shop.ark"])
		}
		if len(view.Answers) > len(names)/10 {
			t.Errorf("%d names took %d answers, so they do not share their signatures", len(names), len(view.Answers))
		}
		for i, result := range view.Results[:len(names)] {
			if result.Name != must(record.Canonical(names[i])) || (result.State == "owned") != (i < 2) {
				t.Errorf("the result for %s is %+v", names[i], result)
			}
		}

		call(t, g, "POST /v1/lookups", `{"names": []}`, 200, new(any))
		call(t, g, "POST /v1/lookups", batchOf(freeNames(forwarding.MaxBatch+1)...), 413, new(any))
		for _, bad := range []string{"", "{}", `["a"]`, `{"names": "a"}`, batchOf("a", "b c")} {
			call(t, g, "POST /v1/lookups", bad, 400, new(any))
		}

		var leaves leavesView
		if call(t, g, "GET /v1/leaves/0?branch=0100&branch=0180", "", 200, &leaves); len(leaves.Subtrees) != 2 {
			t.Errorf("two branches gave %d subtrees", len(leaves.Subtrees))
		}
		call(t, g, "GET /v1/leaves/0?"+strings.Repeat("branch=00&", 65), "", 400, new(any))
	})
}

// The clock is simulated, so the rate is that of the budget, and not of this machine.
func TestTheDefaultLimitsAllowThousandsOfNamesASecondAndNoMore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const batches = 25
		cluster, body := inproc.StartSimulated(t, inproc.Options{}), batchOf(freeNames(forwarding.MaxBatch)...)
		c := cluster.Client() // The servers trust it, as a mirror trusts its own API.
		must(c.Lookup(t.Context(), "ready"))
		g, began := serve(t, New(c, nil), admit.Default()), time.Now()
		for served := 0; served < batches; {
			response := must(g.Do(must(http.NewRequest(http.MethodPost, "http://gateway/v1/lookups?packed=true", strings.NewReader(body)))))
			reply := must(io.ReadAll(response.Body))
			response.Body.Close()
			switch response.StatusCode {
			case http.StatusOK:
				served++
			case http.StatusTooManyRequests:
				time.Sleep(time.Second)
			default:
				t.Fatalf("%s: %.200s", response.Status, reply)
			}
		}
		budget, seconds := admit.Default().Requests*namesPerRequest, time.Since(began).Seconds()
		if names := float64(batches * forwarding.MaxBatch); names < 2000*seconds || names > budget*(1+seconds) {
			t.Errorf("one source had %.0f names in %.2f s", names, seconds)
		}
	})
}

func TestAnAddressThatHasSpentItsBatchesLeavesAnotherItsOwn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, body := inproc.StartSimulated(t, inproc.Options{}).Client(), batchOf(freeNames(forwarding.MaxBatch)...)
		must(c.Lookup(t.Context(), "ready"))
		p := &public{T: t, network: new(wan.Memory)}
		listener := p.network.Listen()
		p.addr = listener.Addr().String()
		go Serve(t.Context(), listener, New(c, nil), admit.Default(), nil)
		var greedy sync.WaitGroup
		var served atomic.Int64
		defer greedy.Wait()
		batches := int64(3 * admit.Default().Requests * namesPerRequest / forwarding.MaxBatch) // its budget for three seconds
		for range batches {
			greedy.Go(func() {
				if status, _ := p.ask(mob, time.Minute, "/v1/lookups?packed=true", body); status == http.StatusOK {
					served.Add(1)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		p.serves("/v1/lookups?packed=true", body)
		if served.Load() == batches {
			t.Error("the first address has not spent its budget")
		}
	})
}
