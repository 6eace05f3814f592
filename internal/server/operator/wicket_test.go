package operator

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestALiarsManyConnectionsTakeOneTurnAtTheWicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWicket(coresPerAnswerer)
		var served []string // which only the goroutine that has entered touches
		ask := func(sender string, names int) {
			go func() {
				w.enter(sender, signatureNames+names)
				served = append(served, sender)
				w.leave()
			}()
			synctest.Wait()
		}
		w.enter("first", 1)
		for range 100 {
			ask("liar", 4096)
		}
		if ask("honest", 200); len(served) > 0 {
			t.Fatal("two were let in at once")
		}
		w.leave()
		if synctest.Wait(); len(served) != 101 || slices.Index(served, "honest") > 1 || w.free != 1 {
			t.Errorf("%d were served, %d of them before the honest mirror", len(served), slices.Index(served, "honest"))
		}
	})
}
