package rescue_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// An operator that has lost its disk can be led by retired keys to sign a forged checkpoint under the first roster, which then has
// five signers that are still seated. However high its number, it must not outrank a checkpoint of a later roster.
func TestAPlanPrefersTheCheckpointOfTheLaterRoster(t *testing.T) {
	s := newScene()
	forged := faultfs.NewMemory()
	l := must(ledger.Open(forged, s.v, 0))
	update := must(l.Prepare(s.claim(1)))
	update.Checkpoint.Number = 1000
	must(0, l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)))
	must(0, l.Close())

	s.rekey(4, 5, 6, 7)
	genuine, head := s.ledgerOf(s.claim(1)[0], quorum)
	s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, forged, genuine), head
	if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != head.Digest() {
		t.Errorf("the plan starts from the forged checkpoint %d", p.Restarts[0].From)
	}
}
