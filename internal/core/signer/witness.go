package signer

import (
	"iter"
	"slices"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
)

// A Witness knows what an operator must tell readers: the names for which it has endorsed something that an older checkpoint
// lacks. It is safe for concurrent use, so a statement takes no turn of the node.
type Witness struct {
	// The core only adds each endorsed record to the notes, since indexing it takes longer than the rest of endorsing
	// it. Whoever is about to read the index first catches up with the notes. The locks are taken in the order in which
	// they stand here.
	catchingUp sync.Mutex
	noting     sync.Mutex
	notes      []note

	mu       sync.RWMutex
	roster   uint64    // of the epoch, or 0 while the operator may sign no statement
	handover uint64    // the roster of the newest epoch whose beginning the operator has signed; Reset keeps it
	floor    uint64    // a checkpoint that holds everything else that the operator has endorsed
	newest   uint64    // the operator's own checkpoint
	landings []landing // oldest first
	holders  cert.Holders
	ownGrant uint64 // the seat's entry in holders when this process was let in
	// endorsed holds the names that the operator has lately endorsed, by prefix, since that is all that a question
	// tells of a name. It has no pointers, since the collector would otherwise trace several checkpoints' worth of
	// them. Any further names with the same prefix are in sharers.
	endorsed world.Table[cert.Prefix, endorsed]
	sharers  map[cert.Prefix][]endorsed

	// horizon is the checkpoint, perhaps still to come, that will hold every version 1 of a name which the operator has
	// endorsed.
	horizon uint64
	// unplaced holds the names whose first versions the operator has endorsed without knowing which checkpoint they go
	// into. That happens after a restart, until it has executed them again. While there are any, it makes no statement
	// about the horizon.
	unplaced map[record.NameHash]struct{}
}

// An endorsed is the highest version of a name that the operator has endorsed.
type endorsed struct {
	name    record.NameHash
	version uint64
	landed  uint64 // a checkpoint that holds it, or 0
}

// A note is some records that have yet to be indexed, and the checkpoint that they go into, or 0 if that is not known.
type note struct {
	checkpoint uint64
	records    []*record.Record
	slots      []record.Slot // of further records
}

type landing struct {
	checkpoint uint64
	slots      []record.Slot
}

// Reset stops the Witness from making statements, and starts it afresh from a checkpoint. Before Open, Note must be
// told of every endorsement that still counts and that the checkpoint lacks, and KnowHolders and HoldSince be called.
func (w *Witness) Reset(checkpoint uint64) {
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	w.takeNotes()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster, w.floor, w.newest = 0, checkpoint, checkpoint
	w.endorsed, w.sharers, w.landings = world.Table[cert.Prefix, endorsed]{}, map[cert.Prefix][]endorsed{}, nil
	w.horizon, w.unplaced, w.holders = 0, map[record.NameHash]struct{}{}, cert.Holders{}
}

// Open lets the operator sign statements, in an epoch of this roster.
func (w *Witness) Open(roster uint64) {
	w.catchUp() // A reader may have done so before the Reset, and not have read yet.
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roster = roster
}

// KnowHolders must be told of the holders in a checkpoint's state, before the operator's signature on that checkpoint is
// sent. Otherwise it could help to let a seat's new process in, and readers would still count the old one's statements
// beside its own. For the same reason it signs no statement once its own seat has a later holder than itself.
func (w *Witness) KnowHolders(holders cert.Holders) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for seat, since := range holders {
		w.holders[seat] = max(w.holders[seat], since)
	}
}

// HoldSince says that this process is its seat's holder since a checkpoint.
func (w *Witness) HoldSince(checkpoint uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ownGrant = checkpoint
}

// HandOver must be told which roster is in force after a checkpoint, before the operator's signature on that checkpoint
// is sent. The operator then signs no statement under an earlier roster. Otherwise it could vouch for stale records: it
// may never be shown the change or the checkpoint's certificate, and the next epoch can certify writes without it.
func (w *Witness) HandOver(roster uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.handover = max(w.handover, roster)
}

// TakeBack undoes HandOver for any roster after this one, because this one has given way to a rival.
func (w *Witness) TakeBack(roster uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.handover = min(w.handover, roster)
}

