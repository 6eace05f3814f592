package client

import (
	"context"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/write"
	"github.com/ark-registry/ark/record"
)

// Options change how some calls are made. See [Client.With].
type Options struct {
	// Repeated says that a claim may have been sent before, by another Client. Claim, SignAndSave, Save and SaveAfter
	// then look the name up privately, and send version 1 only if that has no outcome. Otherwise each repetition is paid
	// for from an allowance, and waits for a draw.
	//
	// Such a Claim takes no released name, since an earlier call may have had it. The error then matches ErrReleased.
	Repeated bool

	// BeforeSend is shown each record of a name that Claim, Set, Transfer, Release, SignAndSave, Save or SaveAfter is about
	// to send, ahead of Config.BeforeSend. A program that stores the record can give it to Save after a crash, and so
	// learn what became of it. An error refuses the write.
	BeforeSend func(*record.Record) error

	// OutlastRosters lets Lookup or Prove take until its context's deadline, while a long chain of rosters is arriving
	// over a slow link. Without it the lookup is refused as usual, the chain goes on arriving, and a later lookup by the
	// same Client succeeds. So it is for a program that makes one lookup and exits. Calls that fetch more, as History and
	// LookupPrivately do, always wait.
	OutlastRosters bool
}

// With returns a Client that makes its calls with some options, besides those that c has. A BeforeSend replaces c's.
//
// It costs next to nothing, since the two share their connections and all that they know. To close one closes both.
func (c *Client) With(o Options) *Client {
	with := *c
	with.options = c.options.and(o)
	return &with
}

func (o Options) and(more Options) Options {
	o.Repeated, o.OutlastRosters = o.Repeated || more.Repeated, o.OutlastRosters || more.OutlastRosters
	if more.BeforeSend != nil {
		o.BeforeSend = more.BeforeSend
	}
	return o
}

// writing returns the writer for one call.
func (c *Client) writing(ctx context.Context) *write.Writer {
	o := c.options.and(optionsIn(ctx))
	return c.writer.With(o.Repeated, o.BeforeSend)
}

// promptly returns the context for a single lookup. Such a lookup does not wait for a long chain of rosters to arrive,
// unless the options say so.
func (c *Client) promptly(ctx context.Context) context.Context {
	return conn.AwaitingNews(ctx, c.options.and(optionsIn(ctx)).OutlastRosters)
}
