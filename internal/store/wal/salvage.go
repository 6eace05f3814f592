package wal

import (
	"errors"
	"io"

	"github.com/ark-registry/ark/internal/store/disk"
)

// Salvage returns every sound frame in fs, also those of a log that is corrupt or has been set aside. They are in no order, and some may be
// missing, so nobody can go on from them. It changes nothing.
func Salvage(fs disk.FS) (frames [][]byte, _ error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !isSegment(disk.OriginalName(disk.Finished(name))) {
			continue
		}
		file, err := fs.Open(name)
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(disk.Salvage(file, 0, file.Size()))
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		// Every frame begins a sector, with a stamp that no payload can imitate.
		for at := sector; at < len(data); at += sector {
			if _, payload, sound := parseFrame(data, at); sound {
				frames = append(frames, payload)
			}
		}
	}
	return frames, nil
}
