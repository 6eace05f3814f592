// Package write has the rules of claims, edits and changes of roster: what is signed, whether it is sealed, and whether the
// certificate that package send brings back means saved, lost or unknown. Package client documents the calls that it passes on.
package write

import (
	"context"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/client/internal/send"
	"github.com/ark-registry/ark/client/internal/survey"
	"github.com/ark-registry/ark/record"
)

// A Writer makes a Client's writes, and says what became of each.
type Writer struct {
	unsettled unsettled
	*conn.Pool
	reader     *read.Reader
	sender     *send.Sender
	surveyor   *survey.Surveyor
	beforeSend func(*record.Record) error
	lookups    []sharedLookups // by shard
	handedIn   sync.Map        // has the doors of halted operators that have taken all the certificates
}

// NewWriter returns a Writer that shows each record to beforeSend, unless that is nil, as client.Config.BeforeSend describes.
func NewWriter(reader *read.Reader, sender *send.Sender, surveyor *survey.Surveyor, beforeSend func(*record.Record) error) *Writer {
	return &Writer{
		Pool: reader.Pool, reader: reader, sender: sender, surveyor: surveyor, beforeSend: beforeSend,
		lookups: make([]sharedLookups, len(reader.Shards)),
	}
}

// An Outcome shows that a write is saved. A write that is not saved has an error instead.
type Outcome struct {
	// Certified is the record that holds the write, with what certifies it.
	Certified *cert.Certified
	// Unchanged is set if the name was already as the caller asked, so that no new version was needed.
	Unchanged bool
	// Duplicate is set if that record makes the very change that was asked for, but is another request's.
	Duplicate bool
}

type beforeSendKey struct{}

// WithBeforeSend returns a context under which each record of a name that a call is about to send is
// first shown to store.
func WithBeforeSend(ctx context.Context, store func(*record.Record) error) context.Context {
	return context.WithValue(ctx, beforeSendKey{}, store)
}

// permitCall shows a record to the function of WithBeforeSend, and then to Config.BeforeSend.
func (wr *Writer) permitCall(ctx context.Context, r *record.Record) error {
	if store, ok := ctx.Value(beforeSendKey{}).(func(*record.Record) error); ok {
		if err := store(r); err != nil {
			return &fault.RefusedError{Reason: err}
		}
	}
	return wr.permit(r)
}

// permit shows a record to Config.BeforeSend.
func (wr *Writer) permit(r *record.Record) error {
	if wr.beforeSend == nil {
		return nil
	}
	if err := wr.beforeSend(r); err != nil {
		return &fault.RefusedError{Reason: err}
	}
	return nil
}
