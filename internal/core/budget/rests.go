package budget

import "maps"

// mostSources bounds how many sources one lane's rests remember. Beyond it they are all forgotten, and every source
// counts as new.
const mostSources = 1 << 17

// rests holds the sources that have lately written while a budget was scarce.
type rests struct {
	until map[any]float64 // when each source's rest ends, by Budget.sourcesClock
	swept int             // how many were left when those that had rested were last removed
}

// holds reports whether a source is resting.
func (r *rests) holds(source any, now float64) bool { return r.until[source] > now }

// prolong adds to a source's rest, which begins no earlier than at some moment.
func (r *rests) prolong(source any, earliest, by float64) {
	if len(r.until) >= min(2*r.swept+1024, mostSources) {
		maps.DeleteFunc(r.until, func(_ any, until float64) bool { return until <= earliest })
		r.swept = len(r.until)
	}
	if r.until == nil || r.swept > mostSources*3/4 { // It would otherwise be swept at almost every write.
		*r = rests{until: map[any]float64{}}
	}
	until, known := r.until[source]
	if !known || until < earliest {
		until = earliest
	}
	r.until[source] = until + by
}
