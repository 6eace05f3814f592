package write

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// sign makes the version after from, in the registry's format. Wanted gives the name, the state that the name is to
// have, and perhaps a claim's Since and the request's id, which is otherwise random.
// References are pinned, unless the caller has
// changed the extensions.
func (wr *Writer) sign(
	ctx context.Context, wanted record.Content, from *record.Record, keys []record.Signer,
) (*record.Record, error) {
	next := record.After(wanted.Name, from, wr.Verifier.Roster().Rules.RecordFormat())
	isPinned := !wanted.Extensions.Equal(next.Extensions)
	next.Owner, next.Data, next.Memo, next.Extensions = wanted.Owner, wanted.Data, wanted.Memo, wanted.Extensions
	if !isPinned {
		if err := wr.pin(ctx, &next, from); err != nil {
			return nil, &fault.RefusedError{Reason: err, RetryAfter: fault.RetryAfter(err)}
		}
	}
	if from == nil && next.Format == record.Format2 {
		next.Since = wanted.Since
	}
	if next.Format == record.Format1 {
		keys = randomised(keys)
	} else if !wanted.Request.IsZero() {
		next.Request = wanted.Request
	}
	signed, err := next.SignWith(wr.Verifier.ID(), from, keys...)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	return signed, nil
}

// pin ties a record's new references to the present tenures of their names, and gives none away that is free.
func (wr *Writer) pin(ctx context.Context, next *record.Content, from *record.Record) error {
	return zonetext.Pin(next, from, func(name string) (*record.Record, error) {
		found, err := wr.reader.LookupPrivately(ctx, name)
		for attempt := 0; fault.RetryAfter(err) > 0 && wr.PauseAfter(ctx, attempt, err); attempt++ {
			found, err = wr.reader.LookupPrivately(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		return found.Record, nil
	})
}

// saveOwn saves a record that this call has signed. It also succeeds if another request has made the very same change,
// as an earlier call with the same arguments may have.
func (wr *Writer) saveOwn(ctx context.Context, from, signed *record.Record) (*Outcome, error) {
	outcome, err := wr.SaveAfter(ctx, from, signed)
	if lost, ok := errors.AsType[*fault.LostError](err); ok && lost.Certified.Record.SameChange(&signed.Content) {
		outcome, err = &Outcome{Certified: lost.Certified}, nil
	}
	if err == nil {
		outcome.Duplicate = !outcome.Certified.Record.SameRequest(signed)
	}
	return outcome, err
}

// randomised is for a registry that has yet to take format 2. Its records have no id, so two requests for one change
// differ only if their signatures do. That takes the secret: a key in an agent always signs alike.
func randomised(keys []record.Signer) []record.Signer {
	keys = slices.Clone(keys)
	for i, key := range keys {
		if secret, ok := key.(secretKey); ok {
			keys[i] = randomisedKey{secret}
		}
	}
	return keys
}

// A secretKey is a record.PrivateKey, or a pointer to one.
type secretKey interface {
	record.Signer
	Seed() [32]byte
}

func isSecret(key record.Signer) bool {
	_, ok := key.(secretKey)
	return ok
}

type randomisedKey struct{ secretKey }

// SignMessage hashes random bytes into the nonce beside the secret and the message, so bad randomness leaks no key.
func (k randomisedKey) SignMessage(message []byte) (record.Signature, error) {
	seed := k.Seed()
	signature, err := ed25519.NewKeyFromSeed(seed[:]).Sign(rand.Reader, message, &ed25519.Options{AddedRandomness: true})
	if err != nil {
		return record.Signature{}, err
	}
	return record.Signature(signature), nil
}
