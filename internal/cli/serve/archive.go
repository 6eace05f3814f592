package serve

import (
	"errors"
	"os"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/disk"
)

// OpenArchive locks the directory for old segments, and makes sure that it is not another shard's. It returns nil if
// the configuration names none. Call done when the directory is no longer needed.
func (s *OperatorSetup) OpenArchive() (_ disk.FS, done func(), _ error) {
	if s.Archive == "" {
		return nil, func() {}, nil
	}
	// Do not create the directory. If its disk has not been mounted, that would put the whole history on the wrong
	// disk.
	if _, err := os.Stat(s.Archive); errors.Is(err, os.ErrNotExist) {
		return nil, nil, exit.Errorf(exit.Usage, "the archive %s does not exist. Mount its disk, or make an empty directory there, which the operator then fills", s.Archive)
	}
	dir, err := disk.OpenDir(s.Archive)
	if err != nil {
		return nil, nil, err
	}
	var l label
	if found, _ := labelFormat.Read(dir, &l); found && l != (label{s.Registry.ID(), s.Shard}) {
		err = exit.Errorf(exit.Usage, "the archive %s is of shard %d of registry %.16s. Give each shard an archive of its own", s.Archive, l.shard, l.registry)
	} else {
		err = s.writeLabel(dir)
	}
	if err != nil {
		return nil, nil, errors.Join(err, dir.Close())
	}
	return dir, func() { dir.Close() }, nil
}
