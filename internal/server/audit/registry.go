package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/catchup"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	// askTimeout is how long an operator has to show its rosters and checkpoint.
	askTimeout = 3 * time.Second
	// stallTimeout ends a download in which no operator serves the next page.
	stallTimeout = time.Minute
)

// ErrUnreachable means that the audit could not be made. It says nothing against the registry's contents.
var ErrUnreachable = errors.New("the operators did not answer")

type dialFunc = func(ctx context.Context, seat int) (transport.Conn, error)

// Registry audits one shard of a running registry, at the newest checkpoint that an operator shows. It takes v through
// any changes to the roster, and downloads the ledger into a temporary directory. tcp may be nil.
func Registry(ctx context.Context, v *cert.Verifier, shard int, tcp transport.DialFunc, progress Progress) (Report, error) {
	if shard < 0 || shard >= v.Shards() {
		return Report{}, fmt.Errorf("there is no shard %d", shard)
	}
	return running(ctx, v, shard, progress, dialer(v, shard, tcp))
}

func dialer(v *cert.Verifier, shard int, tcp transport.DialFunc) dialFunc {
	return func(ctx context.Context, seat int) (transport.Conn, error) {
		for {
			o := v.Roster().Operators[seat]
			conn, err := transport.Dialer{Registry: v.ID(), TCP: tcp, Rosters: v}.Dial(ctx, o.Addrs[shard], shard, o.Key)
			if err == nil || v.Roster().Operators[seat].Key == o.Key { // Otherwise it has just learned the seat's new key.
				return conn, err
			}
		}
	}
}

func running(ctx context.Context, v *cert.Verifier, shard int, progress Progress, dial dialFunc) (Report, error) {
	k, err := newest(ctx, v, shard, dial, 1)
	if err != nil {
		return Report{}, err
	}
	path, err := os.MkdirTemp("", "ark-audit-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(path)
	dir, err := disk.OpenDir(path)
	if err != nil {
		return Report{}, err
	}
	defer dir.Close()
	l, err := ledger.Open(dir, v, shard)
	if err != nil {
		return Report{}, err
	}
	defer l.Close()
	if err := download(ctx, l, v, k, dial, progress); err != nil {
		return Report{}, err
	}
	return verify(ctx, dir, v, k, progress)
}

// newest asks every operator for its checkpoint, and checks that no two certified ones clash. At least so many must show one.
func newest(ctx context.Context, v *cert.Verifier, shard int, dial dialFunc, least int) (*cert.CertifiedCheckpoint, error) {
	shown, errs := make([]*cert.CertifiedCheckpoint, v.Size()), make([]error, v.Size())
	known := v.Roster()
	var asking sync.WaitGroup
	for seat := range shown {
		asking.Go(func() { shown[seat], errs[seat] = ask(ctx, v, shard, dial, seat) })
	}
	asking.Wait()
	if v.Roster() != known { // The quickest replies were judged by keys that may have been retired since.
		return newest(ctx, v, shard, dial, least)
	}
	var best *cert.CertifiedCheckpoint
	answered := 0
	for seat, k := range shown {
		if k == nil {
			continue
		}
		answered++
		for _, other := range shown[:seat] {
			if other != nil && clash(v, &other.Checkpoint, &k.Checkpoint) {
				return nil, fmt.Errorf("%w: checkpoints %d and %d are both certified, and contradict each other", cert.ErrInvalid, other.Number, k.Number)
			}
		}
		if best == nil || k.Number > best.Number {
			best = k
		}
	}
	if best == nil {
		return nil, fmt.Errorf("%w: %v", ErrUnreachable, errs[0])
	}
	if answered < least {
		return nil, fmt.Errorf("%w: %d of the %d needed show a checkpoint", ErrUnreachable, answered, least)
	}
	return best, nil
}

// clash reports whether two checkpoints cannot be of one history. A shard makes new checkpoints even when it is
// idle, so two operators that are asked at once often show different numbers.
func clash(v *cert.Verifier, a, b *cert.Checkpoint) bool {
	if a.Number > b.Number {
		a, b = b, a
	}
	switch {
	case a.Number == b.Number:
		return *a != *b
	case v.RestartBetween(a.Shard, a.Number, b.Number) != nil:
		return false
	case a.Number+1 == b.Number && b.Prev != a.Digest():
		return true
	}
	return a.Pages > b.Pages || a.Pages == b.Pages && (a.LogRoot != b.LogRoot || a.Root != b.Root)
}

func ask(ctx context.Context, v *cert.Verifier, shard int, dial dialFunc, seat int) (*cert.CertifiedCheckpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := dial(ctx, seat)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Send(&wire.GetRosters{ID: 1, After: v.Handed()}) // All that is hearsay, since it may be a forged branch.
	conn.Send(&wire.Follow{})
	var k *cert.CertifiedCheckpoint
	for rosters := false; k == nil || !rosters; {
		m, err := conn.Recv()
		switch m := m.(type) {
		case *wire.Rosters:
			rosters, err = true, v.Follow(m.Changes...)
		case *wire.Checkpoint:
			k = m.Certified
		}
		if err != nil {
			return nil, err
		}
	}
	if err := v.Checkpoint(k, shard); err != nil {
		return nil, err
	}
	return k, nil
}

func download(ctx context.Context, l *ledger.Ledger, v *cert.Verifier, k *cert.CertifiedCheckpoint, dial dialFunc, progress Progress) error {
	fetcher := catchup.New(l, dial, int(v.Size()), -1, nil)
	defer fetcher.Close()
	done := make(chan error, 1)
	go func() { done <- fetcher.Reach(ctx, k) }()
	for had, moved := uint64(0), time.Now(); time.Since(moved) < stallTimeout; {
		select {
		case err := <-done:
			return err
		case <-time.After(100 * time.Millisecond):
		}
		if have := l.Held(); have != had || have == k.Pages {
			had, moved = have, time.Now()
		}
		progress.tell(Downloading, had, k.Pages)
	}
	return fmt.Errorf("%w: none serves page %d", ErrUnreachable, l.Held())
}
