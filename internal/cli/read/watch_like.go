package read

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/record"
)

// A scout reports the claims of names that resemble some words. No lookup can find those, so unlike a watcher it never
// skips a part of the feed, however far behind it is.
type scout struct {
	*App
	client *client.Client
	words  []lookalike.Word

	cursor client.Cursor
	feed   watched // for whether it can be read
}

// readFor reads the feed for at most limit, so that a backlog does not delay the watcher's report of a theft. It
// reports whether more is waiting.
func (s *scout) readFor(ctx context.Context, limit time.Duration) (isBehind bool) {
	for began := time.Now(); time.Since(began) < limit; {
		brief, cancel := context.WithTimeout(ctx, s.Timeout)
		records, next, err := s.client.Changes(brief, s.cursor)
		if cancel(); ctx.Err() != nil {
			return false
		}
		if errors.Is(err, client.ErrCursorLost) {
			s.cursor = ""
			s.reportEvent(watchEvent{Name: s.feed.name, Event: "read again from its start", Error: err.Error()})
			continue
		}
		if s.reportReadability(&s.feed, err); err != nil {
			return false
		}
		for _, r := range records {
			s.reportIfAlike(r)
		}
		if s.cursor = next; next.CaughtUp() {
			return false
		}
	}
	return true
}

func (s *scout) reportIfAlike(r *record.Record) {
	isClaim := r.Version == 1 || r.Format != record.Format1 && r.Tenure.IsZero()
	if !isClaim {
		return
	}
	likeness := lookalike.Likeness(r.Name, s.words)
	if likeness == "" {
		return
	}
	e := watchEvent{Name: r.Name, Event: "look-alike claimed", Likeness: likeness, Record: shell.ViewRecord(r)}
	s.tell(e, e.headline(r.Version), func() {
		s.Field("because", lookalike.Unicode(r.Name)+" "+likeness)
		s.Field("owner", s.DescribeOwner(&r.Owner))
		s.Field("data", string(r.Data))
	})
}
