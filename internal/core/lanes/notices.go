package lanes

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Notices remembers when each notice of a claim was first seen. A claim is valid only once its notice is old enough, so
// whoever learns a name from a claim starts too late to take it.
//
// A notice is kept for one to two times wire.NoticeLife, and is never evicted sooner: a notice dropped in silence is a stolen
// name. The table is bounded because each seat's lane limits the rate at which it may add to it.
type Notices struct {
	current, previous map[wire.ShortNotice]time.Duration
	since             time.Duration // when current was begun
}

// Note records a notice, unless it is known from earlier.
func (n *Notices) Note(now time.Duration, notice wire.ShortNotice) {
	if n.current == nil {
		n.current = make(map[wire.ShortNotice]time.Duration, len(n.previous))
	}
	if _, known := n.current[notice]; known {
		return
	}
	if earlier, known := n.previous[notice]; known {
		now = earlier
	}
	n.current[notice] = now
}

// Seen returns when the notice of a record was first seen.
func (n *Notices) Seen(r *record.Record) (at time.Duration, ok bool) {
	notice := wire.Shorten(r.Notice())
	if at, ok := n.current[notice]; ok {
		return at, true
	}
	at, ok = n.previous[notice]
	return at, ok
}

// Age forgets the notices that have had their time.
func (n *Notices) Age(now time.Duration) {
	if now >= n.since+wire.NoticeLife {
		n.current, n.previous, n.since = nil, n.current, now
	}
}

// Len counts the notices held.
func (n *Notices) Len() int { return len(n.current) + len(n.previous) }
