package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// behindRelays gives each seat three relays, which are also the mirrors of the genesis file. Each is its seat under another address.
func (d *fakeSeats) behindRelays() {
	operators := slices.Clone(d.roster.Operators)
	var mirrors []string
	for seat := range operators {
		for relay := range 3 {
			operators[seat].Relays = append(operators[seat].Relays, fmt.Sprintf("192.0.2.%d:%d", seat, 7001+relay))
		}
		mirrors = append(mirrors, operators[seat].Relays...)
	}
	d.roster = must(roster.New("test", operators))
	d.genesis = &roster.Genesis{Roster: d.roster, Mirrors: mirrors}
}

func (d *fakeSeats) dialAnyPort(ctx context.Context, addr string) (net.Conn, error) {
	host, _, _ := strings.Cut(addr, ":")
	return d.dial(ctx, host+":7000")
}

type dialInTrouble = func(*fakeSeats, context.Context, string) (net.Conn, error)

// troubles are the ways in which all the servers of a collapsed registry treat a call.
var troubles = map[string]dialInTrouble{
	"no packet arrives": func(_ *fakeSeats, ctx context.Context, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	},
	"no handshake begins": func(*fakeSeats, context.Context, string) (net.Conn, error) {
		time.Sleep(5 * hop)
		near, _ := net.Pipe()
		return near, nil
	},
	"calls are closed at once": func(*fakeSeats, context.Context, string) (net.Conn, error) {
		time.Sleep(5 * hop)
		near, far := net.Pipe()
		return near, far.Close()
	},
	"every place is taken": func(d *fakeSeats, _ context.Context, addr string) (net.Conn, error) {
		var seat int
		fmt.Sscanf(addr, "192.0.2.%d", &seat)
		time.Sleep(time.Duration(1+seat) * hop)
		near, far := net.Pipe()
		go func() {
			generous := func(transport.Remote) transport.Limits { return transport.Generous }
			if conn, err := transport.NewAcceptor(d.genesis.ID(), d.keys[seat], []int{0}, generous).Accept(context.Background(), far); err == nil {
				conn.Send(&wire.Full{RetryMS: 750})
				for err == nil {
					_, err = conn.Recv()
				}
				conn.Close()
			}
		}()
		return near, nil
	},
	"nothing is answered": (*fakeSeats).dialAnyPort,
}

// countDials returns how many a newcomer makes in half a minute, if it makes a call again a second after each has failed.
func countDials(t *testing.T, trouble dialInTrouble, call func(context.Context, *fakeSeats, *client.Client)) int64 {
	const lasts = 30 * time.Second
	d := newFakeSeats(t, 2*lasts)
	d.behindRelays()
	d.proofTakes = 2 * lasts
	var dials atomic.Int64
	c := d.clientOf(func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return trouble(d, ctx, addr)
	})
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		call(ctx, d, c)
	}
	return dials.Load()
}

func (d *fakeSeats) clientOf(dial func(context.Context, string) (net.Conn, error)) *client.Client {
	c := must(client.Dial(d.t.Context(), client.Config{Genesis: d.genesis, Memory: client.NoMemory, Reveal: true, Dial: dial}))
	d.t.Cleanup(func() { c.Close() })
	return c
}

// A crowd whose dials grew with the trouble would keep the registry in it.
func TestANewcomersDialsAreFewHoweverTheServersFail(t *testing.T) {
	calls := map[string]func(context.Context, *fakeSeats, *client.Client){
		"claim":  func(ctx context.Context, d *fakeSeats, c *client.Client) { c.Save(ctx, d.claim("a.ark")) },
		"lookup": func(ctx context.Context, _ *fakeSeats, c *client.Client) { c.Lookup(ctx, "a.ark") },
	}
	for trouble, dial := range troubles {
		for name, call := range calls {
			t.Run(name+" when "+trouble, func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					dials := countDials(t, dial, call)
					if t.Log(dials); dials > 300 {
						t.Errorf("it made %d dials", dials)
					}
				})
			})
		}
	}
}

func TestAClientThatHasSpentItsDialsStillSavesAWriteSoonAfterTheTrouble(t *testing.T) {
	for _, name := range []string{"no packet arrives", "no handshake begins", "calls are closed at once", "every place is taken"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d, over := newFakeSeats(t, 50*ms), time.Now().Add(20*time.Second)
				d.behindRelays()
				c := d.clientThat(func(ctx context.Context, addr string) (net.Conn, error) {
					if time.Now().Before(over) {
						return troubles[name](d, ctx, addr)
					}
					return d.dialAnyPort(ctx, addr)
				})
				for claim := d.claim("a.ark"); time.Since(over) < limits.ConnectTimeout+5*time.Second; {
					if _, err := c.Save(t.Context(), claim); err == nil {
						t.Log(time.Since(over))
						return
					}
				}
				t.Error("nothing is saved")
			})
		})
	}
}
