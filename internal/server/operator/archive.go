package operator

import (
	"time"

	"github.com/ark-registry/ark/internal/store/disk"
)

// archiveEvery is how often the archive's free room is measured. Its file system may hang, and a scrape that asked it
// would then hide all the other metrics.
const archiveEvery = 5 * time.Second

type roomSample struct {
	bytes int64
	at    time.Time
}

func (o *Operator) sampleArchive() {
	if o.cfg.Archive != nil {
		o.archiveRoom.Store(&roomSample{disk.Room(o.cfg.Archive), time.Now()})
	}
}

// watchArchive measures the archive until the operator stops.
func (o *Operator) watchArchive() {
	for {
		select {
		case <-o.ctx.Done():
			return
		case <-time.After(archiveEvery):
			o.sampleArchive()
		}
	}
}
