package zone

import (
	"context"
	"fmt"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A Registry makes verified lookups. It is a *client.Client.
type Registry interface {
	Lookup(ctx context.Context, name string) (*client.Result, error)
}

// An Archive is a Registry that also has the names' histories. It is a *client.Client.
type Archive interface {
	Registry
	Historian
}

// A Reader follows $INCLUDE lines, by fresh lookups. It is safe for concurrent use.
type Reader struct {
	*Histories
	archive Archive
}

// NewReader returns a Reader that remembers nothing yet.
func NewReader(archive Archive) *Reader { return &Reader{NewHistories(archive), archive} }

// An Inclusion is what an $INCLUDE line leads to.
type Inclusion struct {
	Include
	Record  *record.Record // the included name's newest; nil if it has never been claimed
	InForce bool
}

// Data returns the text to give to Merge. It is nil if i is, or if the line is not in force.
func (i *Inclusion) Data() []byte {
	if i == nil || !i.InForce {
		return nil
	}
	return i.Record.Data
}

// WhyInert explains a line that is not in force.
func (i *Inclusion) WhyInert() string {
	if i.Record == nil || i.Record.Version < i.Since {
		return fmt.Sprintf("%q does nothing yet, since %s has no version %d, and whoever writes that version will be the manager", i.Include, i.Name, i.Since)
	}
	return fmt.Sprintf("%q has lapsed, since %s has been released", i.Include, i.Name)
}

// Records returns the records that a version of a name serves, with those that it includes by a fresh lookup. If that fails it returns
// none, since the owner's records alone would deny hosts that exist.
func (r *Reader) Records(ctx context.Context, of *record.Record) (Records, error) {
	inclusion, err := r.Follow(ctx, of.Name, of.Data)
	if err != nil {
		return nil, err
	}
	records, _ := Merge(of.Name, of.Data, inclusion.Data())
	return records, nil
}

// Find makes a fresh lookup of a name, and then Follows its record if it has one.
func (r *Reader) Find(ctx context.Context, name string) (*client.Result, *Inclusion, error) {
	found, err := r.archive.Lookup(ctx, name)
	if err != nil || found.Record == nil {
		return found, nil, err
	}
	inclusion, err := r.Follow(ctx, found.Name, found.Record.Data)
	return found, inclusion, err
}

// Follow makes a fresh lookup of what a name's data includes. It returns nil if the data includes nothing.
func (r *Reader) Follow(ctx context.Context, name string, data []byte) (*Inclusion, error) {
	include, ok := IncludeOf(name, data)
	if !ok {
		return nil, nil
	}
	found, err := r.archive.Lookup(ctx, include.Name)
	if err != nil {
		return nil, fmt.Errorf("%s, which %s includes, cannot be read: %w", include.Name, name, err)
	}
	inForce, err := r.InForce(ctx, include, found.Record)
	if err != nil {
		return nil, err
	}
	return &Inclusion{include, found.Record, inForce}, nil
}
