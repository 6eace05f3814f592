package record_test

import (
	"errors"
	"fmt"
	"log"

	"github.com/ark-registry/ark/record"
)

// A record is signed for one registry, whose id is that of its genesis file.
var exampleRegistry = record.Sum([]byte("example"))

// Each version of a name links to the one before, and is signed by the owner of that one. None of this needs a network:
// give the finished record to client.Client.Save.
func Example() {
	seller, buyer := record.GenerateKey(), record.GenerateKey()
	draft := record.After("shop.ark", nil, record.Format2)
	draft.Owner, draft.Data = record.Sole(seller.Public()), []byte("@ A 192.0.2.1")
	claim, err := draft.Sign(exampleRegistry, nil, seller)
	if err != nil {
		log.Fatal(err)
	}

	draft = claim.Next()
	draft.Give(record.Sole(buyer.Public()))
	_, err = draft.Sign(exampleRegistry, claim, buyer)
	fmt.Println("the buyer can sign the sale:", !errors.Is(err, record.ErrBadSignature))
	sale, err := draft.Sign(exampleRegistry, claim, seller)
	if err != nil {
		log.Fatal(err)
	}

	received, err := record.Parse(sale.Bytes())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("version", received.Version, "verifies:", received.Verify(exampleRegistry, claim) == nil)
	// Output:
	// the buyer can sign the sale: false
	// version 2 verifies: true
}

// Keys that are kept apart each sign the draft's message. A share names its key by its place in the owner's list.
func ExampleContent_With() {
	keys := []record.PrivateKey{record.GenerateKey(), record.GenerateKey(), record.GenerateKey()}
	draft := record.After("shop.ark", nil, record.Format2)
	draft.Owner = record.Owner{Threshold: 2, Keys: []record.PublicKey{keys[0].Public(), keys[1].Public(), keys[2].Public()}}

	message := draft.Message(exampleRegistry)
	claim, err := draft.With([]record.OwnerSignature{
		{Key: 0, Signature: keys[0].Sign(message)},
		{Key: 2, Signature: keys[2].Sign(message)},
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("two of three verify:", claim.Verify(exampleRegistry, nil) == nil)
	// Output: two of three verify: true
}

func ExampleCanonical() {
	for _, typed := range []string{"Shop", "bücher.ark"} {
		fmt.Println(record.Canonical(typed))
	}
	// Output:
	// shop.ark <nil>
	// xn--bcher-kva.ark <nil>
}
