package admission

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A cargo is what the controller knows of the writes in one bundle.
//
// A client may bring any write that a peer has bundled, so the controller must be able to find each. But few clients
// do, and making an item for every write would take a quarter of the core's time. So a write that only one bundle has,
// and that nobody has asked about, is merely "glimpsed": it gets a cell in the index of glimpses, and its item is made
// from the cargo if that is ever needed.
type cargo struct {
	*lanes.Bundle
	prompt   bool // the bundle's Prompt, as it was on arrival
	berth    int  // the cargo's number in the index of glimpses
	glimpsed wire.Selection
	entered  wire.Selection
	slots    []record.Slot // of the glimpsed writes that are settled; nil until one is

	// These say how the bundle's lane has served this seat's clients: see letdowns.go.
	expected        wire.Selection // the writes that clients have brought to this seat too
	copied          wire.Selection // the writes that another bundle already had when this one came
	shunned, judged bool

	rest
}

// find returns the item of a write that the controller knows of, or nil.
func (ac *Controller) find(digest record.Digest) *item {
	if it := ac.items.Get(digest); it != nil {
		return it
	}
	if c, i := ac.glimpses.find(&digest); c != nil {
		return ac.unpack(c, i)
	}
	return nil
}

// unpack makes a full item for a write that so far was only glimpsed: see cargo.
func (ac *Controller) unpack(c *cargo, i int) *item {
	at := lanes.Item{Bundle: c.Bundle, Index: i}
	it := &item{digest: at.Digest(), bundles: 1, entered: c.entered.Has(i), carriers: []lanes.Item{at}}
	if c.prompt {
		it.via = at
	}
	if c.slots != nil && c.slots[i].Version != 0 {
		it.entered, it.settled, it.slot = false, true, c.slots[i]
	}
	if c.resting.Has(i) {
		it.update, it.via, it.repair, it.listed, it.rests = c.Updates[i], at, true, true, true
	}
	c.glimpsed.Remove(i)
	ac.items.Set(it.digest, it)
	return it
}

// repack undoes unpack for a claim that is settled and answered, if all that is known of it is that one peer's bundle
// has it. Its item would last as long as that bundle, and most of a seat's items are such hedges.
func (ac *Controller) repack(it *item) {
	isDone := it.settled && len(it.tickets) == 0 && !it.listed
	if !isDone || it.update != nil || it.bundled || it.bundles != 1 || len(it.carriers) != 1 {
		return
	}
	c, i := ac.cargoes[it.carriers[0].Bundle], it.carriers[0].Index
	if c == nil || !ac.glimpses.restore(c, i, &it.digest) {
		return
	}
	c.settle(i, it.slot)
	ac.items.Delete(it.digest)
}

// settle notes the slot of a glimpsed write that the executor has taken.
func (c *cargo) settle(i int, slot record.Slot) {
	if c.slots == nil {
		c.slots = make([]record.Slot, c.Len())
	}
	c.slots[i] = slot
	c.resting.Remove(i)
}

// glimpsedIn returns the cargo of a bundle's write if that write has no item of its own yet, and otherwise nil.
func (ac *Controller) glimpsedIn(at lanes.Item) *cargo {
	if c := ac.cargoes[at.Bundle]; c != nil && c.glimpsed.Has(at.Index) {
		return c
	}
	return nil
}

// Arrived notes the writes of a bundle that has come. Their clients may not have reached this seat yet.
func (ac *Controller) Arrived(b *lanes.Bundle) {
	c := &cargo{Bundle: b, prompt: b.Prompt, shunned: ac.shuns(b)}
	ac.cargoes[b] = c
	ac.lags[b.Class()].arrived(b)
	ac.glimpses.dock(c)
	digests := b.Digests()
	ac.warm(digests)
	for i, digest := range digests {
		if other, _ := ac.glimpses.find(&digests[i]); other == nil && ac.items.Get(digest) == nil && ac.glimpses.add(c, i, &digests[i]) {
			continue
		}
		it := ac.item(digest)
		if it.noteCarrier(lanes.Item{Bundle: b, Index: i}); len(it.tickets) > 0 {
			ac.expect(lanes.Item{Bundle: b, Index: i})
		}
		if it.bundles > 0 {
			c.copied.Add(i)
		}
		// Liars could take turns to bundle the write and never get it through. So only the first bundle is relied on.
		if it.bundles++; b.Prompt && it.bundles == 1 && it.via.Bundle == nil {
			ac.wake(it)
			it.via = lanes.Item{Bundle: b, Index: i}
		}
	}
	ac.Entered(b)
}

