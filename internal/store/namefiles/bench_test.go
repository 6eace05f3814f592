package namefiles_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/store/namefiles"
)

// BenchmarkTenThousandWrites does to a new directory what ten thousand claims do, all at once.
func BenchmarkTenThousandWrites(b *testing.B) {
	for b.Loop() {
		s := namefiles.New(b.TempDir(), namefiles.Packed)
		var all sync.WaitGroup
		for n := range 10_000 {
			all.Go(func() {
				name := fmt.Sprintf("n%d.ark", n)
				defer must(s.TryLock(name))()
				s.Read(name, "pending")
				s.Read(name, "request")
				must(0, s.Write(name, "pending", make([]byte, 800)))
				for file, size := range map[string]int{"seen": 80, "keys": 80, "row": 60, "1.cert": 4000} {
					s.Read(name, file)
					s.Read(name, file)
					must(0, s.Stage(name, file, make([]byte, size)))
				}
				must(0, s.Remove(name, "pending"))
			})
		}
		all.Wait()
		s.Close()
	}
}
