package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"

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
}

// intent recognises the same command when it is run again.
func (ch change) intent() record.Digest {
	text, _ := json.Marshal(ch)
	return sha256.Sum256(text)
}

// The ways in which a change can need no new record.
var (
	errAlready = errors.New("the name is already as asked")
	errTaken   = errors.New("the name is someone else's")
)

// after returns what to sign to make the change, given the name's newest record or nil.
func (ch change) after(current *record.Record) (record.Content, error) {
	next := record.Content{Name: ch.Name, Version: 1}
	if current != nil {
		next = current.Next()
	}
	switch owned := !next.Owner.IsNobody(); {
	case ch.Verb == claim && owned && !next.Owner.Equal(ch.Owner):
		return next, errTaken
	case ch.Verb == claim && owned && !bytes.Equal(next.Data, ch.Data):
		return next, fail(exitRefused, "%s is already yours, with other data. To change that, use \"ark set\".", ch.Name)
	case ch.Verb == claim:
		next.Owner, next.Data = ch.Owner, ch.Data
	case ch.Verb == release && current != nil:
		next.Owner, next.Data = record.Owner{}, nil
	case !owned:
		return next, fail(exitNoOwner, "%s has no owner. To register it, use \"ark claim\".", ch.Name)
	case ch.Verb == set:
		next.Data = ch.Data
	case ch.Verb == transfer:
		next.Owner = ch.Owner
	}
	if current != nil && next.Owner.Equal(current.Owner) && bytes.Equal(next.Data, current.Data) {
		return next, errAlready
	}
	return next, nil
}
