package inproc

import (
	"context"
	"log/slog"
	"slices"

	"github.com/ark-registry/ark/record"
)

// An endReader is the person who reads an outgoing operator's log for the digest that its successor may need.
type endReader struct {
	slog.Handler
	found func(end string)
}

func (endReader) Enabled(context.Context, slog.Level) bool { return true }

func (r endReader) Handle(ctx context.Context, line slog.Record) error {
	for a := range line.Attrs {
		if a.Key == "end" {
			r.found(a.Value.String())
		}
	}
	if !r.Handler.Enabled(ctx, line.Level) {
		return nil
	}
	return r.Handler.Handle(ctx, line)
}

func (c *Cluster) operatorsLog(s Server) *slog.Logger {
	log := logger("seat", s.Seat)
	if !c.options.OutgoingCalls || slices.Contains(c.options.Liars, s.Seat) {
		return log
	}
	return slog.New(endReader{log.Handler(), func(end string) { c.ends.Store(s, end) }})
}

func (c *Cluster) hasBeenTold(s Server) func(record.Digest) bool {
	return func(end record.Digest) bool {
		logged, _ := c.ends.Load(s)
		return logged == end.String()
	}
}
