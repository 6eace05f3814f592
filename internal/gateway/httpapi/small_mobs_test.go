package httpapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// A gateway allows each caller as many claims as a seat allows the whole gateway. Both rates are scaled down here, to keep the test small.
func TestAFewCallersCannotSpendAGatewaysBudgetAtASeat(t *testing.T) { claimBesideAMob(t, 4) }

func TestAGatewaySharesOutABudgetAtASeatThatIsLowerThanItsOwnLimit(t *testing.T) {
	claimBesideAMob(t, admit.Default().Claims)
}

// claimBesideAMob has a gateway that allows each caller so many claims a second send them to a seat that allows it four.
func claimBesideAMob(t *testing.T, perCaller float64) {
	simulate(t, func(t *testing.T) {
		const mob, modest = 8, 10
		limits := admit.Default()
		limits.Claims = 4
		cluster := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		network, c, key := new(wan.Memory), cluster.ClientWith(client.Config{Dial: cluster.DialFrom(2)}), record.GenerateKey()
		listener := network.Listen()
		gateway := limits
		gateway.Claims = perCaller
		go Serve(t.Context(), listener, New(c, nil), gateway, nil)
		var names, refused atomic.Int64
		claimFrom := func(host byte) (saved bool) {
			caller := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return network.Dial(ctx, netip.AddrFrom4([4]byte{127, 0, 2, host}), listener.Addr().String())
			}}}
			body := sealed(c.Verifier(), newClaim(c.Verifier(), fmt.Sprintf("n%d.ark", names.Add(1)), key), `, "seat": 0`)
			response := must(caller.Post("http://gateway/v1/claims", "", strings.NewReader(body)))
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
		claimModestly := func() {
			for host := range byte(modest) {
				if time.Sleep(530 * time.Millisecond); !claimFrom(100 + host) {
					refused.Add(1)
				}
			}
		}
		if claimModestly(); refused.Load() > 0 {
			t.Fatal("claims fail without a mob")
		}

		pressing, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		defer callers.Wait()
		defer stop()
		callers.Go(func() {
			for n := 0; pressing.Err() == nil; n++ {
				callers.Go(func() { claimFrom(byte(1 + n%mob)) })
				time.Sleep(time.Second / time.Duration(mob*limits.Claims))
			}
		})
		if claimModestly(); refused.Load() > 0 {
			t.Errorf("%d of %d callers with one claim each were refused", refused.Load(), modest)
		}
	})
}

func TestAGatewaysLimitForOneCallerDoesNotBindThemAll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const callers = 30
		limits := admit.Default()
		limits.Claims = 2
		network, c := new(wan.Memory), inproc.StartSimulated(t, inproc.Options{}).Client()
		listener := network.Listen()
		go Serve(t.Context(), listener, New(c, nil), limits, nil)
		time.Sleep(5 * time.Second)
		var refused atomic.Int64
		var all sync.WaitGroup
		for host := range byte(callers) {
			all.Go(func() {
				if !postClaim(c, network, listener, int(host), 0) {
					refused.Add(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		if all.Wait(); refused.Load() > 0 {
			t.Errorf("%d of %d callers with one claim each were refused", refused.Load(), callers)
		}
	})
}

// postClaim has one of many addresses post its only claim, and reports whether that has an outcome.
func postClaim(c *client.Client, network *wan.Memory, gateway net.Listener, host, seat int) bool {
	caller := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return network.Dial(ctx, netip.AddrFrom4([4]byte{127, 0, byte(2 + host>>8), byte(host)}), gateway.Addr().String())
	}}}
	body := sealed(c.Verifier(), newClaim(c.Verifier(), fmt.Sprintf("n%d.ark", host), record.GenerateKey()), fmt.Sprintf(`, "seat": %d`, seat))
	response := must(caller.Post("http://gateway/v1/claims", "", strings.NewReader(body)))
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestACrowdAtASeatWithALowLimitHoldsUpNoOtherSeatsClaims(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const crowd = 500
		limits := admit.Default()
		limits.Claims = 10
		cluster := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		network, c := new(wan.Memory), cluster.ClientWith(client.Config{Dial: cluster.DialFrom(2)})
		listener := network.Listen()
		go Serve(t.Context(), listener, New(c, nil), admit.Default(), nil)
		time.Sleep(5 * time.Second)
		var slow atomic.Int64
		var all sync.WaitGroup
		for host := range crowd {
			all.Go(func() {
				if began := time.Now(); !postClaim(c, network, listener, host, 0) && time.Since(began) > time.Second {
					slow.Add(1)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		if began := time.Now(); !postClaim(c, network, listener, crowd, 1) || time.Since(began) > time.Second {
			t.Errorf("a claim for another seat has failed, or been late: it took %v", time.Since(began))
		}
		if all.Wait(); slow.Load() > 0 {
			t.Errorf("%d refusals took over a second", slow.Load())
		}
	})
}
