package world

import "time"

// A Pace limits work to a rate. Each piece of work is charged as the time that it takes at that rate. The zero Pace has
// done no work yet.
type Pace struct{ busyUntil time.Duration }

// Next returns when the next piece of work may start, if the work may run ahead of the rate by burst.
func (p *Pace) Next(burst time.Duration) time.Duration { return p.busyUntil - burst }

// Spend notes a piece that starts now.
func (p *Pace) Spend(now, takes time.Duration) { p.busyUntil = max(p.busyUntil, now) + takes }

// TimeFor returns how long an amount takes at a rate.
func TimeFor(amount, perSecond int) time.Duration {
	return time.Duration(amount) * time.Second / time.Duration(perSecond)
}

// AmountIn returns how much a rate carries in a time.
func AmountIn(d time.Duration, perSecond int) int { return int(d.Seconds() * float64(perSecond)) }
