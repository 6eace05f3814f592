package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/roster"
)

// Work is the part of an operator's counters that a report shows.
type Work struct {
	Won      uint64 `json:"won"`
	FastPath uint64 `json:"early"`
	Views    uint64 `json:"views"`
	Epochs   uint64 `json:"epochs"`
}

func (w Work) plus(v Work) Work {
	return Work{w.Won + v.Won, w.FastPath + v.FastPath, w.Views + v.Views, w.Epochs + v.Epochs}
}

// flatten returns those of an operator's causes that have occurred, under names such as "lookups/link".
func flatten(c operator.Causes) report.Counts {
	return flattenKinds(map[string]report.Counts{"views": c.Views, "complaints": c.Complaints, "writes": c.Writes, "lookups": c.Lookups})
}

func flattenKinds(kinds map[string]report.Counts) report.Counts {
	flat := report.Counts{}
	for kind, counts := range kinds {
		for why, count := range counts {
			if count > 0 {
				flat[kind+"/"+why] = count
			}
		}
	}
	return flat
}

// An Account is what one server has spent and done, across all its restarts.
type Account struct {
	Stats
	Shard  int // or -1 for a standalone mirror
	Number int // its seat, or its place among the mirrors
	Honest bool
}

// Accounts has every server of a cluster, always in the same order.
type Accounts []Account

// Accounts returns the servers' accounts so far.
func (c *Cluster) Accounts() (all Accounts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.processes {
		a := Account{Stats: p.total(), Shard: -1, Number: p.Server.Mirror, Honest: c.honest(p)}
		if p.isOperator() {
			a.Shard, a.Number = p.Server.Shard, p.Server.Seat
		}
		all = append(all, a)
	}
	return all
}

// Usage adds up the processor time and the bytes on the wire.
func (all Accounts) Usage() (cpu, bytes report.ByRole) {
	honest := 0.0
	for _, a := range all {
		if a.Shard < 0 {
			cpu.Mirrors, bytes.Mirrors = cpu.Mirrors+a.CPU, bytes.Mirrors+float64(a.Wire)
			continue
		}
		cpu.Operators, bytes.Operators = cpu.Operators+a.CPU, bytes.Operators+float64(a.Wire)
		if a.Honest {
			cpu.HonestOperator += a.CPU
		}
		if a.Honest && a.Shard == 0 {
			honest++
		}
	}
	cpu.HonestOperator /= max(honest, 1)
	return cpu, bytes
}

// ReportWork adds to a report what the logs have done since the earlier accounts. An operator misses what happens while it is
// down, so each figure is the highest that any honest operator of the shard has counted. The causes are added up over the honest servers.
func (all Accounts) ReportWork(r *report.Report, earlier Accounts) {
	var shards [roster.MaxShards]Work
	for i, a := range all {
		if a.Honest && a.Shard >= 0 {
			most, now, then := &shards[a.Shard], a.Work, earlier[i].Work
			most.Won, most.FastPath = max(most.Won, now.Won-then.Won), max(most.FastPath, now.FastPath-then.FastPath)
			most.Views, most.Epochs = max(most.Views, now.Views-then.Views), max(most.Epochs, now.Epochs-then.Epochs)
		}
		if a.Honest {
			for cause, count := range a.Causes {
				if before := earlier[i].Causes[cause]; count > before {
					r.Causes.Add(report.Counts{cause: count - before})
				}
			}
		}
	}
	for _, w := range shards {
		r.DecidingRound.Add(report.Counts{report.FastPath: w.FastPath, report.Executed: w.Won - min(w.FastPath, w.Won)})
		r.Views, r.Epochs = r.Views+w.Views, r.Epochs+w.Epochs
	}
}

// accountPorts is how far above its own port a server without a supervisor gives its account, over HTTP. That is how a load on
// another machine learns what its writes have cost.
const accountPorts = 1000

func accountAddr(addr string) (host, port string) {
	host, port, _ = net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return host, strconv.Itoa(number + accountPorts)
}

func (s *Server) serveAccount(ctx context.Context, own net.Addr) {
	server := &http.Server{Addr: net.JoinHostPort(accountAddr(own.String())), ReadHeaderTimeout: time.Minute}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(s.latest.Load()) })
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		s.Log.Warn("reports will lack this server's costs", "err", err)
	}
}

// MeterBeside returns the Meter of a machine in a seat's city. Its link is the one that leads to the next seat.
func MeterBeside(genesis *roster.Genesis, seat int) report.Meter {
	operators := genesis.Roster.Operators
	return report.NewMeter(operators[(seat+1)%len(operators)].Addrs[0])
}

// A Poller keeps the accounts of a cluster on other machines.
type Poller struct {
	mu      sync.Mutex
	servers []*polled
}

type polled struct {
	process
	shard, number int
	honest        bool
}

// Poll asks every server for its account four times a second, until ctx ends.
func Poll(ctx context.Context, w *workload.Workload, genesis *roster.Genesis) *Poller {
	p := new(Poller)
	follow := func(addr string, shard, number int, honest bool) {
		s := &polled{shard: shard, number: number, honest: honest}
		p.servers = append(p.servers, s)
		go p.follow(ctx, s, "http://"+net.JoinHostPort(accountAddr(addr)))
	}
	for seat, o := range genesis.Roster.Operators {
		for shard, addr := range o.Addrs {
			follow(addr, shard, seat, w.Liar(seat) == nil)
		}
	}
	for number, addr := range genesis.Mirrors {
		follow(addr, -1, number, true)
	}
	return p
}

func (p *Poller) follow(ctx context.Context, s *polled, url string) {
	client := &http.Client{Timeout: 3 * time.Second, Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	for asking := true; asking; asking = Sleep(ctx, time.Now().Add(250*time.Millisecond)) {
		reply, err := client.Get(url)
		if err != nil {
			continue
		}
		var stats Stats
		err = json.NewDecoder(reply.Body).Decode(&stats)
		reply.Body.Close()
		if err != nil || stats.Started.IsZero() {
			continue
		}
		p.mu.Lock()
		if !stats.Started.Equal(s.stats.Started) {
			s.past = s.total()
		}
		s.stats = stats
		p.mu.Unlock()
	}
}

// Accounts returns the servers' accounts so far.
func (p *Poller) Accounts() (all Accounts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.servers {
		all = append(all, Account{s.total(), s.shard, s.number, s.honest})
	}
	return all
}

// Notes says whether the accounts are incomplete.
func (p *Poller) Notes() []string {
	silent := slices.DeleteFunc(p.Accounts(), func(a Account) bool { return a.CPU > 0 })
	if len(silent) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d servers gave no account, %d ports above their own, so the costs and the figures of the log leave them out", len(silent), accountPorts)}
}
