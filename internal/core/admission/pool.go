package admission

// A pool shares out a fixed amount among sources, such as the places for unanswered writes. A source may hold a
// fraction of it up to twice the square of the fraction that is free (after Choudhury and Hahne, 1998). So one source
// gets half at most, and a mob of 32 leaves an eighth for smaller sources. Without the square, a mob would leave so
// little that any hiccup used it up.
type pool struct {
	used int
	held map[Source]*share
}

// A share is the total that one source holds of a pool. Each holding points to it, since looking the source up in the
// map would be the slowest part of closing a ticket.
type share struct {
	pool             *pool
	source           Source
	amount, holdings int
}

// A holding is the amount of a pool that one ticket has taken, and must give back. The zero holding stands for none.
type holding struct {
	*share
	own int
}

// take gives a source some amount of a pool of that size. It reports false if the source already has all that it may.
func (p *pool) take(source Source, amount, size int) (_ holding, taken bool) {
	s, free := p.held[source], float64(max(size-p.used, 0))
	if free == 0 || s != nil && float64(s.amount) >= 2*free*free/float64(size) {
		return holding{}, false
	}
	if s == nil {
		if p.held == nil {
			p.held = map[Source]*share{}
		}
		s = &share{pool: p, source: source}
		p.held[source] = s
	}
	h := holding{share: s}
	s.holdings++
	h.renew(amount)
	return h, true
}

// renew changes the amount of a holding, without checking the pool's limits.
func (h *holding) renew(amount int) {
	h.pool.used += amount - h.own
	h.amount += amount - h.own
	h.own = amount
}

// release gives a holding's amount back to the pool for now. renew can take it again.
func (h *holding) release() { h.renew(0) }

// end gives a holding up for good.
func (h *holding) end() {
	if h.share == nil {
		return
	}
	h.release()
	if h.holdings--; h.holdings == 0 {
		delete(h.pool.held, h.source)
	}
	h.share = nil
}