// Dropped notes that the log is done with a bundle. If this seat bundled a client's write there in vain, the write will be refused.
func (ac *Controller) Dropped(b *lanes.Bundle) { ac.dropped = append(ac.dropped, ac.cargoes[b]) }

// forgottenAtOnce bounds the writes that one turn of the loop forgets. One checkpoint can release hundreds of
// thousands, and votes would wait while those were all deleted.
const forgottenAtOnce = 2048

func (ac *Controller) forgetDropped() {
	for count := 0; len(ac.dropped) > 0 && (count < ac.world.Stint(forgottenAtOnce) || ac.world.Reached(ac.world.Now+1)); {
		c := ac.dropped[0]
		ac.dropped[0], ac.dropped, count = nil, ac.dropped[1:], count+c.Len()
		ac.forget(c)
	}
}

func (ac *Controller) forget(c *cargo) {
	ac.refuseSpoilt(c.Bundle)
	digests, known := c.Digests(), make([]record.Digest, 0, wire.MaxBundle)
	for i := range wire.All(c.Len()).Without(c.glimpsed.Without(c.resting)).Indexes() {
		known = append(known, digests[i])
	}
	ac.items.Warm(len(known), func(i int) record.Digest { return known[i] })
	for _, digest := range known {
		ac.drop(ac.find(digest), c.Bundle)
	}
	for i := range c.Len() {
		if at := (lanes.Item{Bundle: c.Bundle, Index: i}); ac.twinOf(at) != nil {
			ac.drop(ac.twins[at], c.Bundle)
			delete(ac.twins, at)
		}
	}
	ac.glimpses.undock(c)
	delete(ac.cargoes, c.Bundle)
}

func (ac *Controller) drop(it *item, b *lanes.Bundle) {
	if it.bundles--; it.via.Bundle == b {
		ac.wake(it)
		if it.via = (lanes.Item{}); b.Seat == ac.world.Self && !it.settled && !it.listed {
			ac.lapse(it)
		}
	}
	ac.discard(it)
}

// Verdicts takes the executor's verdicts on some writes, and answers or refuses the clients who wait for them.
func (ac *Controller) Verdicts(all []executor.Verdict) {
	var c *cargo // the last verdict's cargo, which is nearly always the next one's too
	for some := range slices.Chunk(all, warmedAtOnce) {
		known := make([]*executor.Verdict, 0, warmedAtOnce)
		for i := range some {
			v := &some[i]
			if c == nil || c.Bundle != v.Via.Bundle {
				c = ac.cargoes[v.Via.Bundle]
			}
			if c == nil || v.Err != nil || !c.glimpsed.Has(v.Via.Index) || ac.twinOf(v.Via) != nil {
				known = append(known, v)
				continue
			}
			c.settle(v.Via.Index, v.Slot)
		}
		ac.warmVerdicts(known)
		for _, v := range known {
			ac.judge(ac.find(v.Item), *v)
			ac.judge(ac.twinOf(v.Via), *v)
		}
	}
}

// Verdict is Verdicts for a single write.
func (ac *Controller) Verdict(v executor.Verdict) { ac.Verdicts([]executor.Verdict{v}) }

// twinOf returns the twin that this seat has put at a place in a bundle, or nil. keyOf says what a twin is.
func (ac *Controller) twinOf(at lanes.Item) *item {
	if len(ac.twins) == 0 {
		return nil
	}
	return ac.twins[at]
}

func (ac *Controller) judge(it *item, v executor.Verdict) {
	if it == nil {
		return
	}
	if ac.wake(it); v.Err == nil {
		it.entered, it.settled, it.slot = false, true, v.Slot
		for _, t := range slices.Clone(it.tickets) {
			ac.awaitClaim(t, v.Slot)
		}
		return
	}
	reason := wire.ReasonFor(v.Err)
	if it.entered, it.via, it.carriers = false, (lanes.Item{}), nil; !reason.Temporary() {
		it.hopeless = v.Err
	}
	ac.turnAwayAll(it, reason)
}
