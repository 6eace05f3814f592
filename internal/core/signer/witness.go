package signer

import (
	"slices"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A Witness knows what an operator must tell readers: the names for which it has endorsed something that an older checkpoint
// lacks. It is safe for concurrent use, so a statement takes no turn of the node.
type Witness struct {
	mu       sync.RWMutex
	roster   uint64 // of the epoch, or 0 while the operator may sign no statement
	floor    uint64 // a checkpoint that holds everything else that the operator has endorsed
	newest   uint64 // the operator's own checkpoint
	endorsed map[record.NameHash]endorsed
	landings []landing // oldest first
}

type endorsed struct {
	version uint64
	landed  uint64 // a checkpoint that holds it, or 0
}

type landing struct {
	checkpoint uint64
	records    []*record.Record
}

// Reset stops the statements, and starts afresh from a checkpoint. Before Open, Note must be told of every endorsement that
// still counts and that the checkpoint lacks.
func (w *Witness) Reset(checkpoint uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster, w.floor, w.newest = 0, checkpoint, checkpoint
	w.endorsed, w.landings = map[record.NameHash]endorsed{}, nil
}

// Open lets the operator sign statements, in an epoch of this roster.
func (w *Witness) Open(roster uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster = roster
}

// Note must be told of each record before its endorsement is sent.
func (w *Witness) Note(records ...*record.Record) {
	w.inSteps(records, func(name record.NameHash, version uint64) {
		if version > w.endorsed[name].version {
			w.endorsed[name] = endorsed{version: version}
		}
	})
}

// Land notes that the operator has reached a checkpoint, which adds these records. A mirror may lag by as many checkpoints as
// are remembered, and still be answered relative to its own.
func (w *Witness) Land(checkpoint uint64, records []*record.Record, remembered int) {
	w.inSteps(records, func(name record.NameHash, version uint64) {
		if w.endorsed[name].version == version {
			w.endorsed[name] = endorsed{version, checkpoint}
		}
	})
	var oldest landing
	w.mu.Lock()
	// A checkpoint that adds nothing is not counted, or an idle registry would leave a mirror behind in a few seconds.
	if w.newest = checkpoint; len(records) > 0 {
		w.landings = append(w.landings, landing{checkpoint, records})
	}
	if len(w.landings) > remembered {
		oldest, w.landings[0], w.landings = w.landings[0], landing{}, w.landings[1:]
		w.floor = oldest.checkpoint
	}
	w.mu.Unlock()
	w.inSteps(oldest.records, func(name record.NameHash, _ uint64) {
		if w.endorsed[name].landed == oldest.checkpoint {
			delete(w.endorsed, name)
		}
	})
}

// inSteps calls change for each record under the lock, which it lets go now and then. In a landrush a checkpoint has so many
// records that statements and endorsements would otherwise wait for tens of milliseconds.
func (w *Witness) inSteps(records []*record.Record, change func(name record.NameHash, version uint64)) {
	for some := range slices.Chunk(records, cert.MaxWinners) {
		w.mu.Lock()
		for _, r := range some {
			change(r.Slot().Name, r.Version)
		}
		w.mu.Unlock()
	}
}

// fill gives a statement its checkpoint and its exceptions. It returns the roster under which the witness was opened.
func (w *Witness) fill(s *cert.Statement, q *cert.Question) (roster uint64, open bool) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	s.Checkpoint = min(max(q.Checkpoint, w.floor), w.newest)
	for ask := range q.Asks {
		for position, name := range q.Asks[ask].Names {
			if e, ok := w.endorsed[name]; ok && (e.landed == 0 || e.landed > s.Checkpoint) {
				s.Exceptions = append(s.Exceptions, cert.Exception{Ask: ask, Position: position, Version: e.version})
			}
		}
	}
	return w.roster, w.roster != 0
}
