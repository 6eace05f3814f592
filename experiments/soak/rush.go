package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

const (
	rushClients = 26
	rushLimit   = 30 * time.Second
)

var mostWaiting = flag.Int64("waiting", 20000, "the most names of a flood that are under way at once")

func isOurs(r *record.Record) bool { _, ok := secret[r.Owner.Keys[0]]; return ok }

// claimPlain claims for one key, which is the cheapest write.
func claimPlain(cl *client.Client, name string, key record.PrivateKey) (*record.Record, error) {
	return write("claim", name, rushLimit, func(ctx context.Context) (*client.Outcome, error) {
		return cl.Claim(ctx, name, record.Sole(key.Public()), fmt.Appendf(nil, "@ TXT \"t%d\"\n", serial.Add(1)), key)
	})
}

// rush claims new names at the rate of the step "flood", whatever the answers. A tenth have a rival, a quarter are then edited, and
// a tenth are read back at once by another client.
func rush() {
	var crowd []*client.Client
	for i := range rushClients {
		crowd = append(crowd, newClient(3000+4*i))
	}
	var waiting atomic.Int64
	one := func() {
		defer waiting.Add(-1)
		cl, name := anyOf(crowd), newName()
		if rand.IntN(10) == 0 {
			workers.Go(func() { claimPlain(anyOf(crowd), name, anyOf(pool)) })
		}
		r, err := claimPlain(cl, name, anyOf(pool))
		if err == nil && rand.IntN(4) == 0 {
			_, err = set(cl, r, rushLimit)
		}
		if err == nil && rand.IntN(10) == 0 {
			lookup(anyOf(crowd), name)
		}
	}
	for tick := time.Tick(20 * time.Millisecond); !stopping.Load(); <-tick {
		for range min(flooding.Load()/50, *mostWaiting-waiting.Load()) {
			waiting.Add(1)
			workers.Go(one)
		}
	}
}

var attacking bool

// writeWorkload writes the file from which the lab's liars take their orders as they start.
func writeWorkload(attack bool) {
	var liars []any
	from := map[bool]int{false: 86400}[attack]
	for _, text := range strings.Fields(*liarText) {
		seat, how, _ := strings.Cut(text, "=")
		liars = append(liars, map[string]any{"operator": atoi(seat), "behaviours": strings.Split(how, ","), "from_s": from})
	}
	file := map[string]any{"name": "soak", "seed": 1, "liars": liars, "preload_names": 8, "floods": *lanes}
	must(os.WriteFile(path("workload.json"), get(json.Marshal(file)), 0o644))
}

func liarNodes() (list []*node) {
	for _, n := range current() {
		if n.liar {
			list = append(list, n)
		}
	}
	return list
}

// setLiars restarts the liars, to attack or to behave.
func setLiars(attack bool) {
	if attack != attacking {
		reportLiars()
		attacking = attack
		writeWorkload(attack)
		end(syscall.SIGTERM, liarNodes()...)
		start(liarNodes()...)
	}
}

// reportLiars shows that the liars take part, and lie.
func reportLiars() {
	line := ""
	for _, n := range liarNodes() {
		var account struct {
			State string
			Lies  map[string]int
		}
		if reply, err := admin.Get(fmt.Sprintf("http://%s:%d/", addrOf(n.host), n.port+1000)); err == nil {
			json.NewDecoder(reply.Body).Decode(&account)
			reply.Body.Close()
		}
		line += fmt.Sprintf(" %d %s %v;", n.seat, account.State, account.Lies)
	}
	if line != "" && attacking {
		say("liars:%s", line)
	}
}

// outageSince is when fewer than nine operators were last found running, in a registry of one shard. It is nil otherwise.
var outageSince atomic.Pointer[time.Time]

func noteOutage() {
	running := 0
	for seat := range 13 {
		if n := ops[seat][0]; n.up() && !n.paused {
			running++
		}
	}
	if now := time.Now(); running < 9 && *shards == 1 {
		outageSince.CompareAndSwap(nil, &now)
	}
}

// outsideOutages takes a call that has succeeded, which takes nine operators.
func (c *call) outsideOutages(what string) {
	if since := outageSince.Load(); since != nil && c.began.After(*since) || planted("outage") {
		violation(what+" in an outage", "%s %s", c.kind, c.name)
	}
}

// checkpointed is the latest record of this load that a feed has brought, and so is under a certified checkpoint.
var checkpointed atomic.Pointer[record.Record]

func noteCheckpointed(r *record.Record) {
	if r.Name[0] == 'n' {
		checkpointed.Store(r)
	}
}

// pester asks an operator that has started on an old or empty disk, and nobody else, for a record that need not be fresh. Its first
// answer must have all that was under a checkpoint before it started.
func pester(n *node, dead <-chan struct{}) {
	want := checkpointed.Load()
	if want == nil || record.HashName(want.Name).Shard(*shards) != n.shard {
		return
	}
	cl := get(client.Dial(context.Background(), client.Config{Genesis: genesis, Memory: client.NoMemory, Reveal: true, Mirrors: []string{n.addr()},
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != n.addr() {
				return nil, syscall.ENETUNREACH
			}
			return dialer(4000).DialContext(ctx, "tcp", addr)
		}}))
	defer cl.Close()
	for !stopping.Load() {
		ctx, cancel := within(time.Second)
		got, err := cl.LookupStale(ctx, want.Name)
		cancel()
		if err == nil {
			if count("P17 and P18 first answers"); got.Record == nil || got.Record.Version < want.Version || planted("old") {
				violation("P17 and P18 old answer", "%s lacks %s v%d", n.name, want.Name, want.Version)
			}
			return
		}
		select {
		case <-dead:
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}
