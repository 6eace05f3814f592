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
	t.Run("following", func(t *testing.T) { tryNotes(t, false) })
	t.Run("once", func(t *testing.T) { tryNotes(t, true) })
}

func tryNotes(t *testing.T, once bool) {
	g, path := ledgertest.New(t, 1), filepath.Join(t.TempDir(), "note")
	sound, other := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory())
	follow := func(l *ledger.Ledger) *Follower {
		return &Follower{verifier: g.Verifier, ledger: l, notePath: path, once: once}
	}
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

// The note covers many pages, and a few follow, so only the names in those are looked for.
func TestAnAuditThatSkipsPagesStillFollowsChainsIntoThem(t *testing.T) {
	g, path := ledgertest.New(t, 1), filepath.Join(t.TempDir(), "note")
	l, claims, thief := g.Open(faultfs.NewMemory()), g.Claims(0, 50, 1), record.GenerateKey()
	audit := func(added ...*record.Record) error {
		g.Commit(l, added...)
		_, err := (&Follower{verifier: g.Verifier, ledger: l, notePath: path, once: true}).audit(t.Context(), nil)
		return err
	}
	second := g.Next(claims[7])
	g.Must(errors.Join(audit(claims...), audit(second), audit(), audit(g.Next(second))))
	content := claims[8].Next()
	content.Owner = record.Sole(thief.Public())
	stolen, err := content.Sign(g.ID(), nil, thief)
	g.Must(err)
	if err := audit(stolen); !errors.Is(err, record.ErrBadSignature) {
		t.Errorf("a theft gave %v", err)
	}
}
