package roster

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestASlipIsRefusedInANewRosterButNotInACertifiedOne(t *testing.T) {
	var operators []Operator
	for seat := range 13 {
		key := record.GenerateKey()
		operators = append(operators, Operator{
			Key: key.Public(), SealingKey: SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{fmt.Sprint("host:", 7000+seat)},
		})
	}
	first, err := New("slips", operators)
	if err != nil {
		t.Fatal(err)
	}
	other, offCurve := record.GenerateKey(), record.PublicKey{2}
	for name, slip := range map[string]func(*Roster){
		"a rate of claims that no link carries":  func(r *Roster) { r.Rules.ClaimBytes = mostBytes + 1 },
		"a rate of updates that no link carries": func(r *Roster) { r.Rules.UpdateBytes = mostBytes + 1 },
		"a long wait before a rejoin":            func(r *Roster) { r.Rules.RejoinCheckpoints = mostRejoinCheckpoints + 1 },
		"a version of Unicode that is cut short": func(r *Roster) { r.Rules.Unicode = "15.0" },
		"two seats that move":                    func(r *Roster) { r.Operators[0].Addrs, r.Operators[1].Addrs = []string{"a:1"}, []string{"b:1"} },
		"a move beside a change of hands":        func(r *Roster) { r.Operators[0].Addrs, r.Operators[1].OfflineKey = []string{"a:1"}, other.Public() },
		"an address with no port":                func(r *Roster) { r.Operators[0].Addrs = []string{"host"} },
		"an address with no host":                func(r *Roster) { r.Operators[0].Addrs = []string{":7000"} },
		"a port that does not exist":             func(r *Roster) { r.Operators[0].Addrs = []string{"host:70000"} },
		"an offline key that is no key":          func(r *Roster) { r.Operators[0].OfflineKey = offCurve },
		"a key that is no key":                   func(r *Roster) { r.Operators[0].Key, r.Operators[0].SealingKey = offCurve, SealingKeyOf(other) },
		"a new key with the old sealing key":     func(r *Roster) { r.Operators[0].Key = other.Public() },
		"a new sealing key with the old key":     func(r *Roster) { r.Operators[0].SealingKey = SealingKeyOf(other) },
	} {
		t.Run(name, func(t *testing.T) {
			draft := &Roster{Label: first.Label, Rules: first.Rules, Operators: slices.Clone(operators)}
			slip(draft)
			rec, err := first.next(draft).With(nil)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := first.Admit(rec); !errors.Is(err, ErrBadRoster) {
				t.Errorf("it is admitted: %v", err)
			}
			certified, err := first.Successor(rec)
			if err != nil {
				t.Fatalf("a registry that has certified it cannot be read: %v", err)
			}
			draft.Rules.UpdateBytes--
			if rec, err = certified.next(draft).With(nil); err == nil {
				_, err = certified.Admit(rec)
			}
			if err != nil {
				t.Errorf("a registry that has certified it can change nothing else: %v", err)
			}
		})
	}

	operators = slices.Clone(operators)
	operators[5].OfflineKey = offCurve
	if _, err := first.Rescue(operators); !errors.Is(err, ErrBadRoster) {
		t.Errorf("a rescue brings in an offline key that is no key: %v", err)
	}
}
