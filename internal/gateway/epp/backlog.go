package epp

import "sync"

// maxLateWrites bounds the writes of one class that go on after their commands have been answered with "action pending".
const maxLateWrites = 10_000

// A class is a set of writes that wait for the same reasons. Claims may wait for an allowance or a draw, and any write
// for its shard. Each class has a limit of its own, so that one which is stuck does not keep the others out.
type class struct {
	shard   *shard
	isClaim bool
}

func (s *Server) classOf(w *write) class { return class{s.shardOf(w.Change.Name), w.isClaim()} }

// A backlog holds the writes that wait for the registry. It is safe for concurrent use.
type backlog struct {
	room int // in each class

	mu     sync.Mutex
	byName map[string]*write
	taken  map[class]int
}

// add puts a write into the backlog, and reports whether there was room. A resumed write is always taken, even if the
// gateway now has less room than when it accepted that write.
func (b *backlog) add(w *write, c class) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken[c] >= b.room && !w.resumed {
		return false
	}
	b.byName[w.Name] = w
	b.taken[c]++
	return true
}

func (b *backlog) remove(w *write, c class) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.byName, w.Name)
	b.taken[c]--
}

// of returns a domain's write, or nil.
func (b *backlog) of(name string) *write {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.byName[name]
}
