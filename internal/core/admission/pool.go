package admission

// A pool is something that a controller has a fixed amount of. What one source may hold shrinks with what is still free (Choudhury and
// Hahne, 1998), as twice the square of that fraction. So one source gets half at most, and a mob of 32 leaves an eighth for those
// who ask for less than each of its members. Without the square it left so little that any hiccup used it up.
type pool struct {
	used int
	held map[Source]*share
}

// A share is all of one source's holdings in a pool. Each of those points to it, since looking a source up is the dearest part of a ticket.
type share struct {
	pool             *pool
	source           Source
	amount, holdings int
}

// A holding is a part of a pool. The zero holding is nothing.
type holding struct {
	*share
	own int
}

// take returns the zero holding if the source has had its share of a pool of that size.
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

// renew gives a holding another amount, whatever the pool allows.
func (h *holding) renew(amount int) {
	h.pool.used += amount - h.own
	h.amount += amount - h.own
	h.own = amount
}

// release gives back its amount, which may be renewed.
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
