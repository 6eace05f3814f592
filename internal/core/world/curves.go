package world

import (
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// Curves is elliptic-curve arithmetic that an operator may use in place of the libraries'. It must give exactly the
// same results, or this operator's executor would diverge from its peers'. The zero Curves means the libraries.
type Curves struct {
	Check    record.Checker // to which a forgery is no dearer than a good signature
	Exchange seal.Exchange
}

// Checker returns the quickest way to check some owners' signatures, given whether forgeries are expected among them.
func (c Curves) Checker(forgeries bool) record.Checker {
	switch {
	case c.Check != nil:
		return c.Check
	case forgeries:
		return record.Apart
	}
	return record.Together
}
