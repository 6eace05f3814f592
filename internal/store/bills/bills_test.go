package bills

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// crowded returns a sheet on which seat 3 has used twice as many tags as it may, each for one winning envelope.
func crowded() Sheet {
	s := Sheet{Begins: 1_893_456_000}
	for i := range 2 * MostTags {
		b := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{make([]byte, 2500)}, Tags: []wire.Tag{{1, byte(i), byte(i >> 8)}}}
		s.Enter(b, 0, roster.Revision3)
		s.Win(b, 0, roster.Revision3)
	}
	return s
}

func TestTagsBeyondTheLimitCountAsThePublic(t *testing.T) {
	s := crowded()
	if lines := s.Seats[3]; len(lines) != MostTags+1 || lines[0] != (Line{Units: 2 * MostTags, Won: MostTags}) {
		t.Errorf("there are %d lines, and the first is %+v", len(lines), lines[0])
	}
	var decoded Sheet
	if err := codec.Decode(codec.Append(nil, &s), &decoded); err != nil || !reflect.DeepEqual(decoded, s) {
		t.Errorf("the sheet does not come back from the state: %v", err)
	}
}

func TestABundleWithoutTagsCountsOnlyFromRevision3(t *testing.T) {
	var s Sheet
	b := &wire.Bundle{Priced: true, Envelopes: []seal.Envelope{make([]byte, 1000)}}
	for _, revision := range []int{roster.Revision1, roster.Revision2} {
		s.Enter(b, 0, revision)
		if s.Win(b, 0, revision); !s.IsEmpty() {
			t.Errorf("under revision %d, an upgraded operator would turn its last blocks into another state than it has signed", revision)
		}
	}
	s.Enter(b, 0, roster.Revision3)
	if s.Win(b, 0, roster.Revision3); !reflect.DeepEqual(s.Seats[0], []Line{{Units: 1, Won: 1}}) {
		t.Errorf("a liar that leaves the tags out has the lines %+v", s.Seats[0])
	}
}

func TestASheetComesBackFromItsRecords(t *testing.T) {
	s, back, name := crowded(), Sheet{}, Name(2, 5)
	records, err := s.Records(record.Digest{1}, name, cert.Leaf{})
	if err != nil || len(records) < 2 || record.HashName(name).Shard(5) != 2 || !IsName(name) {
		t.Fatalf("%s has %d records (%v)", name, len(records), err)
	}
	if err := records[0].VerifyClaim(record.Digest{1}); !errors.Is(err, record.ErrBadName) {
		t.Errorf("a claim of %s gets %v", name, err)
	}
	var prev *record.Record
	for _, r := range records {
		part, err := Parse(r.Data)
		if err := errors.Join(err, r.Authorised(record.Digest{1}, prev)); err != nil {
			t.Fatal(err)
		}
		prev, back.Begins, back.Seats[3] = r, part.Begins, append(back.Seats[3], part.Seats[3]...)
	}
	if !reflect.DeepEqual(back, s) {
		t.Error("the records have another sheet")
	}
}
