package mirror

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAPeekShowsNoRecordWhoseOwnCertificateARetiredKeyHasSigned(t *testing.T) {
	s := &Service{ServiceConfig: ServiceConfig{Verifier: cert.NewVerifier(&roster.Genesis{Roster: anyRoster(t)})}, recent: newRecent()}
	name, signer := record.HashName("a.ark"), &cert.Header{Roster: 1}
	s.recent.records[name] = &cert.Certified{Certificate: &cert.Quorum{Members: []cert.Member{{Header: signer}}}}
	if s.recentToPeekAt(name) == nil {
		t.Error("a record that seated keys have signed is not shown")
	}
	if signer.Seat = 13; s.recentToPeekAt(name) != nil { // A key with no seat stands for one that has left.
		t.Error("readers would refuse the whole answer")
	}
}

func anyRoster(t *testing.T) *roster.Roster {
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
	return first
}

// Reading a roster takes a key exchange for each seat, which is a millisecond. A link is fined only for what receive calls an error.
func TestAForgedRosterIsAForgeryWhateverRosterItsCertificateNames(t *testing.T) {
	first := anyRoster(t)
	content, _ := first.Amend(first.Rules)
	unsigned, _ := content.With(nil)
	certificate := &cert.Quorum{Entry: cert.FastPathEntry(unsigned)}
	for seat := range first.Size().Quorum() {
		batch := cert.NewBatch(record.Digest{}, record.GenerateKey(), cert.Header{Roster: 99, Seat: seat}, []cert.Entry{certificate.Entry})
		certificate.Members = append(certificate.Members, batch.Signed(0).Member)
	}

	l := newLink(&Service{ServiceConfig: ServiceConfig{Verifier: cert.NewVerifier(&roster.Genesis{Roster: first})}}, 0)
	if l.receive(&wire.Rosters{Changes: []*cert.Certified{{Record: unsigned, Certificate: certificate}}}) == nil {
		t.Error("a roster that nobody has signed costs its sender nothing, so it may send 40,000 a second")
	}
}
