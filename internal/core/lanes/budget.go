// Package lanes holds the policies that keep one sender from costing another anything. Each seat has a lane at every
// operator: its own budgets, its own share of memory and its own turn at the signature checks. Whatever a seat sends beyond
// them is dropped, and only that seat is the worse for it. The idea of isolating every peer's resources is Aardvark's
// (Clement et al., NSDI 2009), and that of a lane of data for each replica is Autobahn's (Giridharan et al., SOSP 2024).
//
// All of it serves progress only. The types are pure: they are told the time, and reach neither the key nor the log.
package lanes

import (
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Rate is how much may be spent each second, and how much may be saved up.
type Rate struct{ PerSecond, Burst float64 }

// lenient returns the rate to which a receiver holds a sender that keeps to r. The network bunches messages up, and clocks
// differ a little, so an honest sender needs the margin.
func (r Rate) lenient() Rate { return Rate{r.PerSecond * 1.1, r.Burst * 2} }

// A Budget is a token bucket that can run into debt. The zero Budget is full.
type Budget struct {
	spent float64
	at    time.Duration
}

// Left returns how much may be spent now. It is negative for a debt.
func (b *Budget) Left(now time.Duration, r Rate) float64 {
	b.spent = max(0, b.spent-(now-b.at).Seconds()*r.PerSecond)
	b.at = now
	return r.Burst - b.spent
}

// Charge spends an amount, whether or not it is there.
func (b *Budget) Charge(now time.Duration, r Rate, amount int) {
	b.Left(now, r)
	b.spent += float64(amount)
}

// Take spends an amount if there is anything left, and reports whether it did. So nothing is too large to be had in time.
func (b *Budget) Take(now time.Duration, r Rate, amount int) bool {
	if b.Left(now, r) <= 0 {
		return false
	}
	b.spent += float64(amount)
	return true
}

// A Class is one of the two kinds of write that are budgeted apart, so that a landrush cannot crowd out owners.
type Class int

const (
	Claims  Class = iota // first versions
	Updates              // all later ones
	Classes              // how many there are
)

// ClassOf returns a record's class.
func ClassOf(r *record.Record) Class {
	if r.Version == 1 {
		return Claims
	}
	return Updates
}

// Rate returns a seat's budget for a class, under the roster's rules.
func (c Class) Rate(rules roster.Rules) Rate {
	perSecond := float64(rules.ClaimBytes)
	if c == Updates {
		perSecond = float64(rules.UpdateBytes)
	}
	return Rate{perSecond, perSecond * float64(rules.BurstSeconds)}
}

// signatureCost is the bytes that checking one signature counts as.
const signatureCost = 256

// Cost returns what a record takes out of a budget: its bytes in the ledger, and more for each signature.
func Cost(r *record.Record) int { return len(r.Bytes()) + signatureCost*len(r.Shares) }

// NoticeRate returns how many notices and flags a seat may send. Each claim has one of each, from several seats, so it is
// many times the claims that the seat can bundle.
func NoticeRate(rules roster.Rules) Rate {
	const bytesPerNotice = 60
	perSecond := float64(rules.ClaimBytes) / bytesPerNotice
	return Rate{perSecond, perSecond * float64(rules.BurstSeconds)}
}

// PledgeRate returns the cost of the claims that a seat may pledge. It is lower than what the seat may bundle, since pledges are
// sent when the peers have too much to do already.
func PledgeRate(rules roster.Rules) Rate {
	claims := Claims.Rate(rules)
	return Rate{claims.PerSecond / 2, claims.Burst / 2}
}
