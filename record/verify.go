package record

import (
	"crypto/rand"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Follows checks that r is the version after prev (nil for version 1), by its hash link alone.
func (r *Record) Follows(prev *Record) error {
	if prev == nil && r.Version == 1 || prev != nil && r.Name == prev.Name && r.Version == prev.Version+1 && r.Prev == prev.digest {
		return nil
	}
	return ErrWrongParent
}

// intact checks a record, and the one before it if there is one.
func intact(r, prev *Record) error {
	if err := r.Intact(); err != nil || prev == nil {
		return err
	}
	return prev.Intact()
}

// signer checks all but the signatures themselves, and returns the owner that they must be from.
func (r *Record) signer(prev *Record) (Owner, error) {
	if err := intact(r, prev); err != nil {
		return Owner{}, err
	}
	if err := r.Follows(prev); err != nil {
		return Owner{}, err
	}
	signer := r.Signer(prev)
	if signer.IsNobody() || len(r.Shares) != signer.Threshold || r.Shares[len(r.Shares)-1].Key >= len(signer.Keys) {
		return Owner{}, fmt.Errorf("%w: needs exactly %d of %d keys", ErrBadSignature, signer.Threshold, len(signer.Keys))
	}
	return signer, nil
}

// Verify checks that r may be certified: it is Authorised and, if it is a first claim, its name may be registered.
func (r *Record) Verify(registry Digest, prev *Record) error {
	if err := r.Authorised(registry, prev); err != nil {
		return err
	}
	return r.checkNewName()
}

// Authorised checks that r follows prev (nil for version 1) and is signed by the right owner. It is for records that are
// already certified, whose names may be newer than this program's tables of Unicode.
func (r *Record) Authorised(registry Digest, prev *Record) error {
	signer, err := r.signer(prev)
	if err != nil {
		return err
	}
	message := r.Message(registry)
	for i := range r.Shares {
		if !signer.Keys[r.Shares[i].Key].Verify(message, &r.Shares[i].Signature) {
			return ErrBadSignature
		}
	}
	return nil
}

// VerifyAll returns records[i].Verify(registry, prevs[i]) for each i, in less than half the time if all are good.
func VerifyAll(registry Digest, records, prevs []*Record) []error {
	errs := make([]error, len(records))
	batch := ed25519.NewBatchVerifierWithCapacity(len(records)).ForceNoPublicKeyExpansion()
	for i, r := range records {
		var signer Owner
		signer, errs[i] = r.signer(prevs[i])
		if errs[i] != nil {
			continue
		}
		errs[i] = r.checkNewName()
		message := r.Message(registry)
		for j := range r.Shares {
			batch.AddWithOptions(signer.Keys[r.Shares[j].Key][:], message, r.Shares[j].Signature[:], zip215)
		}
	}
	if !batch.VerifyBatchOnly(rand.Reader) {
		for i, r := range records {
			errs[i] = r.Verify(registry, prevs[i])
		}
	}
	return errs
}
