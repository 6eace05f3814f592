package signer

import (
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// checkpointsRemembered is how far a mirror may lag, and still be answered relative to its own checkpoint.
const checkpointsRemembered = 4

// witness is what the operator tells readers: the names for which it has endorsed something since the floor.
type witness struct {
	mu       sync.RWMutex
	roster   uint64 // 0 while it may not answer
	floor    uint64 // everything else that it has endorsed is in this checkpoint
	newest   uint64 // its own checkpoint
	endorsed map[record.NameHash]endorsed
	landings []landing // oldest first
}

type endorsed struct {
	version uint64
	landed  uint64 // a checkpoint that holds it, or 0
}

type landing struct {
	checkpoint uint64
	names      []record.NameHash
}

// Statement signs the operator's word on a question, or returns nil if it may not. It is safe for concurrent use.
func (s *Signer) Statement(q *cert.Question) *cert.Statement {
	statement := &cert.Statement{Shard: s.cfg.Shard, Seat: s.cfg.Seat, Asks: len(q.Asks), Question: q.Tree().Root()}
	if !s.witness.fill(statement, q) {
		return nil
	}
	statement.Signature = s.cfg.Key.Sign(statement.Message(s.cfg.Registry))
	return statement
}

// Hush stops the statements until the next batch is issued.
func (s *Signer) Hush() { s.witness.open(0) }

// Begin starts a live operator from a checkpoint that holds all that it has endorsed, but for what Recall is then told.
// Statements begin with the first batch, once all that is durable.
func (s *Signer) Begin(checkpoint uint64) {
	s.speak = true
	s.witness.reset(checkpoint)
}

// Recall notes an entry from before the restart, of a slot that is still open.
func (s *Signer) Recall(e cert.Entry) { s.note(e) }

// note sees every entry before it is signed.
func (s *Signer) note(e cert.Entry) {
	if e.Kind == cert.Endorsement && e.Slot.Name != cert.CheckpointName {
		s.endorsed = append(s.endorsed, e.Slot)
	}
}

// tellWitness passes the endorsements on in bulk, since readers hold the witness's lock for whole questions.
func (s *Signer) tellWitness() {
	s.witness.note(s.endorsed)
	s.endorsed = s.endorsed[:0]
}

// Land notes that the operator has reached a checkpoint, which holds these slots. Their frames may go after the next.
func (s *Signer) Land(checkpoint uint64, slots []record.Slot) {
	s.tellWitness()
	s.witness.land(checkpoint, slots)
	s.dirty, s.trim = true, true
}

func (w *witness) fill(s *cert.Statement, q *cert.Question) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	s.Roster, s.Checkpoint = w.roster, min(max(q.Checkpoint, w.floor), w.newest)
	for ask := range q.Asks {
		for position, name := range q.Asks[ask].Names {
			if e, ok := w.endorsed[name]; ok && (e.landed == 0 || e.landed > s.Checkpoint) {
				s.Exceptions = append(s.Exceptions, cert.Exception{Ask: ask, Position: position, Version: e.version})
			}
		}
	}
	return w.roster != 0
}

func (w *witness) reset(checkpoint uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster, w.floor, w.newest = 0, checkpoint, checkpoint
	w.endorsed, w.landings = map[record.NameHash]endorsed{}, nil
}

// open lets the operator answer under a version of the roster.
func (w *witness) open(roster uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster = roster
}

// note must see every endorsement before it is sent.
func (w *witness) note(slots []record.Slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range slots {
		if id.Version > w.endorsed[id.Name].version {
			w.endorsed[id.Name] = endorsed{version: id.Version}
		}
	}
}

func (w *witness) land(checkpoint uint64, slots []record.Slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	names := make([]record.NameHash, 0, len(slots))
	for _, id := range slots {
		if e, ok := w.endorsed[id.Name]; ok && e.version == id.Version {
			w.endorsed[id.Name] = endorsed{e.version, checkpoint}
			names = append(names, id.Name)
		}
	}
	w.newest, w.landings = checkpoint, append(w.landings, landing{checkpoint, names})
	if len(w.landings) > checkpointsRemembered {
		oldest := w.landings[0]
		w.floor = oldest.checkpoint
		w.landings[0], w.landings = landing{}, w.landings[1:]
		for _, name := range oldest.names {
			if w.endorsed[name].landed == oldest.checkpoint {
				delete(w.endorsed, name)
			}
		}
	}
}
