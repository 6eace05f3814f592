package custody

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
)

// Open opens a file of the data directory. Whenever a segment of the log is synced, the guard is told.
func (d *Dir) Open(name string) (disk.File, error) {
	first, ok := wal.Segment(name)
	if !ok || d.progress == nil {
		return d.Dir.Open(name)
	}
	if err := d.forgetLogIfGone(); err != nil {
		return nil, err
	}
	f, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return &segment{File: f, dir: d, position: position{segment: first, born: birth(filepath.Join(d.records.Data, name))}}, nil
}

// forgetLogIfGone clears the notes of a log that is no longer there. It must come before a log is begun afresh, or
// after a crash those notes would accuse the new one.
func (d *Dir) forgetLogIfGone() error {
	names, err := d.List()
	if err != nil || slices.ContainsFunc(names, func(name string) bool { _, ok := wal.Segment(name); return ok }) {
		return err
	}
	return errors.Join(d.changeMemo((*memo).doubt), d.note(position{}), d.beginMark(), forget(d.Dir, openingFormat))
}

// note tells the guard and the memory how far the log has got.
func (d *Dir) note(reached position) error {
	note, err := progressFormat.Encode(&progress{d.records.stamp.run, reached})
	if err == nil {
		err = d.progress.Overwrite(note, 0)
	}
	return errors.Join(err, d.changeMemo(func(m *memo) { m.position = reached }))
}

type segment struct {
	disk.File
	dir *Dir
	position
	openingNoted bool
}

// Sync returns only once the rollback guard's note is durable too. A power cut can blank a frame that had been synced.
// Without the note, that frame would pass for a torn write whose contents were never sent.
func (s *segment) Sync() error {
	if err := s.dir.moveMark(s.position); err != nil {
		return err
	}
	if err := s.File.Sync(); err != nil {
		return err
	}
	s.size = uint64(s.Size())
	return errors.Join(s.dir.note(s.position), s.noteOpening())
}

// noteOpening writes down how the segment begins, as soon as its first frame is durable.
func (s *segment) noteOpening() error {
	if s.openingNoted {
		return nil
	}
	found, sound := readOpening(s.dir.records.Data, s.segment)
	if s.openingNoted = sound; !sound {
		return nil
	}
	return openingFormat.Write(s.dir.Dir, &found)
}

// cutFailedWrite cuts off a frame whose sync has failed, if the disk shows stale bytes or an error in its place. The
// write-ahead log would take that for damage, and the operator would count as having lost its memory. The cut is made
// only if the note in memory describes the log, which shows that nothing after the noted end was sent.
func (d *Dir) cutFailedWrite() error {
	r := d.records
	if !r.logIsDamaged() {
		return nil
	}
	told := r.end()
	told.size = 0
	for _, noted := range []position{r.memo.position, r.progress.position} {
		if noted.segment == told.segment {
			told.size = max(told.size, noted.size)
		}
	}
	if told.size >= r.end().size {
		return nil
	}
	file, err := d.Dir.Open(wal.SegmentName(told.segment))
	if err != nil {
		return err
	}
	r.segments[told.segment] = told
	return errors.Join(file.Truncate(int64(told.size)), file.Close())
}
