// Package records reads a name's data as DNS records, by the same rules as the gateways. It is apart from packages client, cert and
// record, so that a program which only verifies does not depend on the DNS library. docs/records.md has the rules.
package records

import (
	"context"
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// ErrIncludes is matched by the error of Parse for data that includes another name's records. A Reader finds those too.
var ErrIncludes = errors.New("the name includes the records of another")

// Parse returns the records in one version of a name, with no lookup. Hosts are absolute and in lower case. A record that the library's
// type cannot hold exactly is a *dns.RFC3597. If there is an error it lists what is left out, and the records are usable all the same.
//
// A name server in another .ark name may have lapsed, which takes a lookup to tell. Use a Reader before you follow one.
func Parse(r *record.Record) ([]dns.RR, error) {
	if r.Free() {
		return nil, client.ErrNotClaimed
	}
	records, err := zone.Parse(r.Name, r.Data)
	if include, ok := zone.IncludeOf(r.Name, r.Data); ok {
		err = errors.Join(err, fmt.Errorf("%w: %s", ErrIncludes, include.Name))
	}
	return records, err
}

// A Reader looks records up. It remembers what it has read of included names' histories, so keep one for as long as its Client. It is safe
// for concurrent use.
type Reader struct {
	client *client.Client
	reader *zone.Reader
}

// NewReader returns a Reader that asks through c.
func NewReader(c *client.Client) *Reader { return &Reader{c, zone.NewReader(c)} }

// Lookup returns the records that a gateway serves for a name: its own, and those that it includes, less any name server that has
// lapsed. All the names that this takes are proven fresh, or else there is an error and no record. The error for a name that is proven to have no owner matches client.ErrNotClaimed.
func (r *Reader) Lookup(ctx context.Context, name string) ([]dns.RR, error) {
	found, err := r.client.Lookup(ctx, name)
	if err != nil {
		return nil, err
	} else if found.Record.Free() {
		return nil, fmt.Errorf("%s: %w", found.Name, client.ErrNotClaimed)
	}
	return r.reader.Records(ctx, found.Record)
}
