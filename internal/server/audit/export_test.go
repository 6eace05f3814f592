package audit

import "context"

// AuditCopy does what Advance does once it has fetched a ledger.
func (f *Follower) AuditCopy(ctx context.Context) error {
	f.replayer, f.audited = f.ledger.Replayer(f.verifier), f.ledger.Checkpoint()
	_, err := verifyPages(ctx, f.verifier, f.audited, nil, f.replayer.To)
	return err
}
