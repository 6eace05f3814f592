// Package write has the rules of claims, edits and changes of roster: what is signed, whether it is sealed, and whether the
// certificate that package send brings back means saved, lost or unknown. Package client documents the calls that it passes on.
package write

import (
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
	unsettled *unsettled
	*conn.Pool
	reader     *read.Reader
	sender     *send.Sender
	surveyor   *survey.Surveyor
	beforeSend func(*record.Record) error
	lookups    []sharedLookups // by shard
	handedIn   *sync.Map       // a *keptLink for each door whose halted operator has taken all the certificates

	isRepeated bool                       // Options.Repeated
	store      func(*record.Record) error // Options.BeforeSend
}

// NewWriter returns a Writer that shows each record to beforeSend, unless that is nil, as client.Config.BeforeSend describes.
func NewWriter(reader *read.Reader, sender *send.Sender, surveyor *survey.Surveyor, beforeSend func(*record.Record) error) *Writer {
	return &Writer{
		Pool: reader.Pool, reader: reader, sender: sender, surveyor: surveyor, beforeSend: beforeSend,
		lookups: make([]sharedLookups, len(reader.Shards)), unsettled: new(unsettled), handedIn: new(sync.Map),
	}
}

// Outcome is documented in package client.
type Outcome struct {
	Certified *cert.Certified
	Unchanged bool
	Duplicate bool
	Earlier   bool
}

// With returns a Writer for calls that have client.Options.
func (wr *Writer) With(isRepeated bool, store func(*record.Record) error) *Writer {
	with := *wr
	with.isRepeated, with.store = isRepeated, store
	return &with
}

// permitCall shows a record to Options.BeforeSend, and then to Config.BeforeSend.
func (wr *Writer) permitCall(r *record.Record) error {
	if wr.store != nil {
		if err := wr.store(r); err != nil {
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
