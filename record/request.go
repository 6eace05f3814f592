package record

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
)

// A TransferRequest asks a name's owner to hand it to Owner. Its signatures show that the recipient's keys work, so the
// name cannot go to a key that nobody holds. They do not show who the recipient is. Operators never see a request.
type TransferRequest struct {
	Name       string
	Owner      Owner
	Signatures map[PublicKey]Signature
}

// Message returns the bytes that the recipient signs.
func (q *TransferRequest) Message(registry Digest) []byte {
	return codec.Append(Tagged("ark/transfer-request", registry, 160), codec.Func(func(c *codec.Codec) {
		c.String(&q.Name, 255)
		c.Int(&q.Owner.Threshold)
		codec.List(c, &q.Owner.Keys, MaxKeys, (*PublicKey).Code)
	}))
}

func (q *TransferRequest) check() error {
	if q.Owner.IsNobody() {
		return fmt.Errorf("%w: a transfer needs a new owner", ErrBadOwner)
	}
	return cmp.Or(checkSpelling(q.Name), q.Owner.check(MaxKeys), q.Owner.CheckKeys())
}

// Sign adds the signature of one of the recipient's keys.
func (q *TransferRequest) Sign(registry Digest, key Signer) error {
	if err := q.check(); err != nil {
		return err
	}
	if !slices.Contains(q.Owner.Keys, key.Public()) {
		return fmt.Errorf("%w: %s is not one of the recipient's keys", ErrBadOwner, key.Public().Checksummed())
	}
	signature, err := key.SignMessage(q.Message(registry))
	if err != nil {
		return err
	}
	if q.Signatures == nil {
		q.Signatures = map[PublicKey]Signature{}
	}
	q.Signatures[key.Public()] = signature
	return nil
}

// Verify checks that the request is signed by as many of the recipient's keys as it would take to change the name.
func (q *TransferRequest) Verify(registry Digest) error {
	if err := q.check(); err != nil {
		return err
	}
	message := q.Message(registry)
	for key, signature := range q.Signatures {
		if !slices.Contains(q.Owner.Keys, key) || !key.Verify(message, &signature) {
			return fmt.Errorf("%w: the signature of %s is bad", ErrBadSignature, key.Checksummed())
		}
	}
	if len(q.Signatures) < q.Owner.Threshold {
		return fmt.Errorf("%w: %d of the %d keys needed have signed", ErrBadSignature, len(q.Signatures), q.Owner.Threshold)
	}
	return nil
}
