package record

import (
	"cmp"
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A Signed is a signature that has yet to be checked.
type Signed struct {
	Key       *PublicKey
	Message   []byte
	Signature *Signature
}

// A Checker returns, for each signature, what PublicKey.Verify would. Checkers differ only in what that costs.
//
// Its methods are for a server that has parsed the records itself: they do not check that the records are Intact.
// Other programs should call VerifyAll and VerifyClaims.
type Checker func([]Signed) (valid []bool)

// Together is the Checker that is quickest if all the signatures are good. If one is not, it goes on to check each alone.
func Together(all []Signed) []bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(all)).ForceNoPublicKeyExpansion()
	for _, s := range all {
		batch.AddWithOptions(s.Key[:], s.Message, s.Signature[:], zip215)
	}
	_, valid := batch.Verify(rand.Reader)
	return valid
}

// Apart is the Checker that is quickest if some signatures are bad.
func Apart(all []Signed) []bool {
	valid := make([]bool, len(all))
	for i, s := range all {
		valid[i] = s.Key.Verify(s.Message, s.Signature)
	}
	return valid
}

// Updates returns what VerifyAll would.
func (check Checker) Updates(registry Digest, records, prevs []*Record) []error {
	return check.verify(registry, records, func(i int) (Owner, error) { return records[i].signerAfter(prevs[i]) })
}

// Claims returns what VerifyClaims would.
func (check Checker) Claims(registry Digest, claims []*Record) []error {
	return check.verify(registry, claims, func(i int) (Owner, error) { return claims[i].Owner, claims[i].checkIntactClaim() })
}

func (check Checker) verify(registry Digest, records []*Record, signerOf func(i int) (Owner, error)) []error {
	errs, recordOf, all := make([]error, len(records)), make([]int, 0, len(records)), make([]Signed, 0, len(records))
	for i, r := range records {
		var signer Owner
		if signer, errs[i] = signerOf(i); errs[i] != nil {
			continue
		}
		errs[i] = r.checkNewName()
		message := r.Message(registry)
		for j := range r.Shares {
			all, recordOf = append(all, Signed{&signer.Keys[r.Shares[j].Key], message, &r.Shares[j].Signature}), append(recordOf, i)
		}
	}
	for signature, valid := range check(all) {
		if i := recordOf[signature]; !valid {
			errs[i] = cmp.Or(errs[i], ErrBadSignature)
		}
	}
	return errs
}
