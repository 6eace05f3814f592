package custody

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// Around a handover, two keys may take turns with one rollback guard, each with a data directory of its own. The guard
// notes the progress of only one directory, so each start would make the other directory look like an old copy. To
// prevent that, a start keeps the note that it displaces, for when the other key returns.

var pausedFormat = disk.Format{Kind: "paused", Version: 1} // in the guard

// A pause saves the rollback guard's note of a directory while another key runs, with that other key.
type pause struct {
	progress
	to record.PublicKey
}

func (p *pause) Code(c *codec.Codec) {
	p.progress.Code(c)
	p.to.Code(c)
}

// resume restores the saved note of a directory that had given way to another key, so that it is judged by its own
// progress. It also finds which note, if any, a start would now displace.
func (r *records) resume(key record.PublicKey) {
	switch {
	case r.awaitsFirstStart(key), r.startWasCutShort():
		r.displaced = r.progress
	case r.isOlderThan(r.progress.run) && r.stamp.run == r.paused.run && key != r.paused.to && r.keys.find(key).key == key:
		r.displaced, r.progress = r.progress, r.paused.progress
	}
}

// startWasCutShort reports whether this directory has been stamped for a later run than the guard's note, which is of another's log.
func (r *records) startWasCutShort() bool {
	return r.stamp.run > r.progress.run && !r.stamp.moving && r.progress.born != 0 && r.progress.born != r.segments[r.progress.segment].born
}

// notePause saves the rollback guard's note of another key's directory, and must come before that note is replaced. A
// start by any third key ends the pause, since that may be the key that gave way, whose directory would then lack what
// it signs.
func (d *Dir) notePause() error {
	r := d.records
	switch {
	case r.displaced.run != 0 && d.Verdict() == Current:
		r.paused = pause{r.displaced, d.key}
		return pausedFormat.Write(d.Guard, &r.paused)
	case r.paused.run != 0 && r.paused.to != d.key:
		return forget(d.Guard, pausedFormat)
	}
	return nil
}
