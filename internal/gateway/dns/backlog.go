package dns

import "sync"

const (
	// maxUnreadInAll bounds the unread replies of all connections together. The limit for each is not enough, since a
	// thousand connections could hold 256 MiB at each of three ports.
	maxUnreadInAll = 64 << 20
	// leastUnread is how much a connection may have unread even when maxUnreadInAll is reached. So a mob that reads
	// nothing cannot keep ordinary replies from others.
	leastUnread = 16 << 10
)

// A backlog counts the bytes of the replies that one connection has yet to take. They count in server.unread too.
type backlog struct {
	mu        sync.Mutex
	bytes     int
	abandoned bool // the connection has ended, though replies may still come for it
}

// keep reports whether there is room for a reply, and if so counts its bytes until they are released.
func (s *server) keep(b *backlog, to origin, size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	allowance := maxUnread
	if s.unread.Load()+int64(size) > maxUnreadInAll {
		allowance = leastUnread
	}
	if b.abandoned || b.bytes+size > allowance && !s.isClient(to) {
		return false
	}
	b.bytes += size
	s.unread.Add(int64(size))
	return true
}

func (s *server) release(b *backlog, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes -= size
	s.unread.Add(-int64(size))
}

// abandon releases all that a connection has left unread.
func (s *server) abandon(b *backlog) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.unread.Add(-int64(b.bytes))
	b.bytes, b.abandoned = 0, true
}
