package executor

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// Operators that know of a newer roster report no clock, so a shard that starts late can end checkpoints without any.
func TestARestartFindsTheGateAlthoughNoReportHasHadAClock(t *testing.T) {
	for name, rules := range map[string]roster.Opening{
		"closed":  {OpensAt: 100, DrawUntil: 200, DrawCheckpoints: 5, ClaimsPerDay: 1, ClaimsBurst: 2},
		"drawing": {DrawUntil: 200, DrawCheckpoints: 5, ClaimsPerDay: 1, ClaimsBurst: 2},
		"open":    {ClaimsPerDay: 1, ClaimsBurst: 2},
	} {
		l, key := newLog(t), bundle(0, 1)
		l.Roster.Rules.Opening, key.Price = rules, 2
		l.turnGate(l.Roster)
		for seat := range 9 {
			l.receipt(seat, key, 0b11)
		}
		l.checkpoint()
		encoded, k := codec.Append(nil, l.State), &cert.Checkpoint{Number: l.Ended}
		Bind(k, encoded)
		restored, err := Restore(k, encoded, l.Verifier)
		if err != nil {
			t.Fatal(err)
		}
		if was, is := &l.Gate, &restored.Gate; is.Phase != was.Phase || is.owed != was.owed || len(is.Waiting) != len(was.Waiting) {
			t.Errorf("%s: the gate was %+v, and is %+v", name, was, is)
		}
	}
}
