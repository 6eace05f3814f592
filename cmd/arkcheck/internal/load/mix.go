package load

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/record"
)

const maxPending = 2048

// Run begins rate actions a second, however the earlier ones fare, until stop is closed. Then it waits for them.
func (l *Load) Run(ctx context.Context, rate int, stop <-chan struct{}) {
	var pending sync.WaitGroup
	defer pending.Wait()
	room, act, watch := make(chan struct{}, maxPending), time.Tick(time.Second/time.Duration(rate)), time.Tick(time.Second/2)
	for {
		select {
		case <-stop:
			return
		case <-watch:
			pending.Go(func() { l.rec.Add(history.Event{Kind: history.Status, Start: l.rec.Now(), Operators: l.status(ctx)}) })
		case <-act:
			room <- struct{}{}
			pending.Go(func() { l.act(ctx); <-room })
		}
	}
}

func (l *Load) act(ctx context.Context) {
	c := l.intN(Clients)
	name, prev := l.hotName(l.intN(hotNames))
	switch dice := l.intN(100); {
	case dice < 50:
		l.lookup(ctx, c, history.Lookup, name)
	case dice < 54:
		l.lookup(ctx, c, history.Stale, name)
	case dice < 60:
		l.race(ctx, c, "claim", l.secretName(), nil, 1)
	case dice < 64:
		l.race(ctx, c, "race", l.secretName(), nil, Clients)
	case dice < 82 || prev == nil || prev.Owner.IsNobody():
		l.race(ctx, c, "change", name, prev, 1)
	case dice < 90:
		l.race(ctx, c, "double-sign", name, prev, 2)
	default:
		l.oddity(ctx, c, prev)
	}
}

// race sends rival records for one slot from neighbouring clients.
func (l *Load) race(ctx context.Context, c int, why, name string, prev *record.Record, rivals int) {
	var racers sync.WaitGroup
	for i := range rivals {
		r := l.sign(l.change(name, prev), prev)
		racers.Go(func() { l.write(ctx, (c+i)%Clients, why, r) })
	}
	racers.Wait()
}

// write sometimes gives up early. Otherwise another client looks at once, which is when a stale answer is likeliest.
func (l *Load) write(ctx context.Context, c int, why string, r *record.Record) {
	timeout := 5 * time.Second
	if l.intN(10) == 0 {
		timeout = time.Duration(l.intN(30)) * time.Millisecond
	}
	if l.submit(ctx, c, why, r, timeout) {
		l.lookup(ctx, (c+1)%Clients, history.Lookup, r.Name)
	}
}

// oddity does something rare or wrong to a name that has an owner.
func (l *Load) oddity(ctx context.Context, c int, prev *record.Record) {
	next := l.change(prev.Name, prev)
	switch l.intN(6) {
	case 0:
		next.Owner, next.Data = record.Owner{}, nil
		l.write(ctx, c, "release", l.sign(next, prev))
	case 1:
		l.write(ctx, c, "theft", l.steal(next, prev))
	case 2:
		l.write(ctx, c, "replay", prev)
	case 3:
		l.write(ctx, c, "late claim", l.sign(l.change(prev.Name, nil), nil))
	case 4: // rightly signed, but after a version that was never sent
		rival := l.sign(next, prev)
		l.write(ctx, c, "fork", l.sign(l.change(prev.Name, rival), rival))
	case 5: // if the child is refused for coming early, its parent's arrival must not revive it
		parent := l.sign(l.change(l.newName(), nil), nil)
		l.submit(ctx, c, "early", l.sign(l.change(parent.Name, parent), parent), time.Second)
		l.write(ctx, c, "claim", parent)
	}
}
