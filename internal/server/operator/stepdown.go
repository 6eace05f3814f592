package operator

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// StepDown prepares for an orderly stop, and should be called just before the context of Run is cancelled. If a leader
// just stopped, every claim would wait until its peers had noticed the silence. StepDown tells them at once, and
// returns when another seat leads, or after stepDownWithin. It is safe for concurrent use.
func (o *Operator) StepDown() {
	if o.Status().State != wire.Live {
		return
	}
	o.post(func() { o.node.StepDown() })
	for deadline := time.Now().Add(stepDownWithin); time.Now().Before(deadline); {
		if time.Sleep(lastWords); !o.snapshot.Load().needed {
			return
		}
	}
}

const (
	// stepDownWithin covers a change of leader across the world, with a lost packet at each step.
	stepDownWithin = 2 * time.Second
	// lastWords is time enough for the operator's last heartbeats and votes to be handed to the kernel.
	lastWords = 50 * time.Millisecond
)
