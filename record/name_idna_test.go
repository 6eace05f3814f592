package record

import (
	"errors"
	"testing"
)

// To a program with older Unicode tables, a newer international name looks like this one.
func TestANameThatTheTablesRejectCanBeReadButNotClaimed(t *testing.T) {
	key := GenerateKey()
	content := Content{Name: "xn--a.ark", Version: 1, Owner: Sole(key.Public())}
	claim, err := content.With([]OwnerSignature{{Signature: key.Sign(content.Message(Digest{}))}})
	if err != nil {
		t.Fatalf("it cannot be read: %v", err)
	}
	_, signing := content.Sign(Digest{}, nil, key)
	for _, err := range []error{signing, claim.Verify(Digest{}, nil), VerifyAll(Digest{}, []*Record{claim}, []*Record{nil})[0]} {
		if !errors.Is(err, ErrBadName) {
			t.Errorf("got %v, want a bad name", err)
		}
	}
}
