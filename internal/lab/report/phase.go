package report

import "cmp"

// A Class is a kind of operation whose latency is reported.
type Class int

// The classes. A contested claim counts as ClaimLost unless it wins.
const (
	Lookup Class = iota
	ClaimUncontested
	ClaimWon
	ClaimLost
	Update
	// The victims' classes repeat those updates and lookups that are of the names which the liars try to freeze.
	VictimUpdate
	VictimLookup
	classes
)

var claimClasses = [...]Class{ClaimUncontested, ClaimWon, ClaimLost}

func (c Class) String() string {
	return [...]string{"lookup", "claim_uncontested", "claim_won", "claim_lost", "update", "victim_update", "victim_lookup"}[c]
}

// Stats sum up one class. Offered = Completed + Refused + Unresolved, and the latencies are of the completed alone.
type Stats struct {
	Offered    int64      `json:"offered"`
	Completed  int64      `json:"completed"`
	Refused    int64      `json:"refused"`
	Unresolved int64      `json:"unresolved"`
	P50        float64    `json:"p50_ms"`
	P99        float64    `json:"p99_ms"`
	Max        float64    `json:"max_ms"`
	Histogram  *Histogram `json:"histogram_us,omitempty"`
}

func (s *Stats) merge(t *Stats) {
	s.Offered, s.Refused = s.Offered+t.Offered, s.Refused+t.Refused
	if t.Histogram != nil {
		if s.Histogram == nil {
			s.Histogram = new(Histogram)
		}
		t.Histogram.each(s.Histogram.add)
	}
	if h := s.Histogram; h != nil {
		s.Completed, s.P50, s.P99, s.Max = h.Count(), h.Quantile(0.5), h.Quantile(0.99), h.Quantile(1)
	}
	s.Unresolved = s.Offered - s.Completed - s.Refused
}

// A Period holds the operations scheduled in one phase, or in one second.
type Period struct {
	Lookup           Stats `json:"lookup"`
	ClaimUncontested Stats `json:"claim_uncontested"`
	ClaimWon         Stats `json:"claim_won"`
	ClaimLost        Stats `json:"claim_lost"`
	Update           Stats `json:"update"`
	VictimUpdate     Stats `json:"victim_update"`
	VictimLookup     Stats `json:"victim_lookup"`
	// Completions counts, by class, the operations that ended in this second, whenever they were scheduled.
	Completions Counts `json:"completions,omitempty"`
}

// Of returns the stats of one class.
func (p *Period) Of(c Class) *Stats {
	return [...]*Stats{&p.Lookup, &p.ClaimUncontested, &p.ClaimWon, &p.ClaimLost, &p.Update, &p.VictimUpdate, &p.VictimLookup}[c]
}

func (p *Period) merge(q *Period) {
	for c := range classes {
		p.Of(c).merge(q.Of(c))
	}
	p.Completions.Add(q.Completions)
}

// Sum returns the stats of several classes as one.
func (p *Period) Sum(of ...Class) *Stats {
	all := new(Stats)
	for _, c := range of {
		all.merge(p.Of(c))
	}
	return all
}

// Claims returns the stats of the three classes of claims as one.
func (p *Period) Claims() *Stats { return p.Sum(claimClasses[:]...) }

// A Span holds the operations of a phase or of a second. It also holds, separately, those that no thief could delay.
type Span struct {
	Period
	// Undelayed leaves out the cities in which thieves command the clients' paths, since no registry could keep a limit on latency
	// there. It is nil if the workload has no such city.
	Undelayed *Period `json:"undelayed,omitempty"`
}

func (s *Span) merge(t *Span) {
	s.Period.merge(&t.Period)
	if t.Undelayed != nil {
		s.Undelayed = cmp.Or(s.Undelayed, new(Period))
		s.Undelayed.merge(t.Undelayed)
	}
}

// A Phase holds the operations scheduled in one phase: all together, and some parts of them again.
type Phase struct {
	Span
	Races Races `json:"races"`
	// OneShot holds the operations of clients that connected for that one operation.
	OneShot Period `json:"one_shot"`
	// Cities holds the operations by the city of their client.
	Cities []Period `json:"cities,omitempty"`
	// Shards holds them by the shard of their name, if there are several.
	Shards []Period `json:"shards,omitempty"`
}

func (p *Phase) merge(q *Phase) {
	p.Span.merge(&q.Span)
	p.Races.merge(&q.Races)
	p.OneShot.merge(&q.OneShot)
	p.Cities = mergeEach(p.Cities, q.Cities, (*Period).merge)
	p.Shards = mergeEach(p.Shards, q.Shards, (*Period).merge)
}

// mergeEach merges two lists place by place, and lengthens the first if it is the shorter.
func mergeEach[T any](into, from []T, merge func(into, from *T)) []T {
	into = append(into, make([]T, max(0, len(from)-len(into)))...)
	for i := range from {
		merge(&into[i], &from[i])
	}
	return into
}

// A Headline is the worst p99 of the three claim classes, in any phase. The p99 is of the claims that had an outcome, so
// the others are counted beside it.
type Headline struct {
	P99            float64 `json:"p99_ms"`
	Claims         int64   `json:"claims"`
	WithoutOutcome int64   `json:"without_outcome"`
	// Void means that over 1% of some class had no outcome in some phase. The true p99 of that class is then infinite.
	Void bool `json:"void"`
}

func (h *Headline) include(p *Period) {
	for _, c := range claimClasses {
		s := p.Of(c)
		missing := s.Offered - s.Completed
		h.P99 = max(h.P99, s.P99)
		h.Claims += s.Offered
		h.WithoutOutcome += missing
		h.Void = h.Void || missing*100 > s.Offered
	}
}

// Headlines holds the headline with the claims that it leaves out.
type Headlines struct {
	All Headline `json:"all"`
	// Undelayed is the headline of the phases' Undelayed, if they have any.
	Undelayed Headline `json:"undelayed,omitzero"`
}

func headlinesOf(phases []Phase) (h Headlines) {
	for i := range phases {
		h.All.include(&phases[i].Period)
		if undelayed := phases[i].Undelayed; undelayed != nil {
			h.Undelayed.include(undelayed)
		}
	}
	return h
}
