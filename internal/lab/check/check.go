// Package check compares what clients sent and got back with the registry's promises, during a run or from its history.
//
//   - Saved: once a version has been seen certified, no later read shows less, down to the lookups that end the run.
//   - One owner: a slot has one digest. Each record links to the one before, was submitted, and is signed by the right
//     owner.
//   - Fresh: a read is at least as new as every write and read that ended before it began.
package check

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/record"
)

// The kinds of violation.
const (
	TwoCertificates = "two certificates"
	BrokenChain     = "broken chain"
	NeverSubmitted  = "never submitted"
	BadSignature    = "bad signature"
	WrongAnswer     = "wrong answer"
	Stale           = "stale read"
	LostWrite       = "saved write lost"
	Unconfirmed     = "saved write unconfirmed"
	RootsDiffer     = "roots differ"
	FalselyAccused  = "honest operator accused"
)

// examplesOfEach bounds the violations of one kind that are spelled out.
const examplesOfEach = 5

// Config says what a Checker may assume. The zero Config suits a whole history.
type Config struct {
	Registry record.Digest
	// Partial means that others write too, so a certified record need not have been submitted in this history.
	Partial bool
	// Preloaded returns a name's imported record, or nil.
	Preloaded func(name string) *record.Record
}

// A Checker takes operations in about the order in which they end. It is safe for concurrent use.
type Checker struct {
	config Config
	seed   maphash.Seed
	parts  [256]part

	mu       sync.Mutex
	kinds    map[string]int
	examples map[string][]string
}

type part struct {
	sync.Mutex
	names map[string]*chain
}

// A chain is what is known of one name.
type chain struct {
	slots     []Slot // by version
	submitted []Digest
	written   bool // during the run
}

// A Slot is a version that has been seen certified.
type Slot struct {
	Version      uint64
	Digest, Prev Digest
	AsSigned     Digest           // as in Op
	Owner        record.PublicKey // if it is one key, and the record itself was seen
	Imported     bool

	seen   time.Duration // when the first operation that showed it ended
	saved  bool          // a writer holds its certificate
	forked bool
}

// New returns a Checker that has seen nothing.
func New(config Config) *Checker {
	c := &Checker{config: config, seed: maphash.MakeSeed(), kinds: map[string]int{}, examples: map[string][]string{}}
	for i := range c.parts {
		c.parts[i].names = map[string]*chain{}
	}
	return c
}

// Violate counts a violation.
func (c *Checker) Violate(kind, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kinds[kind]++
	if c.kinds[kind] <= examplesOfEach {
		c.examples[kind] = append(c.examples[kind], kind+": "+fmt.Sprintf(format, args...))
	}
}

// Violations returns how many there have been of these kinds, or else of all, and some examples of each kind.
func (c *Checker) Violations(kinds ...string) (count int, examples []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(kinds) == 0 {
		kinds = slices.Sorted(maps.Keys(c.kinds))
	}
	for _, kind := range kinds {
		count, examples = count+c.kinds[kind], append(examples, c.examples[kind]...)
	}
	return count, examples
}

// Kinds returns how many violations there have been of each kind.
func (c *Checker) Kinds() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.kinds)
}

func (c *Checker) lock(name string) *part {
	p := &c.parts[maphash.String(c.seed, name)%uint64(len(c.parts))]
	p.Lock()
	return p
}

func (c *Checker) chain(p *part, name string) *chain {
	ch := p.names[name]
	if ch != nil {
		return ch
	}
	ch = new(chain)
	p.names[name] = ch
	if c.config.Preloaded != nil {
		if r := c.config.Preloaded(name); r != nil {
			ch.submitted = append(ch.submitted, Digest(r.Digest()))
			c.certified(ch, Imported(r))
		}
	}
	return ch
}

// Follows reports whether the Checker has been told anything about a name.
func (c *Checker) Follows(name string) bool {
	p := c.lock(name)
	defer p.Unlock()
	return p.names[name] != nil
}

// Submitted notes validly signed records that are about to be sent for a name. With none, it notes that garbage is.
func (c *Checker) Submitted(name string, digests ...Digest) {
	p := c.lock(name)
	defer p.Unlock()
	ch := c.chain(p, name)
	ch.submitted, ch.written = append(ch.submitted, digests...), true
}

// Add checks one operation that has ended.
func (c *Checker) Add(op *Op) {
	p := c.lock(op.Name)
	defer p.Unlock()
	ch := c.chain(p, op.Name)
	if op.Outcome == Saved || op.Outcome == Lost || op.Outcome == Found {
		c.certified(ch, op)
	}
	if op.Outcome == Found || op.Outcome == Absent {
		c.fresh(ch, op)
	}
	if op.Op == Write {
		ch.written = ch.written || op.End > 0
		if !slices.Contains(ch.submitted, op.Sent) {
			ch.submitted = append(ch.submitted, op.Sent)
		}
	}
}

func (ch *chain) find(version uint64) (int, bool) {
	return slices.BinarySearchFunc(ch.slots, version, func(s Slot, v uint64) int { return cmp.Compare(s.Version, v) })
}

