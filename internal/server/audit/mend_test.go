package audit_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

func TestAFollowerMendsAPageThatItHasFoundDamaged(t *testing.T) {
	c, key, fs := inproc.Start(t, inproc.Options{}), record.GenerateKey(), faultfs.NewMemory()
	_, claimErr := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key)
	f, err := audit.Follow(fs, cert.NewVerifier(c.Genesis), 0)
	if err := errors.Join(claimErr, err); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	advance := func() {
		if _, err := f.Advance(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	}
	for f.Pages() == 0 {
		advance()
	}
	fs.Flip("ledger-pages", int64(len(fs.Contents()["ledger-pages"])-1))
	if _, err := f.Page(0); !errors.Is(err, ledger.ErrCorrupt) {
		t.Fatal("the damage gives", err)
	}
	advance()
	if _, err := f.Page(0); err != nil {
		t.Error(err)
	}
}
