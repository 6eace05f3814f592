package lanes

import (
	"slices"
	"time"
)

// A Window holds the claims that an operator takes on to what the registry has lately been finishing.
//
// Votes share the operators' links and processors with claims. If claims were taken on as fast as they were received, one slow
// operator that the others need would gather a queue without end, and its votes would be late enough to depose any leader. So each
// claim that is finished makes room for more than itself if it was quick, and for less if it was late, much as in FAST TCP (Wei, Jin,
// Low and Hegde, 2006). Liars cannot widen a window with receipts. A lying leader can narrow it, by being slow.
//
// Liars can also mark nothing good, so that nine receipts leave a claim in doubt until those of a slow operator come. Anyone can spoil an
// envelope to the same effect, and for good, so such a claim holds no part of the window. It counts as quick if the doubt ends in time,
// and otherwise as late.
type Window struct {
	within      time.Duration // the time that claims should take
	least, most int
	size, held  int       // by cost
	burdens     []*burden // oldest first
	doubtful    []*burden // that are finished, but for their doubt
}

// A burden is a bundle that holds a part of a window, until the registry has finished some block.
type burden struct {
	cost   int
	since  time.Duration
	height uint64 // of that block, or 0 until the log has got there

	// The parts of its cost that are in doubt now, and that were when it was finished.
	doubt, doubted int
	// The part that can never be due. It needs no slow operator, so its being quick shows nothing.
	void int
}

func newWindow(within time.Duration, least, most int) Window {
	return Window{within: within, least: least, most: most, size: most}
}

// Size returns the cost that may be unfinished.
func (w *Window) Size() int { return w.size }

// Free returns the cost that may be taken on now.
func (w *Window) Free() int { return w.size - w.held }

func (w *Window) take(now time.Duration, cost int) *burden {
	b := &burden{cost: cost, since: now}
	w.held, w.burdens = w.held+cost, append(w.burdens, b)
	return b
}

// endAt notes the block with which a burden is finished, unless it is nil or has one already.
func (b *burden) endAt(height uint64) {
	if b != nil && b.height == 0 {
		b.height = height
	}
}

// advance takes the height up to which the registry has finished the log.
func (w *Window) advance(now time.Duration, finished uint64) {
	w.burdens = slices.DeleteFunc(w.burdens, func(b *burden) bool {
		if b.height == 0 || b.height > finished {
			return false
		}
		// The second term adds the least size in each round. It keeps the window open while claims are late for some other reason than their number.
		haste := float64(w.within) / float64(max(now-b.since, w.within/3))
		gain := haste - 1 + float64(w.least)/float64(w.size)
		w.resize(w.size + int(float64(b.cost-b.doubt-b.void)*gain+float64(b.void)*min(gain, 0)))
		if w.held, b.doubted = w.held-b.cost, b.doubt; b.doubt > 0 {
			w.doubtful = append(w.doubtful, b)
		}
		return true
	})
	w.doubtful = slices.DeleteFunc(w.doubtful, func(b *burden) bool {
		if now <= b.since+w.within {
			return false
		}
		quick, late := b.doubted-b.doubt, b.doubt
		w.resize(w.size + quick - late)
		return true
	})
	// While a claim is late, nothing is added to what is unfinished. A few claims cannot be the cause, so they leave the window as it is.
	if w.held > w.least && now > w.burdens[0].since+w.within {
		w.resize(min(w.size, w.held))
	}
}

func (w *Window) resize(size int) { w.size = min(max(size, w.least), w.most) }
