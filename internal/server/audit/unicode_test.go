package audit

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// The roster has moved to other Unicode tables than this program's, and a name has been claimed that only those allow. That is no
// fault of the registry's, and must not stop a primary. The claim's signature is still checked.
func TestANameOfNewerTablesPassesIfItIsSigned(t *testing.T) {
	owner := record.GenerateKey()
	for signer, want := range map[*record.PrivateKey]error{&owner: nil, new(record.GenerateKey()): record.ErrBadSignature} {
		if err := auditBadName(t, "99.0.0", owner, *signer); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestARevisionOfTheRulesExcusesNoName(t *testing.T) {
	owner := record.GenerateKey()
	if err := auditBadName(t, record.UnicodeVersion, owner, owner); !errors.Is(err, record.ErrBadName) {
		t.Errorf("got %v, want %v", err, record.ErrBadName)
	}
}

// auditBadName audits a ledger in which, under that rule for Unicode, a name was claimed that this program's tables do not allow.
func auditBadName(t *testing.T, unicode string, owner, signer record.PrivateKey) error {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, rules := g.Open(fs), g.Roster().Rules
	rules.Unicode = unicode
	amended, err := g.Roster().Amend(rules)
	g.Must(err)
	change, err := amended.Sign(g.ID(), g.Roster().Record, g.OfflineKeys...)
	g.Must(err)
	g.Commit(l, change)
	k, items, err := l.Prove([]record.NameHash{change.Slot().Name})
	g.Must(err)
	g.Must(g.Follow(&cert.Certified{Record: change, Checkpoint: k, Path: items[0].Path}))

	content := record.Content{Name: "xn--a.ark", Version: 1, Owner: record.Sole(owner.Public())}
	claim, err := content.With([]record.OwnerSignature{{Signature: signer.Sign(content.Message(g.ID()))}})
	g.Must(err)
	g.Commit(l, claim)
	_, err = Directory(t.Context(), fs, g.Verifier, nil, nil)
	return err
}
