package wire

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// fill gives every field a value that is not zero, and every list two elements.
func fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if v.Type() == reflect.TypeFor[*record.Record]() {
			key := record.KeyFromSeed([32]byte{})
			r, _ := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
			v.Set(reflect.ValueOf(r))
			return
		}
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field)
			}
		}
		switch part := v.Addr().Interface().(type) {
		case *cert.Certified:
			part.Checkpoint, part.Path, part.Rescue = nil, cert.Path{}, nil // it has a certificate instead
		case *crowd.Branch:
			*part = crowd.BranchOf(part.First, 20)
		case *Answer:
			part.Brief, part.PackedFor, part.Packed = false, nil, nil
		case *cert.Entry:
			part.Name = record.NameHash{} // its kind is KindWinners, so that a quorum has a place
		case *Report:
			part.Legacy = false
		case *Receipt:
			part.Bundle.Count, part.Good, part.First = 70, All(70), Selection{1, 1 << 5}
		case *Endorsement:
			part.Bundle.Count, part.Items = 70, Selection{3, 1 << 5}
		case *Piece:
			part.Size, part.Parts = 3, 2
		case *Bundle:
			part.Updates = nil // it has envelopes instead
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	case reflect.Interface:
		v.Set(reflect.ValueOf(&Submit{Updates: [][]byte{{1}}}))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("text")
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func filled[T any]() *T {
	value := new(T)
	fill(reflect.ValueOf(value).Elem())
	return value
}

func samples() (messages []Message) {
	for _, empty := range types {
		if empty == nil {
			continue
		}
		m := reflect.New(reflect.TypeOf(empty).Elem())
		fill(m.Elem())
		messages = append(messages, m.Interface().(Message))
	}
	brief := filled[Answer]()
	brief.Brief, brief.Checkpoint = true, nil
	updates, fastPath := &Bundle{Updates: filled[History]().Records}, filled[Outcome]()
	certificate := fastPath.Certified.Certificate
	certificate.Entry, certificate.Place = cert.FastPathEntry(fastPath.Certified.Record), nil
	small := &Answer{Answer: cert.Answer{Checkpoint: filled[cert.CertifiedCheckpoint]()}, Packed: filled[packed.Answer](), Age: 1}
	small.Packed.Statements[0].Same, small.Packed.Statements[1] = false, packed.Statement{Seat: 3, Same: true}
	return append(messages, small, brief, updates, fastPath, &Copy{}, &Leave{Member: certificate.Members[0]})
}

func encode(m Message) []byte {
	raw, err := Append(nil, m)
	if err != nil {
		panic(err)
	}
	return raw
}

// A field that a Code method forgets comes back as zero.
func TestEveryFieldTravels(t *testing.T) {
	for _, m := range samples() {
		raw := encode(m)
		if got, err := Decode(raw); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T came back changed: %v", m, err)
		}
		switch m := m.(type) { // The last field of these is one that older releases leave out.
		case *GetStatus:
			raw = encode(&GetStatus{ID: m.ID, Ping: m.Ping})
			raw = raw[:len(raw)-1] // An older sender has not even an empty list.
		case *Watch:
			raw = raw[:len(raw)-1] // An older sender has no Hedge.
		}
		for n := range raw {
			if _, err := Decode(raw[:n]); err == nil {
				t.Fatalf("%T decodes from %d of its %d bytes", m, n, len(raw))
			}
		}
	}
}

func TestEveryMessageIsDocumented(t *testing.T) {
	var document []byte
	for _, page := range []string{"docs/protocol.md", "docs/operator-protocol.md"} {
		text, err := os.ReadFile("../../../" + page)
		if err != nil {
			t.Fatal(err)
		}
		document = append(document, text...)
	}
	for kind, b := range typeByte {
		if row := fmt.Sprintf("| %d | %s |", b, kind.Elem().Name()); !bytes.Contains(document, []byte(row)) {
			t.Errorf("both pages of the protocol lack the row %s", row)
		}
	}
}

func TestReasonsSurviveWrapping(t *testing.T) {
	for r := Malformed; r <= Void; r++ {
		if got := ReasonFor(fmt.Errorf("%w: %w", record.ErrMalformed, r.Err())); got != r || r.Temporary() {
			t.Errorf("%v became %v", r.Err(), got.Err())
		}
	}
}

// FuzzDecode also asks of each message what an operator does before it has verified anything.
func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(encode(m))
	}
	f.Add(bytes.Replace(encode(&Padding{Size: 2}), []byte{0}, []byte{7}, 1))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := Decode(raw)
		if padding, ok := m.(*Padding); ok { // Its filler may be any bytes, and is written again as zeros.
			size := len(encode(m))
			raw = append(raw[:size-int(padding.Size):size-int(padding.Size)], zeros[:padding.Size]...)
		}
		if _, unknown := m.(*Unknown); err == nil && !unknown && !bytes.HasPrefix(raw, encode(m)) {
			t.Fatalf("two encodings of one %T", m)
		}
		examine(t, m)
	})
}

func examine(t *testing.T, m Message) {
	switch m := m.(type) {
	case *Bundle:
		if key := m.Key(); key.Count == 0 || key.Count > MaxBundle || key.Count != len(m.Digests()) || m.Cost() < key.Count*seal.SignatureCost {
			t.Fatalf("a bundle of %d items costs %d", key.Count, m.Cost())
		}
	case *Copy:
		if m.Bundle != nil {
			examine(t, m.Bundle)
		}
	case *Reports:
		for _, r := range m.Reports {
			_, _ = r.Seat(), r.Entry()
			for _, receipt := range r.Receipts {
				if receipt.Good.With(receipt.First).Without(All(receipt.Bundle.Count)).Len() > 0 {
					t.Fatal("a receipt goes beyond its bundle")
				}
			}
		}
	case *Block:
		_, _ = m.Digest(), m.Size()
		examine(t, &Reports{m.Reports})
	case *Blocks:
		for _, b := range m.Blocks {
			examine(t, b)
		}
	case *Proposal:
		examine(t, m.Block)
		for _, leave := range m.Opening {
			examine(t, leave)
		}
	case *Leave:
		m.Entry()
	}
}

func TestBuffersThatAreReusedAreNotKept(t *testing.T) {
	for _, m := range samples() {
		raw := encode(m)
		if got, _ := Decode(raw); !Keeps(raw[0]) {
			if clear(raw); !reflect.DeepEqual(got, m) {
				t.Errorf("%T holds on to its buffer", m)
			}
		}
	}
}
