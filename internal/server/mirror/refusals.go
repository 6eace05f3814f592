package mirror

// An obstacle is why a Service refuses a lookup.
type obstacle int

const (
	unfit       obstacle = iota // The ask is malformed or for another shard, or too few operators are connected.
	sourceSpent                 // Its source has spent its own budget.
	noRoom                      // Too many names are under way.
	rationed                    // The operators have refused this mirror's questions.
	noProcessor                 // The processor is needed for writes, or the ask has waited too long to be proved.
	noLink                      // The operator's link has nothing to spare.
	unanswered                  // Nine statements, or a record that satisfies them, did not come in time.
	obstacles                   // how many there are
)

var obstacleNames = [obstacles]string{"unfit", "source", "room", "ration", "processor", "link", "unanswered"}

// Refused returns how many names the Service has refused, by cause.
func (s *Service) Refused() map[string]uint64 {
	counts := map[string]uint64{}
	for c, name := range obstacleNames {
		counts[name] = s.refused[c].Load()
	}
	return counts
}

// Refused implements Health.
func (m *standalone) Refused() map[string]uint64 {
	counts := map[string]uint64{}
	for _, f := range m.followers {
		for cause, names := range f.Refused() {
			counts[cause] += names
		}
	}
	return counts
}
