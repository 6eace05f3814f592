package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// A seat fines the address that sends it a bad signature, and takes all of a gateway's callers for one address. So a gateway must
// not pass on a forgery. Here one stranger keeps within all of its own budgets, and hangs up before it can be fined itself.
func TestOneStrangersForgeriesDoNotShutAGatewayOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits := admit.Default()
		cluster := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		owner, direct := record.GenerateKey(), cluster.ClientWith(client.Config{Dial: cluster.DialFrom(1)})
		v := direct.Verifier()
		first := must(direct.Claim(t.Context(), "a", record.Sole(owner.Public()), nil, owner)).Certified.Record

		network := new(wan.Memory)
		listener, handler := network.Listen(), New(cluster.ClientWith(client.Config{Dial: cluster.DialFrom(2)}), nil)
		go Serve(t.Context(), listener, handler, limits, nil)
		post := func(from byte, patience time.Duration, path, body string) string {
			caller := http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return network.Dial(ctx, netip.AddrFrom4([4]byte{127, 0, 2, from}), listener.Addr().String())
			}}}
			response, err := caller.Post("http://gateway/v1/"+path, "", strings.NewReader(body))
			if err != nil {
				return err.Error()
			}
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				return strings.TrimSpace(string(text))
			}
			return ""
		}
		const stranger, honest = 1, 2
		second := newUpdate(v, first, "; second", owner)
		if problem := post(honest, time.Minute, "records", submission(second.Bytes())); problem != "" {
			t.Fatal(problem)
		}

		for round := range 8 {
			var forging sync.WaitGroup
			for i := range 150 {
				next := second.Next()
				next.Data = fmt.Appendf(nil, "; %d %d", round, i)
				forged := must(next.With(make([]record.OwnerSignature, 1)))
				forging.Go(func() { post(stranger, 8*time.Millisecond, "records", submission(forged.Bytes())) })
			}
			forging.Wait()
			time.Sleep(time.Second)
		}

		if problem := post(honest, time.Minute, "records", submission(newUpdate(v, second, "; third", owner).Bytes())); problem != "" {
			t.Errorf("another caller's update fails: %s", problem)
		}
		if problem := post(honest, time.Minute, "claims", sealed(v, newClaim(v, "b.ark", owner), "")); problem != "" {
			t.Errorf("another caller's claim fails: %s", problem)
		}
	})
}

// A request to a seat's own mirror costs no handshake, and its sender is no gateway, so it has no excuse for a forged claim.
func TestAForgerOfClaimsIsFinedByASeatsOwnMirror(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, limits := inproc.StartSimulated(t, inproc.Options{Mirrors: 1, Certified: true}), admit.Default()
		limits.Claims = 10
		c := cluster.Client()
		g, v := serve(t, New(c, cluster.Seats[0]), limits), c.Verifier()
		forged := must(newClaim(v, "a.ark", record.GenerateKey()).With([]record.OwnerSignature{{}}))
		call(t, g, "POST /v1/claims", sealed(v, forged, ""), 422, new(any))
		call(t, g, "POST /v1/claims", sealed(v, forged, ""), 503, new(any))
	})
}
