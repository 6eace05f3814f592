package operator

import "sync"

// A wicket lets only a few goroutines answer questions at once. While others wait, their senders take turns by the work that they ask for.
//
// Each mirror's connection has a goroutine, and the kernel shares a machine that is short of cores evenly among its threads. So fifty mirrors
// would get several times as much as the loop, just when every quorum waits for this operator's vote. A connection that waits here is not
// read, so its further questions cost nothing meanwhile. It is safe for concurrent use.
type wicket struct {
	mu      sync.Mutex
	free    int
	waiting fair[any, chan struct{}]
}

// coresPerAnswerer says that questions may use one core in this many.
const coresPerAnswerer = 4

func newWicket(cores int) *wicket {
	return &wicket{free: (cores + coresPerAnswerer - 1) / coresPerAnswerer}
}

// enter returns when it is the sender's turn. The caller must leave soon.
func (w *wicket) enter(sender any, cost int) {
	w.mu.Lock()
	if w.free > 0 {
		w.free--
		w.mu.Unlock()
		return
	}
	admitted := make(chan struct{})
	w.waiting.Push(sender, admitted, cost)
	w.mu.Unlock()
	<-admitted
}

func (w *wicket) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting.Len() == 0 {
		w.free++
		return
	}
	_, admitted := w.waiting.Pop()
	close(admitted)
}
