package httpapi

import (
	"errors"
	"net/http"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
)

// Once a name has passed a record's version, the record may well be saved. The mirror's client can still refuse to find out, as it does
// while other callers' histories fill its memory. 422 would say that the operators had refused the record, and the caller would be fined.
func TestAFailureToRecallAnOutcomeIsNoRefusalOfTheWrite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPublic(t, inproc.Options{})
		first := p.history("a", 1, "")[0]
		second := must(first.Next().Sign(p.v.ID(), first, p.key))
		a := &api{client: p.direct, histories: newQueue(1)}
		_, err := a.recall(t.Context(), second, 3) // The client's own lookup finds no version 2, which is a cheaper refusal of the same kind.
		if got, _ := errors.AsType[problem](writeProblem(err)); got.status != http.StatusGatewayTimeout {
			t.Errorf("the status is %d: %v", got.status, err)
		}
	})
}
