package owner_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/owner"
)

func TestARequestThatCannotBeReadIsNotToldSavedBesideAnother(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w, first := writerIn(dir, c), appending("a.ark", "; once")
	must(w.Do(t.Context(), claimOf("a.ark")))
	first.From = 1
	second := first
	first.Request, second.Request = "first", "second"
	die(t, w, first, 2)

	path := must(filepath.Glob(filepath.Join(dir, "a.ark", "*.request")))[0]
	must(0, errors.Join(os.Rename(path, path+".aside"), os.Mkdir(path, 0o700)))
	if result, err := w.Do(t.Context(), second); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the second request gets %+v, %v", result, err)
	}
	must(0, errors.Join(os.Remove(path), os.Rename(path+".aside", path)))
	want(t, owner.Saved, 2)(w.Do(t.Context(), first))
	want(t, owner.Duplicate, 2)(w.Do(t.Context(), second))
}
