package browse

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// linger is how long one side may go on sending after the other has finished.
	linger = 10 * time.Second
	// stall is how long a site may leave an upload unread. While the proxy waits to write, it cannot see that the
	// browser has left, so without this limit a site could keep each connection for ever. Browsers get no such limit,
	// since a browser may pause a download.
	stall = 2 * time.Minute
	// batchSize is how much one system call may move. The library alone makes two calls for each record of 16 KiB, which cost a quarter
	// of the speed (journal/browsing.md).
	batchSize = 64 << 10
)

// An end is one side of a tunnel.
type end struct {
	*tls.Conn
	under *batching
}

// relay copies both directions of a tunnel until they have ended.
func relay(browser, site *end) {
	var upload sync.WaitGroup
	upload.Go(func() {
		if pass(site, browser) == nil { // If that fails, the site's reply may still be on its way.
			site.CloseWrite()
		}
	})
	// Close TLS cleanly towards the browser only if the site has done so. Otherwise a download that was cut off would
	// seem complete.
	if err := pass(browser, site); err != nil || site.under.hasEnded || browser.CloseWrite() != nil {
		browser.under.Close()
		site.under.Close()
	}
	upload.Wait()
}

// pass copies one direction.
func pass(to, from *end) error {
	defer func() { to.SetReadDeadline(time.Now().Add(linger)) }()
	from.under.beforeRead = to.under.flush // So nothing is held back while the proxy waits.
	_, err := io.Copy(holding{to}, from.Conn)
	return cmp.Or(err, to.under.flush())
}

// holding writes to an end, but leaves the bytes for its next flush.
type holding struct{ to *end }

func (h holding) Write(p []byte) (int, error) {
	h.to.under.hold()
	return h.to.Write(p)
}

// A batching is a connection that reads ahead, and gathers what is written between hold and flush.
type batching struct {
	net.Conn
	in         *bufio.Reader
	beforeRead func() error  // if it is set, it is called before each read that could wait
	patience   time.Duration // of each write; zero for no limit
	// hasEnded says that a read has met the end of the TCP stream. It tells a cut connection from a clean end of TLS.
	// The library reports both alike if the cut falls between two records, but after a clean end it reads no further.
	hasEnded bool

	mu   sync.Mutex // TLS answers some messages from the goroutine that reads them
	held bool
	out  []byte
}

// newBatching reads the bytes of conn through in.
func newBatching(conn net.Conn, in io.Reader, patience time.Duration) *batching {
	return &batching{Conn: conn, in: bufio.NewReaderSize(in, batchSize), patience: patience}
}

func (b *batching) Read(p []byte) (int, error) {
	if b.in.Buffered() == 0 && b.beforeRead != nil {
		if err := b.beforeRead(); err != nil {
			return 0, err
		}
	}
	n, err := b.in.Read(p)
	b.hasEnded = err == io.EOF
	return n, err
}

func (b *batching) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.held {
		return b.send(p)
	}
	b.out = append(b.out, p...)
	return len(p), nil
}

func (b *batching) send(p []byte) (int, error) {
	if b.patience > 0 {
		b.SetWriteDeadline(time.Now().Add(b.patience))
	}
	return b.Conn.Write(p)
}

func (b *batching) hold() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held = true
}

func (b *batching) flush() (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.out) > 0 {
		_, err = b.send(b.out)
	}
	b.held, b.out = false, b.out[:0]
	return err
}
