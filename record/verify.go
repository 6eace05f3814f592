package record

import (
	"cmp"
	"fmt"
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

// signer checks everything about r except the signatures themselves, and returns the owner that must have made them.
func (r *Record) signer(prev *Record) (Owner, error) {
	if err := intact(r, prev); err != nil {
		return Owner{}, err
	}
	return r.signerAfter(prev)
}

// signerAfter is signer for records that are known to be intact.
func (r *Record) signerAfter(prev *Record) (Owner, error) {
	if err := cmp.Or(r.Follows(prev), r.checkTenure(prev)); err != nil {
		return Owner{}, err
	}
	signer := r.Signer(prev)
	return signer, r.checkShares(signer)
}

// checkShares checks that r has as many signatures as an owner needs, and that each names one of that owner's keys.
func (r *Record) checkShares(signer Owner) error {
	if signer.IsNobody() || len(r.Shares) != signer.Threshold || r.Shares[len(r.Shares)-1].Key >= len(signer.Keys) {
		return fmt.Errorf("%w: needs exactly %d of %d keys", ErrBadSignature, signer.Threshold, len(signer.Keys))
	}
	return nil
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
	return r.signedBy(registry, signer)
}

func (r *Record) signedBy(registry Digest, signer Owner) error {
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
	return Checker(Together).verify(registry, records, func(i int) (Owner, error) { return records[i].signer(prevs[i]) })
}

// VerifyClaims is VerifyAll for claims, each of which is signed by the owner that it names. Whether a claim follows a release,
// or nothing, is left to the caller.
func VerifyClaims(registry Digest, claims []*Record) []error {
	return Checker(Together).verify(registry, claims, func(i int) (Owner, error) { return claims[i].Owner, claims[i].checkClaim() })
}

// VerifyClaim is VerifyClaims for one claim. It is quicker wherever a batch would hold a forgery.
func (r *Record) VerifyClaim(registry Digest) error {
	if err := r.checkClaim(); err != nil {
		return err
	}
	return cmp.Or(r.checkNewName(), r.signedBy(registry, r.Owner))
}

// checkClaim checks that r has no tenure, and the right number of signatures for the owner that it names.
func (r *Record) checkClaim() error {
	if err := r.Intact(); err != nil {
		return err
	}
	return r.checkIntactClaim()
}

func (r *Record) checkIntactClaim() error {
	return cmp.Or(r.checkTenure(nil), r.checkShares(r.Owner))
}
