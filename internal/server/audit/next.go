package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/hosts"
)

// ErrInDoubt means that a Follower's copy does not lead from what was audited before to what the operators show. Only a whole audit,
// by Memory.Registry, can tell a second history from a rescue or from a damaged copy.
var ErrInDoubt = errors.New("the registry does not simply extend what was audited before")

// Next is Advance for an auditor, who must also notice a second history. The checkpoint before may be nil. The report counts only
// the records that are new to the Follower.
func (f *Follower) Next(ctx context.Context, before *cert.CertifiedCheckpoint, progress Progress) (Report, error) {
	v := f.verifier
	goals, err := seeking(ctx, v, nil, func() ([]*cert.CertifiedCheckpoint, error) {
		hosts.System.Await(ctx, addrsIn(v, f.shard)...)
		return survey(ctx, v, f.shard, dialer(v, f.shard, nil), v.Size().Quorum())
	})
	if err != nil {
		return Report{}, err
	}
	contradicts := func(k *cert.CertifiedCheckpoint) bool {
		return before != nil && (isBehind(k, before) || clash(v, &before.Checkpoint, &k.Checkpoint))
	}
	if contradicts(goals[len(goals)-1]) {
		return Report{}, ErrInDoubt
	}
	k, err := f.Advance(ctx, progress)
	if err != nil {
		return Report{}, fmt.Errorf("%w: %w", ErrInDoubt, err)
	}
	report := f.last
	if before == nil {
		return report, nil
	}
	report.Sequel = &Sequel{After: before.Number, Older: k.Number < before.Number}
	isRescued := len(rescuesBetween(v, &before.Checkpoint, &k.Checkpoint)) > 0
	if isRescued || contradicts(k) || !report.Sequel.Older && !f.ledger.Holds(&before.Checkpoint) {
		return Report{}, ErrInDoubt
	}
	return report, nil
}

func addrsIn(v *cert.Verifier, shard int) (addrs []string) {
	for _, o := range v.Roster().Operators {
		addrs = append(addrs, o.Addrs[shard])
	}
	return addrs
}
