package history

import (
	"bufio"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// A Tape is the file of a recording, and the one monotonic clock of its events. It is safe for concurrent use. A Recorder writes a
// history on one. The wide check, whose gateways give answers without a version or a digest, writes lines of its own.
type Tape struct {
	Began time.Time

	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer // keeps its first failure, for Close to report
}

// NewTape creates the file, and starts the clock.
func NewTape(path string) (*Tape, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Tape{Began: time.Now(), file: f, out: bufio.NewWriterSize(f, 64<<10)}, nil
}

// Now reads the clock.
func (t *Tape) Now() time.Duration { return time.Since(t.Began) }

// WriteLine appends one line.
func (t *Tape) WriteLine(text []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.out.Write(text)
	t.out.WriteByte('\n')
}

// Close makes the recording durable, and reports any write that failed.
func (t *Tape) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	flushErr, syncErr := t.out.Flush(), t.file.Sync()
	if errors.Is(syncErr, syscall.EINVAL) { // it is a pipe or a device
		syncErr = nil
	}
	return errors.Join(flushErr, syncErr, t.file.Close())
}
