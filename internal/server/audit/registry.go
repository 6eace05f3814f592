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
	"github.com/ark-registry/ark/roster"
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

// EachShard calls audit for every shard, which returns the checkpoint that it has audited. The operators of one shard may bring changes of
// roster which show that another's checkpoint was made up by retired keys. That shard is then audited again.
func EachShard(v *cert.Verifier, audit func(shard int) (*cert.CertifiedCheckpoint, error)) ([]*cert.CertifiedCheckpoint, error) {
	checkpoints := make([]*cert.CertifiedCheckpoint, v.Shards())
	for shard := 0; shard < len(checkpoints); {
		if v.Credible(checkpoints[shard], shard) == nil {
			shard++
			continue
		}
		k, err := audit(shard)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		checkpoints[shard], shard = k, 0
	}
	return checkpoints, nil
}

// Registry audits one shard of a running registry, at the newest checkpoint that an operator shows. More operators must answer than can
// lie. It takes v through any changes to the roster, and downloads the ledger into a temporary directory. tcp may be nil.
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
	k, err := fetch(ctx, l, v, shard, dial, v.Size().OneHonest, progress)
	if err != nil {
		return Report{}, err
	}
	return verifyStored(ctx, dir, v, k, progress)
}

var errRosterChanged = errors.New("the roster has changed")

// fetch brings a ledger to the newest checkpoint that at least so many operators' answers show, and returns the ledger's checkpoint. Whatever
// was said or fetched before a change of roster may be the work of retired keys, so at each one it judges the ledger again, and starts over.
func fetch(ctx context.Context, l *ledger.Ledger, v *cert.Verifier, shard int, dial dialFunc, least func() int, progress Progress) (*cert.CertifiedCheckpoint, error) {
	for {
		known := v.Roster()
		if _, err := l.Disown(); err != nil {
			return nil, err
		}
		k, err := newest(ctx, v, shard, dial, least())
		if err == nil {
			err = download(ctx, l, v, known, k, dial, progress)
		}
		if v.Roster() != known {
			continue
		}
		if err != nil {
			return nil, err
		}
		return l.Checkpoint(), nil
	}
}

// newest asks every operator for its checkpoint, and checks that no two certified ones clash. At least so many must show one, and a quorum
// if none is beyond checkpoint 0, which anyone can show and which says that no name has ever been claimed.
func newest(ctx context.Context, v *cert.Verifier, shard int, dial dialFunc, least int) (*cert.CertifiedCheckpoint, error) {
	shown, errs := make([]*cert.CertifiedCheckpoint, v.Size()), make([]error, v.Size())
	var asking sync.WaitGroup
	for seat := range shown {
		asking.Go(func() { shown[seat], errs[seat] = ask(ctx, v, shard, dial, seat) })
	}
	asking.Wait()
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
		if best == nil || ledger.Precedes(best, k) {
			best = k
		}
	}
	if best == nil {
		return nil, fmt.Errorf("%w: %v", ErrUnreachable, errs[0])
	}
	if best.Number == 0 {
		least = v.Size().Quorum()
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
	if err := v.Credible(k, shard); err != nil {
		return nil, err
	}
	return k, nil
}

// download fetches a checkpoint that was credible under a roster, for as long as that is the newest.
func download(ctx context.Context, l *ledger.Ledger, v *cert.Verifier, known *roster.Roster, k *cert.CertifiedCheckpoint, dial dialFunc, progress Progress) error {
	if v.Roster() != known {
		return errRosterChanged
	}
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
		if v.Roster() != known {
			return errRosterChanged
		}
		if have := l.Held(); have != had || have == k.Pages {
			had, moved = have, time.Now()
		}
		progress.tell(Downloading, had, k.Pages)
	}
	return fmt.Errorf("%w: none serves page %d", ErrUnreachable, l.Held())
}
