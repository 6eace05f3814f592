package fitness

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// Each of the two tests of a disk ends after diskSpell, or when it has written so many blocks.
	diskSpell               = time.Second
	smallBlock, smallBlocks = 4 << 10, 200
	largeBlock, largeBlocks = 1 << 20, 128
)

// A Disk is what has been measured in one data directory.
type Disk struct {
	Dir   string        `json:"dir"`
	Fsync time.Duration `json:"fsync_ns"`    // that nine in ten small appends stay within
	Bytes float64       `json:"bytes_per_s"` // in large appends, each of them synced
	Free  uint64        `json:"free_bytes"`  // 0 if this system does not say

	device uint64 // is the same for directories on one file system
}

// MeasureDisk appends to a file in a directory, or in the nearest above it if that does not exist yet. It leaves nothing behind.
func MeasureDisk(dir string) (Disk, error) {
	d := Disk{Dir: dir}
	for _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) && dir != filepath.Dir(dir); _, err = os.Stat(dir) {
		dir = filepath.Dir(dir)
	}
	d.Free, d.device = fileSystem(dir)
	// Skip the test on a nearly full disk, since a running operator would stop if the test filled it.
	if d.Free > 0 && d.Free < 4*largeBlock*largeBlocks {
		return d, nil
	}
	f, err := os.CreateTemp(dir, "check-")
	if err != nil {
		return d, err
	}
	defer f.Close()
	// Remove the file while it is open. It is then gone however this process ends, and cannot make an empty data
	// directory seem to be in use.
	if err := os.Remove(f.Name()); err != nil {
		return d, err
	}
	small, _, err := appendBlocks(f, smallBlock, smallBlocks)
	if err != nil {
		return d, err
	}
	large, took, err := appendBlocks(f, largeBlock, largeBlocks)
	if err != nil {
		return d, err
	}
	slices.Sort(small)
	d.Fsync, d.Bytes = small[len(small)*9/10], float64(len(large)*largeBlock)/took.Seconds()
	return d, nil
}

// appendBlocks returns how long each took to write and sync. The bytes are random, so that no file system can compress them.
func appendBlocks(f *os.File, size, most int) (each []time.Duration, total time.Duration, err error) {
	block := make([]byte, size)
	for len(each) < most && total < diskSpell {
		rand.Read(block)
		began := time.Now()
		_, err := f.Write(block)
		if err := errors.Join(err, f.Sync()); err != nil {
			return nil, 0, err
		}
		took := time.Since(began)
		each, total = append(each, took), total+took
	}
	return each, total, nil
}
