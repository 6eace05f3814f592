package workload

import (
	"cmp"
	"encoding/json"
	"os"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// OperatorKey derives the first signing key of a seat.
func (w *Workload) OperatorKey(seat int) record.PrivateKey { return w.Key("@operator", uint64(seat)) }

// SecondKey derives the signing key that takes a seat over from its first, on separate machines.
func (w *Workload) SecondKey(seat int) record.PrivateKey { return w.Key("@second", uint64(seat)) }

// OfflineKey derives the key with which a seat signs changes of roster.
func (w *Workload) OfflineKey(seat int) record.PrivateKey { return w.Key("@offline", uint64(seat)) }

// OfflineKeys derives those of the first so many seats.
func (w *Workload) OfflineKeys(seats int) (keys []record.PrivateKey) {
	for seat := range seats {
		keys = append(keys, w.OfflineKey(seat))
	}
	return keys
}

// MirrorKey derives the key of a standalone mirror.
func (w *Workload) MirrorKey(mirror int) record.PrivateKey { return w.Key("@mirror", uint64(mirror)) }

// Rules returns the default rules with the workload's opening, and with the rates multiplied by lanes unless that is 0.
func (w *Workload) Rules(lanes float64) roster.Rules {
	rules, lanes := roster.DefaultRules(), cmp.Or(lanes, 1)
	rules.Opening = w.Opening
	rules.ClaimBytes = int(lanes * float64(rules.ClaimBytes))
	rules.UpdateBytes = int(lanes * float64(rules.UpdateBytes))
	return rules
}

// WriteForServers writes a file with only the name, the seed and the liars. That is all that the lab's servers need, and every release
// of arklab can read it.
func (w *Workload) WriteForServers(path string) error {
	text, err := json.Marshal(map[string]any{"name": w.Name, "seed": w.Seed, "liars": w.Liars})
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
