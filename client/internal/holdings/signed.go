package holdings

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
	"golang.org/x/sync/errgroup"
)

const (
	// maxSignedPages is how many pages of a name's history are searched for a key's signature. A limit is needed
	// because the name's other owners can make the history as long as they like.
	maxSignedPages = 4
	// maxSignedWalks is how many histories are searched at once.
	maxSignedWalks = 32
)

// A judge checks the names that mirrors have listed for one key: whether the key really owns each, and has signed for
// it.
type judge struct {
	reader   *read.Reader
	key      record.PublicKey
	prepared record.PreparedKey
	findings map[string]finding
}

// A finding is what is proven of one name.
type finding struct {
	record *record.Record // nil unless its owner includes the key
	signed bool
}

func (fd *Finder) newJudge(key record.PublicKey) *judge {
	return &judge{reader: fd.reader, key: key, prepared: key.Prepare(), findings: map[string]finding{}}
}

// prove makes a finding for each name that has none. If a mirror says that the key has signed for these names, and the newest version
// does not show that, the versions before it are searched.
func (j *judge) prove(ctx context.Context, names []string, saidSigned bool) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, known := j.findings[name]; return known })
	records, errs := j.reader.LookupAll(ctx, names, 0)
	found := make([]finding, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) {
		if r := records[i]; j.holds(r) {
			found[i] = finding{r, j.hasSigned(r)}
		}
	})
	var walks errgroup.Group
	walks.SetLimit(maxSignedWalks)
	for i, f := range found {
		if saidSigned && f.record != nil && !f.signed {
			walks.Go(func() error {
				found[i].signed, errs[i] = j.signedEarlier(ctx, f.record)
				return nil
			})
		}
	}
	_ = walks.Wait()
	var unread int
	var failure error
	for i, name := range names {
		if errs[i] == nil {
			j.findings[name] = found[i]
		} else {
			unread, failure = unread+1, cmp.Or(failure, errs[i])
		}
	}
	if failure != nil {
		return fmt.Errorf("%d of the names that mirrors list cannot be read: %w", unread, failure)
	}
	return nil
}

func (j *judge) holds(r *record.Record) bool {
	return r != nil && r.Name != record.RosterName && slices.Contains(r.Owner.Keys, j.key)
}

// hasSigned reports whether the key has signed a certified record. A first version lists its signers. A later one
// numbers them by the owner of the version before, and trying the key on each signature costs less than fetching that
// version.
func (j *judge) hasSigned(r *record.Record) bool {
	return slices.ContainsFunc(r.Shares, func(share record.OwnerSignature) bool {
		if r.Version == 1 {
			return share.Key == slices.Index(r.Owner.Keys, j.key)
		}
		return record.VerifyMessages(record.SignedMessage{Key: j.prepared, Message: r.Message(j.reader.Verifier.ID()), Signature: &share.Signature})
	})
}

// signedEarlier reports whether the key has signed a version before r, and has been an owner ever since.
func (j *judge) signedEarlier(ctx context.Context, r *record.Record) (bool, error) {
	for pages := 0; pages < maxSignedPages && r.Version > 1; pages++ {
		ctx, cancel := context.WithTimeout(ctx, limits.LookupTimeout)
		older, err := j.reader.Versions(ctx, r.Name, r.Version-1, r.Prev)
		cancel()
		if err != nil {
			return false, err
		}
		for _, r = range older {
			if !j.holds(r) {
				return false, nil
			}
			if j.hasSigned(r) {
				return true, nil
			}
		}
	}
	return false, nil
}
