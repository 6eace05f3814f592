package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
)

func TestScratchBehavesLikeADirectoryAndChangesNothing(t *testing.T) {
	for seed := range uint64(50) {
		original := faultfs.NewMemory()
		original.Put("file", "what the directory held before")
		model, steps, random := original.Clone(), original.Steps(), rand.New(rand.NewPCG(seed, 0))
		view, err := disk.Scratch(original)
		for i := 0; i < 20 && err == nil; i++ {
			size, data := int64(len(model.Contents()["file"])), bytes.Repeat([]byte{byte('a' + i)}, random.IntN(9))
			kind, at := random.IntN(7), random.Int64N(size+1)
			for _, dir := range []disk.FS{model, view} {
				f, _ := dir.Open("file")
				switch kind {
				case 0:
					err = errors.Join(err, disk.WriteFile(dir, "file", data))
				case 1:
					err = errors.Join(err, f.Truncate(at))
				case 2, 3:
					err = errors.Join(err, f.Append(data))
				default:
					err = errors.Join(err, f.Overwrite(data[:min(int64(len(data)), size-at)], at))
				}
			}
			if got, _ := disk.ReadFile(view, "file"); string(got) != model.Contents()["file"] {
				t.Fatalf("seed %d: %q, want %q", seed, got, model.Contents()["file"])
			}
		}
		if err != nil || original.Steps() != steps {
			t.Fatalf("seed %d: the directory has been changed, or %v", seed, err)
		}
	}
}
