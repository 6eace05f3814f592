package rig

import (
	"encoding/json"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// DraftNewKey makes a key for a seat, and returns its file and a change of roster that all the offline keys needed have signed.
// The change is nil if that fails.
func (r *Rig) DraftNewKey(present *roster.Roster, seat int) (keyFile string, change *record.Record) {
	keyFile = r.path("roster-%d.key", present.Version()+1)
	key, err := keyfile.Generate(keyFile)
	genesis := new(roster.Genesis)
	if !r.try(err) || !r.try(json.Unmarshal(r.Genesis, genesis)) {
		return "", nil
	}
	successor := present.Operators[seat]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	content, err := present.Replace(seat, successor)
	if !r.try(err) {
		return "", nil
	}
	var offline []record.PrivateKey
	for signer := range present.Size().Quorum() {
		offline = append(offline, (&workload.Workload{Seed: int64(r.seed)}).Key("@offline", uint64(signer)))
	}
	change, err = content.Sign(genesis.ID(), present.Record, offline...)
	r.try(err)
	return keyFile, change
}
