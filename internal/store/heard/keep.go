package heard

import (
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
)

const (
	// hungAfter is how long a change of roster waits for the disk. Until it is followed, no honest server's answer counts.
	hungAfter = 10 * time.Second
	// againAfter is the pause between attempts on a disk that has failed.
	againAfter = 5 * time.Second
)

var errHung = errors.New("the disk does not answer")

// A keeper stores what one Verifier hears.
type keeper struct {
	verifier *cert.Verifier
	store    func([]*cert.Certified) error
	turn     chan struct{} // holds a token during a call of store

	mu      sync.Mutex
	again   *time.Timer
	stopped bool
}

// Keep has v give each change of roster to store before it follows it. To refuse a change that cannot be stored would leave v with
// retired keys. So if store fails or hangs, warn is told, the change is followed, and store is tried again until it works.
// stop ends all that, and stores the changes once more.
func Keep(v *cert.Verifier, store func([]*cert.Certified) error, warn func(error)) (stop func() error) {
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

// attemptBriefly leaves an attempt to go on by itself after hungAfter.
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
	if err == nil || errors.Is(err, cert.ErrForked) { // A fork has been stored.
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
