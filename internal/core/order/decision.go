package order

import "github.com/ark-registry/ark/cert"

// Decision returns the nine commits of the last decided block, or nil if the operator has started from that block.
func (l *Log) Decision() *cert.Quorum { return l.decidedBy }