func (c *Checker) certified(ch *chain, op *Op) {
	if op.Version == 0 || op.Record != nil && op.Record.Name != op.Name || op.Op == Write && (op.Outcome == Saved) != op.gotWhatItSent() {
		c.Violate(WrongAnswer, "a %s of %s ended as %s with version %d, %v", op.Op, op.Name, op.Outcome, op.Version, op.Digest)
		return
	}
	i, known := ch.find(op.Version)
	if !known {
		ch.slots = slices.Insert(ch.slots, i, Slot{Version: op.Version, Digest: op.Digest, Prev: op.Prev, AsSigned: op.AsSigned, Imported: op.End == 0, seen: op.End})
		c.linked(ch, i, op.Name)
		c.signed(ch, i, op.Record)
	}
	s := &ch.slots[i]
	if s.Digest != op.Digest || s.Prev != op.Prev {
		if !s.forked {
			c.Violate(TwoCertificates, "%s version %d is both %v and %v", op.Name, op.Version, s.Digest, op.Digest)
		}
		s.forked = true
		return
	}
	s.seen, s.saved = min(s.seen, op.End), s.saved || op.Op == Write
}

// linked checks the hash links on both sides of a new slot.
func (c *Checker) linked(ch *chain, i int, name string) {
	if s := ch.slots[i]; (s.Version == 1) != (s.Prev == Digest{}) {
		c.Violate(BrokenChain, "%s version %d follows %v", name, s.Version, s.Prev)
	}
	for j := max(i, 1); j <= i+1 && j < len(ch.slots); j++ {
		if before, s := ch.slots[j-1], ch.slots[j]; before.Version+1 == s.Version && before.Digest != s.Prev {
			c.Violate(BrokenChain, "%s version %d follows %v, but version %d is %v", name, s.Version, s.Prev, before.Version, before.Digest)
		}
	}
}

// signed checks the owner's signature on a new slot's record. It skips a claim that the load submitted as valid, since
// the record's digest covers its signature.
func (c *Checker) signed(ch *chain, i int, r *record.Record) {
	if r == nil {
		return
	}
	if len(r.Owner.Keys) == 1 {
		ch.slots[i].Owner = r.Owner.Keys[0]
	}
	good := true
	if r.Version == 1 {
		good = slices.Contains(ch.submitted, Digest(r.Digest())) || r.Verify(c.config.Registry, nil) == nil
	} else if i > 0 && ch.slots[i-1].Version+1 == r.Version && ch.slots[i-1].Owner != (record.PublicKey{}) {
		good = len(r.Shares) == 1 && ch.slots[i-1].Owner.Verify(r.Message(c.config.Registry), &r.Shares[0].Signature)
	}
	if !good {
		c.Violate(BadSignature, "%s version %d is certified, but its owner did not sign it", r.Name, r.Version)
	}
}

func (c *Checker) fresh(ch *chain, op *Op) {
	for _, s := range slices.Backward(ch.slots) {
		if s.Version <= op.Version {
			return
		}
		if s.seen < op.Start {
			c.Violate(Stale, "a read of %s that began at %v gave version %d, but version %d was certified by %v", op.Name, op.Start, op.Version, s.Version, s.seen)
			return
		}
	}
}

// Final checks a lookup that began after all writes had ended: it must show every write that was saved.
func (c *Checker) Final(op *Op) {
	c.Add(op)
	p := c.lock(op.Name)
	defer p.Unlock()
	for _, s := range slices.Backward(p.names[op.Name].slots) {
		if !s.saved || s.Version <= op.Version {
			continue
		}
		if op.Outcome == Refused {
			c.Violate(Unconfirmed, "%s was saved at version %d, but cannot be read at the end", op.Name, s.Version)
		} else {
			c.Violate(LostWrite, "%s was saved at version %d, but ends at version %d", op.Name, s.Version, op.Version)
		}
		return
	}
}

func (c *Checker) each(visit func(name string, ch *chain) bool) {
	for i := range c.parts {
		p, more := &c.parts[i], true
		p.Lock()
		for name, ch := range p.names {
			more = more && visit(name, ch)
		}
		p.Unlock()
	}
}

// Written returns the names that anything was submitted for.
func (c *Checker) Written() (names []string) {
	c.each(func(name string, ch *chain) bool {
		if ch.written {
			names = append(names, name)
		}
		return true
	})
	return names
}

// Slots yields every certified version of every name followed. The loop must not call the Checker.
func (c *Checker) Slots() iter.Seq2[string, Slot] {
	return func(yield func(string, Slot) bool) {
		c.each(func(name string, ch *chain) bool {
			return !slices.ContainsFunc(ch.slots, func(s Slot) bool { return !yield(name, s) })
		})
	}
}

// Finish checks that every certified record was submitted. That waits for the end, as word of a liar's claim may come late.
func (c *Checker) Finish() {
	if c.config.Partial {
		return
	}
	compare := func(a, b Digest) int { return bytes.Compare(a[:], b[:]) }
	c.each(func(name string, ch *chain) bool {
		slices.SortFunc(ch.submitted, compare)
		wasSubmitted := func(d Digest) bool {
			_, found := slices.BinarySearchFunc(ch.submitted, d, compare)
			return found && d != Digest{}
		}
		for _, s := range ch.slots {
			if !wasSubmitted(s.Digest) && !wasSubmitted(s.AsSigned) {
				c.Violate(NeverSubmitted, "%s version %d is certified as %v, which no owner sent", name, s.Version, s.Digest)
			}
		}
		return true
	})
}