// Note or NoteWinners must be told of each record before its endorsement is sent.
func (w *Witness) Note(records ...*record.Record) { w.NoteWinners(0, records) }

// NoteWinners is Note for the records that the executor has drawn for a checkpoint. The list must not be changed afterwards.
func (w *Witness) NoteWinners(checkpoint uint64, records []*record.Record) {
	w.noting.Lock()
	defer w.noting.Unlock()
	w.notes = append(w.notes, note{checkpoint: checkpoint, records: records})
}

// Recall is Note for the slots of the winners that the operator had endorsed before its session began.
func (w *Witness) Recall(slots []record.Slot) {
	w.noting.Lock()
	defer w.noting.Unlock()
	w.notes = append(w.notes, note{slots: slots})
}

func (w *Witness) takeNotes() []note {
	w.noting.Lock()
	defer w.noting.Unlock()
	return world.Take(&w.notes)
}

// catchUp returns once the index has every record that was noted before the call.
func (w *Witness) catchUp() {
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	for _, n := range w.takeNotes() {
		slots := slices.Grow(n.slots, len(n.records))
		for _, r := range n.records {
			slots = append(slots, r.Slot())
		}
		w.inSteps(slots, func(slot record.Slot) {
			if slot.Version == 1 && n.checkpoint == 0 {
				w.unplaced[slot.Name] = struct{}{}
			} else if slot.Version == 1 {
				w.horizon = n.checkpoint
				delete(w.unplaced, slot.Name)
			}
			w.note(slot)
		})
	}
}

func (w *Witness) note(slot record.Slot) {
	prefix, fresh := cert.PrefixOf(slot.Name), endorsed{name: slot.Name, version: slot.Version}
	switch e := w.find(slot.Name); {
	case e == nil && w.endorsed.Place(prefix) == nil:
		w.endorsed.Set(prefix, fresh)
	case e == nil:
		w.sharers[prefix] = append(w.sharers[prefix], fresh)
	case slot.Version > e.version:
		*e = fresh
	}
}

// with yields the endorsed names that have a prefix. They may be changed in place.
func (w *Witness) with(prefix cert.Prefix) iter.Seq[*endorsed] {
	return func(yield func(*endorsed) bool) {
		if first := w.endorsed.Place(prefix); first == nil || !yield(first) {
			return
		}
		others := w.sharers[prefix]
		for i := 0; i < len(others) && yield(&others[i]); {
			i++
		}
	}
}

func (w *Witness) find(name record.NameHash) *endorsed {
	for e := range w.with(cert.PrefixOf(name)) {
		if e.name == name {
			return e
		}
	}
	return nil
}

// remove takes a name that find has returned.
func (w *Witness) remove(e *endorsed) {
	prefix := cert.PrefixOf(e.name)
	others := w.sharers[prefix]
	if len(others) == 0 {
		w.endorsed.Delete(prefix)
		return
	}
	last := len(others) - 1
	if *e, w.sharers[prefix] = others[last], others[:last]; last == 0 {
		delete(w.sharers, prefix)
	}
}

// Land notes that the operator has reached a checkpoint, which adds these slots. It keeps the slots of the last
// remembered checkpoints, so that a mirror which lags by so many can still be answered relative to its own.
func (w *Witness) Land(checkpoint uint64, slots []record.Slot, remembered int) {
	w.catchUp()
	w.inSteps(slots, func(slot record.Slot) {
		if e := w.find(slot.Name); e != nil && e.version == slot.Version {
			e.landed = checkpoint
		}
	})
	var oldest landing
	w.mu.Lock()
	// Do not count a checkpoint that adds nothing. Only a few are kept, so on an idle registry a mirror would otherwise
	// be too far behind within seconds.
	if w.newest = checkpoint; len(slots) > 0 {
		w.landings = append(w.landings, landing{checkpoint, slots})
	}
	if len(w.landings) > remembered {
		oldest, w.landings[0], w.landings = w.landings[0], landing{}, w.landings[1:]
		w.floor = oldest.checkpoint
	}
	w.mu.Unlock()
	w.inSteps(oldest.slots, func(slot record.Slot) {
		if e := w.find(slot.Name); e != nil && e.landed == oldest.checkpoint {
			w.remove(e)
		}
	})
}

