package signer

import "github.com/ark-registry/ark/cert"

// Conclude notes that the operator has durably signed the last checkpoint of its roster, after which it endorses
// nothing more in this epoch.
//
// After a restart the operator executes that checkpoint's blocks again, and takes any that nine have committed. The
// outgoing key may have leaked by then, and have helped to decide other blocks, whose winners must not be endorsed.
// Nothing true is lost: all that the operator has endorsed is in its frames, from which it is sent again.
func (s *Signer) Conclude(last cert.Entry) { s.last = &last }

// Bars reports whether an entry is an endorsement that the operator may no longer give, because it has signed its
// roster's last checkpoint.
func (s *Signer) Bars(e cert.Entry) bool {
	endorses := e.Kind == cert.KindFastPath || e.Kind == cert.KindWinners || e.Kind == cert.KindCheckpoint
	return s.last != nil && endorses && e != *s.last
}
