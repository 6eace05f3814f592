package seal_test

import (
	"fmt"
	"log"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A claimant seals a claim, and the operators open it together. Package client does the claimant's part by itself.
func Example() {
	keys, operators := make([]record.PrivateKey, 13), make([]roster.Operator, 13)
	for seat := range keys {
		keys[seat] = record.GenerateKey()
		operators[seat] = roster.Operator{Key: keys[seat].Public(), SealingKey: roster.SealingKeyOf(keys[seat]),
			OfflineKey: record.GenerateKey().Public(), Addrs: []string{"192.0.2.1:4400"}}
	}
	seats, err := roster.New("example", operators)
	if err != nil {
		log.Fatal(err)
	}
	registry := (&roster.Genesis{Roster: seats}).ID()

	owner := record.GenerateKey()
	claim, err := record.Content{Name: "example.ark", Version: 1, Owner: record.Sole(owner.Public())}.Sign(registry, nil, owner)
	if err != nil {
		log.Fatal(err)
	}
	envelope := seal.NewSealer(registry, seats).Seal(claim)

	// An operator checks the form of whatever it is sent.
	if err := envelope.Check(seats.Size()); err != nil {
		log.Fatal(err)
	}

	// Once the log has fixed the envelope's place, each operator sends its share to all. This is what seat 0 does with them.
	const shard = 0
	opener := seal.NewOpener(registry, seats, shard, 0, keys[0])
	opening := opener.Begin(envelope)
	for seat, key := range keys {
		share, _ := seal.NewOpener(registry, seats, shard, seat, key).Share(envelope)
		if opening.Offer(seat, share) {
			fmt.Println(seat+1, "shares reveal", opener.Open([]seal.Opening{opening})[0].Name)
			break
		}
	}
	// Output: 5 shares reveal example.ark
}
