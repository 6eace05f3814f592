package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// A change of roster gets changeAttempt for each try, and changePatience at the end of a run.
	changeAttempt  = 10 * time.Second
	changePatience = time.Minute
	// clerkNumber gives the client that submits a change an address far from those of the crowd.
	clerkNumber = 700_000
)

// A clerk makes the changes of roster, one after another. It works apart from the other faults, because liars may hold
// a change up for as long as they can, and the other faults must keep their times.
type clerk struct {
	ctx     context.Context
	dismiss context.CancelFunc
	idle    chan struct{}  // closed once the last change that was asked for has ended
	roster  *roster.Roster // the newest; only the change in progress uses it
	changes []*report.RosterChange
}

func newClerk(first *roster.Roster) *clerk {
	k := &clerk{idle: make(chan struct{}), roster: first}
	k.ctx, k.dismiss = context.WithCancel(context.Background())
	close(k.idle)
	return k
}

// finish waits for the changes that have been asked for, and gives up those that take longer than patience.
func (k *clerk) finish(patience time.Duration) {
	timer := time.AfterFunc(patience, k.dismiss)
	defer timer.Stop()
	<-k.idle
}

// AwaitRoster waits for the changes of roster that the faults asked for. Crashes tells of any that it gave up.
func (c *Cluster) AwaitRoster(ctx context.Context) {
	stop := context.AfterFunc(ctx, c.clerk.dismiss)
	defer stop()
	c.clerk.finish(changePatience)
}

// replaceKey begins to give a seat a new key.
func (c *Cluster) replaceKey(seat int) {
	asked := time.Now()
	change := &report.RosterChange{Operator: seat, At: asked.Sub(c.began).Seconds()}
	c.clerk.changes = append(c.clerk.changes, change)
	before, done := c.clerk.idle, make(chan struct{})
	c.clerk.idle = done
	go func() {
		defer close(done)
		<-before
		keyPath, err := c.changeRoster(c.clerk.ctx, seat)
		change.Seconds, change.Finished = time.Since(asked).Seconds(), err == nil
		if err == nil {
			err = c.handOver(seat, keyPath)
		}
		if err != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.crashes = append(c.crashes, fmt.Errorf("replacing the key of operator %d: %w", seat, err))
		}
	}()
}

// changeRoster makes a key, and has the registry certify that it holds a seat.
func (c *Cluster) changeRoster(ctx context.Context, seat int) (keyPath string, err error) {
	keyPath, change, err := rig.NewKey(c.Dir, c.Genesis.ID(), c.clerk.roster, seat, c.Workload.OfflineKeys(c.Workload.Size().Quorum()))
	if err != nil {
		return "", err
	}
	matrix, err := wan.Read(c.WANPath, int(workload.Operators))
	if err != nil {
		return "", err
	}
	if err := submitChange(ctx, c.Genesis, wan.Links{Matrix: matrix, Packets: c.Packets}, seat, change); err != nil {
		return "", err
	}
	c.clerk.roster, err = roster.Parse(change)
	return keyPath, err
}

// GiveSecondKey makes a registry's first change of roster, which gives a seat to its second key. The change is the same wherever it is
// derived, so all of the seat's machines can make it at once, and each then knows when to start its newcomer.
func GiveSecondKey(ctx context.Context, w *workload.Workload, genesis *roster.Genesis, links wan.Links, seat int) error {
	change, err := rig.GiveSeat(genesis.ID(), genesis.Roster, seat, w.SecondKey(seat), w.OfflineKeys(w.Size().Quorum()))
	if err != nil {
		return err
	}
	return submitChange(ctx, genesis, links, seat, change)
}

// submitChange offers a change of roster from a client in a city, again and again until every shard has it.
func submitChange(ctx context.Context, genesis *roster.Genesis, links wan.Links, city int, change *record.Record) error {
	dial := links.Network(genesis).Dialer(wan.Host{Kind: wan.Client, City: city, Number: clerkNumber})
	submitter, err := client.Dial(ctx, client.Config{Reveal: true, Genesis: genesis, Memory: client.NoMemory, Dial: dial})
	if err != nil {
		return err
	}
	defer submitter.Close()
	for {
		attempt, cancel := context.WithTimeout(ctx, changeAttempt)
		_, err := submitter.ChangeRoster(attempt, change)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// handOver ends the processes that hold a seat's old key. The newcomer starts at the same addresses, with disks that are
// prepared as for a first start.
func (c *Cluster) handOver(seat int, keyPath string) error {
	c.harming.Lock()
	defer c.harming.Unlock()
	c.crash([]int{seat}, "of a newcomer")
	err := each(c.seat(seat), func(p *process) error {
		p.keyPath = keyPath
		return errors.Join(empty(p.Server.Dir), p.Server.Init(c.clerk.ctx, nil))
	})
	return errors.Join(err, c.restart([]int{seat}))
}
