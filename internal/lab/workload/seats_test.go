package workload

import "testing"

func TestTheWorkloadsOfFourSeatsKeepAsManyClientsAsTheMobHasAddresses(t *testing.T) {
	for _, name := range []string{"bad-leader", "siege", "flood"} {
		w, err := Read("../../../workloads/four-seats/" + name + ".json")
		if err != nil {
			t.Fatal(err)
		}
		if w.Scale(0.01); w.Size() != 4 || w.Clients != max(w.MobAddresses, int(Operators)) {
			t.Errorf("%s has %d seats, and %d clients beside %d addresses", name, w.Size(), w.Clients, w.MobAddresses)
		}
	}
}

func TestALiarMustHaveOneOfTheSeats(t *testing.T) {
	if _, err := Parse([]byte(`{"seats": 4, "liars": [{"operator": 4, "behaviours": ["delay"]}]}`)); err == nil {
		t.Error("a fifth operator was accepted")
	}
}
