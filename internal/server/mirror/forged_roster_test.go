package mirror

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Reading a roster takes a key exchange for each seat, which is a millisecond. A link is fined only for what receive calls an error.
func TestAForgedRosterIsAForgeryWhateverRosterItsCertificateNames(t *testing.T) {
	var operators []roster.Operator
	for seat := range 13 {
		key := record.GenerateKey()
		operators = append(operators, roster.Operator{
			Name: fmt.Sprint(seat), Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{""},
		})
	}
	first, err := roster.New("test", operators)
	if err != nil {
		t.Fatal(err)
	}
	content, _ := first.Amend(first.Rules)
	unsigned, _ := content.With(nil)
	certificate := &cert.Quorum{Entry: cert.EarlyEntry(unsigned)}
	for seat := range first.Size().Quorum() {
		batch := cert.NewBatch(record.Digest{}, record.GenerateKey(), cert.Header{Roster: 99, Seat: seat}, []cert.Entry{certificate.Entry})
		certificate.Members = append(certificate.Members, batch.Signed(0).Member)
	}

	l := newLink(&Service{ServiceConfig: ServiceConfig{Verifier: cert.NewVerifier(&roster.Genesis{Roster: first})}}, 0)
	if l.receive(&wire.Rosters{Changes: []*cert.Certified{{Record: unsigned, Certificate: certificate}}}) == nil {
		t.Error("a roster that nobody has signed costs its sender nothing, so it may send 40,000 a second")
	}
}
