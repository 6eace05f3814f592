package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
)

// A program that acted on a change of roster and then forgot it would trust retired keys again. So each change is
// stored before it takes effect: by package members for a server, and by package heard for a reader. If the disk fails,
// a server stops, since others can serve in its place. Nobody can stand in for a reader, so it goes on, and warns.

const (
	// hungAfter is how long a reader waits for the disk before it follows a change of roster anyway. It cannot wait for
	// ever, since honest servers' answers verify only under the new roster.
	hungAfter = 10 * time.Second
	// againAfter is the pause between attempts on a disk that has failed.
	againAfter = 5 * time.Second
)

// WhileKeeping runs a server whose verifier follows a change of roster only once store has taken it. If store fails, the server is
// stopped, since it would otherwise go on under a roster that it knows to be out of date.
func WhileKeeping(ctx context.Context, v *cert.Verifier, store func([]*cert.Certified) error, serve func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var failure error
	v.Keep(func(changes []*cert.Certified) error {
		err := store(changes)
		if err != nil {
			failure = fmt.Errorf("storing roster %d: %w", len(changes)+1, err)
			stop()
		}
		return err
	})
	err := serve(ctx)
	v.Keep(nil) // This waits for a call that is under way.
	return errors.Join(failure, err)
}

var errHung = errors.New("the disk does not answer")

// A keeper stores the changes of roster that one Verifier follows, and retries after a failure.
type keeper struct {
	verifier *cert.Verifier
	store    func([]*cert.Certified) error
	turn     chan struct{} // holds a token during a call of store

	mu      sync.Mutex
	again   *time.Timer
	stopped bool
}

// Remember has a reader's Verifier give each change of roster to store before it follows it. If store fails or hangs,
// the change is followed anyway, or the reader would go on trusting retired keys. Then warn is called, and store is
// tried again until it works. stop ends the retries, and stores the changes once more.
func Remember(v *cert.Verifier, store func([]*cert.Certified) error, warn func(error)) (stop func() error) {
	k := &keeper{verifier: v, store: store, turn: make(chan struct{}, 1)}
	v.Keep(func(changes []*cert.Certified) error {
		if err := k.attemptBriefly(changes); err != nil {
			warn(err)
		}
		return nil
	})
	return func() error {
		v.Keep(nil)
		k.mu.Lock()
		if k.stopped = true; k.again != nil {
			k.again.Stop()
		}
		k.mu.Unlock()
		return k.attemptBriefly(v.Heard())
	}
}

// attemptBriefly tries to store the changes, and waits at most hungAfter. The attempt then goes on in the background.
func (k *keeper) attemptBriefly(changes []*cert.Certified) error {
	ended := make(chan error, 1)
	go func() { ended <- k.attempt(changes) }()
	select {
	case err := <-ended:
		return err
	case <-time.After(hungAfter):
		return errHung
	}
}

func (k *keeper) attempt(changes []*cert.Certified) error {
	k.turn <- struct{}{}
	err := k.store(changes)
	<-k.turn
	if err == nil || errors.Is(err, cert.ErrForked) { // ErrForked comes after the changes have been stored.
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.again != nil {
		k.again.Stop()
	}
	if !k.stopped {
		k.again = time.AfterFunc(againAfter, func() { _ = k.attempt(k.verifier.Heard()) })
	}
	return err
}
