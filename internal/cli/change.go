package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

type verb string

const (
	claim    verb = "claim"
	set      verb = "set"
	transfer verb = "transfer"
	release  verb = "release"
)

// A change is what an owner asked for, whichever version the name is at.
type change struct {
	Verb  verb
	Name  string
	Owner record.Owner // for claim and transfer
	Data  []byte       // for claim and set

	// Revision is how a set that works from the name's data was asked for. Its Data then comes from revise.
	Revision  []string `json:",omitempty"`
	revise    func(from *record.Record) ([]byte, error)
	showsData bool // revise shows the owner all of the data
	redoable  bool // revise means the same whatever else has changed, so it may be applied to a rival's version
	requested bool // the new owner has signed a request
}

// intent recognises the same command when it is run again.
func (ch change) intent() record.Digest {
	text, _ := json.Marshal(ch)
	return sha256.Sum256(text)
}

// apply makes the change to the version from. A claim needs no such version.
func (ch change) apply(ctx context.Context, c *client.Client, from *record.Record, keys []record.Signer) (*client.Outcome, error) {
	switch ch.Verb {
	case claim:
		return c.Claim(ctx, ch.Name, ch.Owner, ch.Data, keys...)
	case set:
		return c.Set(ctx, from, ch.Data, keys...)
	case transfer:
		return c.Transfer(ctx, from, ch.Owner, keys...)
	}
	return c.Release(ctx, from, keys...)
}

// isNeedlessAt reports whether a version, which may be nil, is already as an edit, a transfer or a release asks.
func (ch change) isNeedlessAt(from *record.Record) bool {
	if from == nil || ch.Verb == claim {
		return false
	}
	next, err := ch.draft(from)
	return err == nil && changesNothing(next, from) || ch.Verb == release && from.Owner.IsNobody()
}

// draft returns what apply would sign.
func (ch change) draft(from *record.Record) (record.Content, error) {
	switch ch.Verb {
	case claim:
		return client.DraftClaim(ch.Name, from, ch.Owner, ch.Data)
	case set:
		return client.DraftSet(from, ch.Data)
	case transfer:
		return client.DraftTransfer(from, ch.Owner)
	}
	return client.DraftRelease(from)
}
