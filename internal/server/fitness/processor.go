package fitness

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// spell is how long each test keeps all cores busy with one kind of work. A running operator must share the cores
// meanwhile, so all seven spells together are shorter than its timeout for a leader.
const spell = 140 * time.Millisecond

// A Processor holds how much of each kind of work all of this process's cores can do, when they do nothing else.
type Processor struct {
	Cores int  `json:"cores"`
	Work  Work `json:"per_s"`
}

// Work holds, for each kind of write, how many the cryptography can be done for in a second. A write counts once for
// each 1,000 of its cost.
type Work struct {
	Signatures float64 `json:"signatures"` // good ones, checked in batches
	Yardstick  float64 `json:"yardstick"`  // the same by the library, even if vector_curves is on. The rest of the work is scaled by this
	Openings   float64 `json:"openings"`   // of small claims from one claimant, without their signatures

	// These are the writes that an attacker would send. Each claim has a new point, and so needs its own key exchange.
	// Each lane has forgeries, and so its signatures are checked one by one.
	Strangers float64 `json:"strangers"` // the smallest claims
	Misdealt  float64 `json:"misdealt"`  // those whose shares need a round of proofs. Their fine is left out, since a lane can owe only so much
	Largest   float64 `json:"largest"`   // those with the most keys and data
	Rivals    float64 `json:"rivals"`    // updates, two for each version
}

// The rest of an operator's work cannot be measured without a running registry, so these figures come from profiles of
// real operators. They are multiples of the time that the library takes for a signature, so that they scale with the
// machine. See journal/operator-check.md, headroom.md and the-way-out.md.
const (
	restOfClaim, restOfUpdate, restOfRival = 1.5, 2.5, 3.4
	loopOfClaim, loopOfRival               = 0.4, 0.7 // the part of that work which runs on the loop, when clients hedge

	// baseCores is the cores that votes and the kernel take, whatever the rate of writes. usableShare is the most of
	// the processor that may be in use. advisedShare is lower, because a backlog drains only on the cores that are
	// spare.
	baseCores, usableShare, advisedShare = 1, 0.8, 0.5
	// baseLoop is the fraction of the loop's time that the votes take.
	baseLoop = 0.15
)

// each returns how many seconds of one core a write takes, if all cores together do rate of them in a second.
func (p Processor) each(rate float64) float64 { return float64(p.Cores) / rate }

// coresFor returns how many cores like these the needs call for, when every write is of the worst kind.
func (p Processor) coresFor(n Needs) float64 {
	w, signature := p.Work, p.each(p.Work.Yardstick)
	return cores(n, p.each(min(w.Strangers, w.Misdealt, w.Largest))+restOfClaim*signature, p.each(w.Rivals)+restOfRival*signature)
}

// advisedCoresFor returns how many cores would be half idle under the same writes as in coresFor.
func (p Processor) advisedCoresFor(n Needs) float64 {
	return p.coresFor(n) * usableShare / advisedShare
}

// ordinaryCoresFor is coresFor for small, good writes from a few senders.
func (p Processor) ordinaryCoresFor(n Needs) float64 {
	own, signature := p.each(p.Work.Signatures), p.each(p.Work.Yardstick)
	return cores(n, own+p.each(p.Work.Openings)+restOfClaim*signature, own+restOfUpdate*signature)
}

func cores(n Needs, claim, update float64) float64 {
	return (baseCores + n.Claims*claim + n.Updates*update) / usableShare
}

// loopShareFor returns the fraction of the time for which the core's loop would be busy.
func (p Processor) loopShareFor(n Needs) float64 {
	return baseLoop + (n.Claims*loopOfClaim+n.Updates*loopOfRival)*p.each(p.Work.Yardstick)
}

// MeasureProcessor runs an operator's own code on writes that it makes up, for a roster of some size.
func MeasureProcessor(size roster.Size, curves world.Curves) (Processor, error) {
	s, err := newSample(size, curves)
	if err != nil {
		return Processor{}, err
	}
	return Processor{runtime.GOMAXPROCS(0), Work{
		Yardstick: onAllCores(s.verifyByLibrary), Signatures: onAllCores(s.verifyGood), Openings: onAllCores(s.openRegulars),
		Strangers: onAllCores(s.takeStrangers), Misdealt: onAllCores(s.openMisdealt), Largest: onAllCores(s.takeLargest), Rivals: onAllCores(s.verifyRivals),
	}}, nil
}

// onAllCores runs a job on every core for a spell. It returns the writes done in a second, counted in writes of the
// smallest cost.
func onAllCores(job func() result) float64 {
	var cost atomic.Int64
	var workers sync.WaitGroup
	began := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for more := true; more; more = time.Since(began) < spell {
				cost.Add(int64(job().cost))
			}
		})
	}
	workers.Wait()
	return float64(cost.Load()) / seal.SignatureCost / time.Since(began).Seconds()
}
