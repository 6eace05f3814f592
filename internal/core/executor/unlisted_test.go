package executor

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

// A large block is drawn in several turns, and between them anyone can watch a slot whose winner is in no list yet.
func TestAWinnerThatIsNotListedYetHasNoCertificate(t *testing.T) {
	r, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(record.GenerateKey().Public())}.With(nil)
	if err != nil {
		t.Fatal(err)
	}
	ex := new(Executor)
	w := newWinner(r)
	w.goesIn = 1
	ex.newest.Set(r.Slot().Name, w)
	if ex.Certificate(r.Slot()) != nil || len(ex.Certificates()) > 0 {
		t.Error("it has a certificate")
	}
}
