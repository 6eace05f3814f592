// Package spool keeps a server from waiting for whoever reads its output.
//
// A reader that stalls lets the pipe fill, and then holds up each goroutine that logs. If all operators sent their logs
// to one service, that service could thus stop the registry. So lines that find no room are dropped.
package spool

import (
	"bytes"
	"context"
	"io"
	"sync"
)

// room is how many bytes may wait for the reader.
const room = 1 << 20

// A Writer passes on what is written to it, in order and in the background. It is safe for concurrent use.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	waiting [][]byte
	size    int // of those, and of the ones that are being passed on
	dropped uint64
	emptied chan struct{} // is nil unless a goroutine is passing them on, and is closed when that ends
}

// New returns a Writer that writes to another, whose errors it ignores.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Write takes all of line or drops all of it. It neither waits nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size+len(line) > room {
		w.dropped++
		return len(line), nil
	}
	w.waiting, w.size = append(w.waiting, bytes.Clone(line)), w.size+len(line)
	if w.emptied == nil {
		w.emptied = make(chan struct{})
		go w.passOn()
	}
	return len(line), nil
}

func (w *Writer) passOn() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) > 0 {
		line := w.waiting[0]
		w.waiting = w.waiting[1:]
		w.mu.Unlock()
		_, _ = w.to.Write(line)
		w.mu.Lock()
		w.size -= len(line)
	}
	close(w.emptied)
	w.waiting, w.emptied = nil, nil
}

// Dropped counts the lines that have found no room.
func (w *Writer) Dropped() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dropped
}

// Flush waits until the reader has taken every line, or ctx ends.
func (w *Writer) Flush(ctx context.Context) {
	w.mu.Lock()
	emptied := w.emptied
	w.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-ctx.Done():
		}
	}
}
