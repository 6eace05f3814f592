package main

import "testing"

// Seed 1 has three liars, which leaves room for wipes and rollbacks.
func TestEveryFaultOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 13 processes for a minute")
	}
	o := options{seed: 1, rounds: 1, rate: 40, out: t.Output()}
	if err := o.run(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
}