// inSteps calls change for each slot under the lock, which it releases now and then. In a landrush a checkpoint has so
// many records that holding the lock throughout would delay statements and endorsements by tens of milliseconds.
func (w *Witness) inSteps(slots []record.Slot, change func(record.Slot)) {
	for some := range slices.Chunk(slots, cert.MaxWinners) {
		w.mu.Lock()
		w.endorsed.Warm(len(some), func(i int) cert.Prefix { return cert.PrefixOf(some[i].Name) })
		for _, slot := range some {
			change(slot)
		}
		w.mu.Unlock()
	}
}

// fill gives a statement its checkpoint and its exceptions. It returns the roster under which the witness was opened.
func (w *Witness) fill(s *cert.Statement, q *cert.Question, withHolders bool) (roster uint64, open bool) {
	w.catchUp()
	w.mu.RLock()
	defer w.mu.RUnlock()
	s.Checkpoint = min(max(q.Checkpoint, w.floor), w.newest)
	prefixes := make([]cert.Prefix, 0, 512) // enough for most questions, and on the stack
	for _, ask := range q.Asks {
		prefixes = append(prefixes, ask.Names...)
	}
	w.endorsed.Warm(len(prefixes), func(i int) cert.Prefix { return prefixes[i] }) // In a rush each lookup would wait for memory.
	found := make([]cert.Exception, 0, 256)                                        // likewise
	for ask := range q.Asks {
		for position, prefix := range q.Asks[ask].Names {
			if version := w.beyond(s.Checkpoint, prefix); version > 0 {
				found = append(found, cert.Exception{Ask: ask, Position: position, Version: version})
			}
		}
	}
	s.Exceptions = append(s.Exceptions, found...)
	fits := !withHolders || s.SetHolders(&w.holders)
	return w.roster, fits && w.holders[s.Seat] <= w.ownGrant && w.roster != 0 && s.Roster >= w.handover
}

// beyond returns the highest version that the operator has endorsed and a checkpoint lacks, among all the names with a
// prefix, or 0. It must be the highest, because the reader may have meant any of those names, and a lower version could
// let an old record pass for fresh.
func (w *Witness) beyond(checkpoint uint64, prefix cert.Prefix) (version uint64) {
	if crowd.IsHorizon(prefix) {
		return w.horizonBeyond(checkpoint)
	}
	for e := range w.with(prefix) {
		if e.landed == 0 || e.landed > checkpoint {
			version = max(version, e.version)
		}
	}
	return version
}

// horizonBeyond returns the checkpoint that a reader of crowd.Horizon must wait for, or 0 if the given one will do. It
// is never below the last checkpoint that added a record. Otherwise a mirror could hide the last writes from a reader
// of the ledger, for as long as no more were made.
func (w *Witness) horizonBeyond(checkpoint uint64) uint64 {
	if len(w.unplaced) > 0 {
		return crowd.Unknown
	}
	horizon := w.horizon
	if len(w.landings) > 0 {
		horizon = max(horizon, w.landings[len(w.landings)-1].checkpoint)
	}
	if horizon > checkpoint {
		return horizon
	}
	return 0
}

// NamesBehind returns the endorsed names that have the prefix of one of a statement's exceptions, each once.
func (w *Witness) NamesBehind(s *cert.Statement, q *cert.Question) (names []record.NameHash) {
	exceptions := s.OfNames()
	if len(exceptions) == 0 {
		return nil
	}
	w.mu.RLock()
	defer w.mu.RUnlock()
	names, listed := make([]record.NameHash, 0, len(exceptions)), make(map[cert.Prefix]bool, len(exceptions))
	for _, x := range exceptions {
		if prefix := q.Asks[x.Ask].Names[x.Position]; !listed[prefix] {
			listed[prefix] = true
			for e := range w.with(prefix) {
				names = append(names, e.name)
			}
		}
	}
	return names[:min(len(names), cert.MaxQuestion)]
}
