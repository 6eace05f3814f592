package admission

import "testing"

func TestWhatASeatHasSentIsNoPartOfItsAllowance(t *testing.T) {
	r := newRationedRig(t, 100)
	r.submit(new(client), r.envelope())
	if r.bundled() != 1 || r.controller.Allowance() != 99 {
		t.Errorf("the seat has sent %d of 100 claims, and would take %d more", r.Counters.Bundled, r.controller.Allowance())
	}
}
