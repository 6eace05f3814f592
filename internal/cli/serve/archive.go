package serve

import (
	"errors"
	"os"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
)

var errArchiveNotNamed = exit.Errorf(exit.Usage, "%w. Set \"archive\" to that directory, or to an empty one if it is lost", ledger.ErrArchived)

// checkArchive fails if the configuration names an archive that is missing or is another shard's. It takes no lock, so
// the operator may be running.
func (s *OperatorSetup) checkArchive() error {
	if s.Archive == "" {
		return nil
	}
	// Do not create the directory. If its disk has not been mounted, that would put the whole history on the wrong
	// disk.
	switch info, err := os.Stat(s.Archive); {
	case errors.Is(err, os.ErrNotExist):
		return exit.Errorf(exit.Usage, "the archive %s does not exist. Mount its disk, or make an empty directory there, which the operator then fills", s.Archive)
	case err != nil:
		return err
	case !info.IsDir():
		return exit.Errorf(exit.Usage, "the archive %s is not a directory", s.Archive)
	}
	var l label
	if found, _ := labelFormat.Read(disk.ReadOnly(s.Archive), &l); found && l != (label{s.Registry.ID(), s.Shard}) {
		return exit.Errorf(exit.Usage, "the archive %s is of shard %d of registry %.16s. Give each shard an archive of its own", s.Archive, l.shard, l.registry)
	}
	return nil
}

// OpenArchive checks and locks the directory for old segments. It returns nil if the configuration names none. Call
// done when the directory is no longer needed.
func (s *OperatorSetup) OpenArchive() (_ disk.FS, done func(), _ error) {
	if err := s.checkArchive(); err != nil || s.Archive == "" {
		return nil, func() {}, err
	}
	dir, err := disk.OpenDir(s.Archive)
	if err != nil {
		return nil, nil, err
	}
	_ = s.writeLabel(dir) // No vote needs an archive that takes writes, and the work that does reports it.
	return dir, func() { dir.Close() }, nil
}
