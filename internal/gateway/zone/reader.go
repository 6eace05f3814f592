package zone

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/zonetext"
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

// A Reader follows $INCLUDE lines and judges pins, by fresh lookups. It is safe for concurrent use.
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
	if manager := i.Manager(); manager != nil {
		return manager.Data
	}
	return nil
}

// Manager returns the included record. It is nil if i is, or if the line is not in force.
func (i *Inclusion) Manager() *record.Record {
	if i == nil || !i.InForce {
		return nil
	}
	return i.Record
}

// WhyInert explains a line that is not in force.
func (i *Inclusion) WhyInert() string {
	if i.Pin.IsZero() && (i.Record == nil || i.Record.Version < i.Since) {
		return fmt.Sprintf("%q does nothing yet, since %s has no version %d, and whoever writes that version will be the manager", i.Include, i.Name, i.Since)
	}
	return fmt.Sprintf("%q has lapsed, since %s has been released", i.Include, i.Name)
}

// lookupsAtOnce bounds the lookups of name servers' names that one call has under way.
const lookupsAtOnce = 64

// Serve makes fresh lookups of the name that a record includes, and of those that have its name servers. If one fails it returns no
// records, since the others alone would deny hosts that exist.
func (r *Reader) Serve(ctx context.Context, of *record.Record) (*Served, error) {
	inclusion, err := r.Included(ctx, of)
	if err != nil {
		return nil, err
	}
	return r.ServeWith(ctx, of, inclusion)
}

// ServeWith is Serve for a caller that has the inclusion, which may be nil, or may have a record that is yet to be saved.
func (r *Reader) ServeWith(ctx context.Context, of *record.Record, inclusion *Inclusion) (*Served, error) {
	lapsed, err := r.Lapsed(ctx, of, inclusion.Manager())
	if err != nil {
		return nil, err
	}
	served := Serve(of.Name, of.Data, inclusion.Data(), lapsed...)
	served.Inclusion = inclusion
	return served, nil
}

// Lapsed returns the lapsed name servers of a record and of the one that it includes, which may be nil. It looks their
// names up side by side.
func (r *Reader) Lapsed(ctx context.Context, of, included *record.Record) ([]string, error) {
	ties := zonetext.Ties(of, included)
	tenures := map[string]*record.Tenure{}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for _, tie := range ties {
		if tenures[tie.Target] != nil {
			continue
		}
		tenure := new(record.Tenure)
		tenures[tie.Target] = tenure
		lookups.Go(func() error {
			found, err := r.archive.Lookup(ctx, tie.Target)
			if err != nil {
				return unreadable(tie, err)
			}
			*tenure = found.Record.HeldUnder()
			return nil
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	return Lapsed(ties, func(target string) (record.Tenure, error) { return *tenures[target], nil })
}

// Draft returns the version after from with some data, and with the pins that it would be signed with. It is only for
// Serve, since it has no signature.
func (r *Reader) Draft(ctx context.Context, from *record.Record, data []byte, format record.Format) (*record.Record, error) {
	next := record.After(from.Name, from, format)
	next.Data = data
	err := zonetext.Pin(&next, from, func(name string) (*record.Record, error) {
		found, err := r.archive.Lookup(ctx, name)
		if err != nil {
			return nil, err
		}
		return found.Record, nil
	})
	return &record.Record{Content: next}, err
}

// Keys is Served.Keys, and also follows aliases into other names. It asks no delegation's servers.
func (r *Reader) Keys(ctx context.Context, served *Served, host string, port uint16) (Keys, error) {
	names := map[string]*Served{served.Name: served}
	return FindKeys(func(host string, qtype uint16) (_ Answer, err error) {
		name := Registered(host)
		if _, known := names[name]; !known && record.WellSpelt(name) {
			_, names[name], err = r.Find(ctx, name)
		}
		if names[name] == nil {
			return Answer{}, err
		}
		return names[name].Ask(host, qtype), nil
	}, host, port)
}

// Records returns only the records of Serve.
func (r *Reader) Records(ctx context.Context, of *record.Record) (Records, error) {
	served, err := r.Serve(ctx, of)
	if err != nil {
		return nil, err
	}
	return served.Records, nil
}

// Find makes a fresh lookup of a name, and then Serves its record if it has one.
func (r *Reader) Find(ctx context.Context, name string) (*client.Result, *Served, error) {
	found, err := r.archive.Lookup(ctx, name)
	if err != nil || found.Record == nil {
		return found, nil, err
	}
	served, err := r.Serve(ctx, found.Record)
	return found, served, err
}

// Included makes a fresh lookup of what a record includes. It returns nil if the record includes nothing.
func (r *Reader) Included(ctx context.Context, of *record.Record) (*Inclusion, error) {
	include, _ := IncludeIn(of)
	return r.follow(ctx, of.Name, include)
}

// Follow is Included for data that has yet to be pinned and saved.
func (r *Reader) Follow(ctx context.Context, name string, data []byte) (*Inclusion, error) {
	include, _ := IncludeOf(name, data)
	return r.follow(ctx, name, include)
}

func (r *Reader) follow(ctx context.Context, name string, include Include) (*Inclusion, error) {
	if include == (Include{}) {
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
