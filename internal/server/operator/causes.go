package operator

import (
	"fmt"

	"github.com/ark-registry/ark/internal/core/world"
)

// Causes counts, by their causes, the things that went wrong at an operator since it started.
type Causes struct {
	Views      map[string]uint64 // views that ended, by the ground of this operator's last complaint in each
	Complaints map[string]uint64
	Writes     map[string]uint64 // that the admission controller refused as overloaded
	Lookups    map[string]uint64 // names that were refused
}

// Causes returns why views have ended and requests have been refused.
func (o *Operator) Causes() Causes {
	stats := o.Stats()
	return Causes{
		Views: byName[world.Ground](stats.ViewsBy[:]), Complaints: byName[world.Ground](stats.ComplaintsBy[:]),
		Writes: byName[world.Shortage](stats.OverloadsBy[:]), Lookups: o.reads.Refused(),
	}
}

func byName[Cause interface {
	~int
	fmt.Stringer
}](counts []uint64) map[string]uint64 {
	named := map[string]uint64{}
	for cause, count := range counts {
		named[Cause(cause).String()] = count
	}
	return named
}
