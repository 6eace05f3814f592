package report

import "math"

// A Score counts some races.
type Score struct {
	Total     uint64 `json:"total"`
	WonByGang uint64 `json:"won_by_gang"`
}

// Add counts one more.
func (s *Score) Add(wonByGang bool) {
	if s.Total++; wonByGang {
		s.WonByGang++
	}
}

func (s Score) plus(t Score) Score { return Score{s.Total + t.Total, s.WonByGang + t.WonByGang} }

// Races counts the contested names that were seen decided.
type Races struct {
	Score
	Drawn Draws `json:"drawn,omitzero"`
}

// Draws counts those of the races that began well before the end of their window. Only those show whether the lot is
// fair, since a race that begins later goes to whoever is quick enough for that window.
type Draws struct {
	Score
	// GangsShare is the part of a race's entries that are the gang's or its friend's.
	GangsShare float64 `json:"gangs_share"`
	// WonByCity counts the other winners.
	WonByCity []uint64 `json:"won_by_city,omitempty"`
}

// AddWinner counts a winner in a city.
func (d *Draws) AddWinner(city int) {
	d.WonByCity = append(d.WonByCity, make([]uint64, max(0, city+1-len(d.WonByCity)))...)
	d.WonByCity[city]++
}

func (r *Races) merge(s *Races) {
	d, e := &r.Drawn, &s.Drawn
	r.Score, d.Score, d.GangsShare = r.plus(s.Score), d.plus(e.Score), max(d.GangsShare, e.GangsShare)
	d.WonByCity = mergeEach(d.WonByCity, e.WonByCity, func(into, from *uint64) { *into += *from })
}

// Fair returns how many of the draws a fair lot would give the gang on average, and the standard deviation of that.
func (d *Draws) Fair() (mean, deviation float64) {
	mean = float64(d.Total) * d.GangsShare
	return mean, math.Sqrt(mean * (1 - d.GangsShare))
}

func (r *Races) summary(phase int, line func(format string, args ...any)) {
	if r.Total > 0 {
		line("%5d races: %d, of which the gang won %d", phase, r.Total, r.WonByGang)
	}
	if d := &r.Drawn; d.Total > 0 {
		mean, deviation := d.Fair()
		line("%5d races within a window: %d, of which the gang won %d; its share of the entries is worth %.0f ± %.0f", phase, d.Total, d.WonByGang, mean, deviation)
		line("%5d their other winners by city: %v", phase, d.WonByCity)
	}
}
