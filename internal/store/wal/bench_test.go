package wal

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
)

// BenchmarkAppend runs on a real directory, with the frames of an idle operator and of a busy one.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{2 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			dir, err := disk.OpenDir(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer dir.Close()
			l, _, err := Open(dir)
			frame := make([]byte, size)
			for err == nil && b.Loop() {
				err = l.Append(frame, 0)
			}
			if err != nil {
				b.Fatal(err)
			}
			l.Close()
		})
	}
}
