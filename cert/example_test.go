package cert_test

import (
	"errors"
	"fmt"
	"log"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A certificate file convinces anyone who has the genesis file, with no network. It shows that the record is that version
// of its name for good, but not that it is still the newest.
func Example() {
	genesis, text := certifiedBy(3) // A real program reads genesis.json with json.Unmarshal, and a file of "ark claim --out".

	var file cert.File
	if err := file.UnmarshalText(text); err != nil {
		log.Fatal(err)
	}
	if err := cert.NewVerifier(genesis).File(&file); err != nil {
		log.Fatal(err)
	}
	r := file.Certificates[0].Record
	fmt.Printf("%s, version %d: %s\n", r.Name, r.Version, r.Data)
	// Output: shop.ark, version 1: @ A 192.0.2.1
}

// It takes a quorum of the operators: three of four here, and nine of thirteen.
func ExampleVerifier_File() {
	genesis, text := certifiedBy(2)

	var file cert.File
	if err := file.UnmarshalText(text); err != nil {
		log.Fatal(err)
	}
	err := cert.NewVerifier(genesis).File(&file)
	fmt.Println("refused as invalid:", errors.Is(err, cert.ErrInvalid))
	// Output: refused as invalid: true
}

// certifiedBy founds a registry of four operators, and returns the file of a claim that some of them have signed.
func certifiedBy(signers int) (_ *roster.Genesis, text []byte) {
	var keys []record.PrivateKey
	var operators []roster.Operator
	for seat := range 4 {
		key := record.GenerateKey()
		keys, operators = append(keys, key), append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(),
			Addrs: []string{fmt.Sprintf("operator%d.example:7300", seat)},
		})
	}
	genesis := &roster.Genesis{Roster: orExit(roster.New("example", operators))}

	owner, draft := record.GenerateKey(), record.After("shop.ark", nil, record.Format2)
	draft.Owner, draft.Data = record.Sole(owner.Public()), []byte("@ A 192.0.2.1")
	claim := orExit(draft.Sign(genesis.ID(), nil, owner))
	quorum := &cert.Quorum{Entry: cert.FastPathEntry(claim)}
	for seat, key := range keys[:signers] {
		batch := cert.NewBatch(genesis.ID(), key, cert.Header{Roster: 1, Seat: seat}, []cert.Entry{quorum.Entry})
		quorum.Members = append(quorum.Members, batch.Signed(0).Member)
	}
	file := cert.File{Certificates: []*cert.Certified{{Record: claim, Certificate: quorum}}}
	return genesis, orExit(file.MarshalText())
}

func orExit[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
