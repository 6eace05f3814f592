package client

import (
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// DraftClaim sees only a release, which does not show whether its registry has been amended to take format 2. So each
// record that a Client returns is marked with its registry's format. See record.Record.InRegistryOf.

func (c *Client) marked(r *record.Record) *record.Record {
	if !r.Released() {
		return r
	}
	return r.InRegistryOf(c.Verifier().Roster().Rules.RecordFormat())
}

func (c *Client) markedAll(records []*record.Record) []*record.Record {
	for i, r := range records {
		records[i] = c.marked(r)
	}
	return records
}

// markedCertificate copies a certificate that it has to change, since other calls may share it.
func (c *Client) markedCertificate(certified *cert.Certified) *cert.Certified {
	if certified == nil || !certified.Record.Released() {
		return certified
	}
	copied := *certified
	copied.Record = c.marked(certified.Record)
	return &copied
}

func (c *Client) markWinner(err error) {
	if lost, ok := errors.AsType[*LostError](err); ok && lost.Certified != nil && lost.Certified.Record.Released() {
		lost.Certified = c.markedCertificate(lost.Certified)
	}
}
