package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

func TestANoteSparesOnlyTheVeryPagesThatWereChecked(t *testing.T) {
	g, path := ledgertest.New(t, 1), filepath.Join(t.TempDir(), "note")
	sound, other := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory())
	follow := func(l *ledger.Ledger) *Follower { return &Follower{verifier: g.Verifier, ledger: l, notePath: path} }
	expect := func(what string, l *ledger.Ledger, want error) {
		t.Helper()
		if _, err := follow(l).audit(t.Context(), nil); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	claim, thief := g.Claims(0, 1, 1)[0], record.GenerateKey()
	content := claim.Next()
	content.Owner = record.Sole(thief.Public())
	stolen, err := content.Sign(g.ID(), nil, thief)
	g.Must(err)
	g.Commit(sound, claim)
	forged := g.Commit(other, claim, stolen)

	expect("a sound ledger", sound, nil)
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
	expect("as many other pages", other, record.ErrBadSignature)
	g.Commit(sound, stolen)
	expect("a later page", sound, record.ErrBadSignature)
	expect("that page again", sound, record.ErrBadSignature)
	follow(other).noteChecked(forged)
	expect("pages that the note covers", other, nil)
	g.Must(os.Truncate(path, 100))
	expect("a note that is cut short", other, record.ErrBadSignature)
}
