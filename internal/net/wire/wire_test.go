package wire

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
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
		switch filled := v.Addr().Interface().(type) {
		case *cert.Certified:
			filled.Checkpoint, filled.Path, filled.Rescue = nil, cert.Path{}, nil // it has a certificate instead
		case *Answer:
			filled.Brief = false
		case *cert.Member:
			filled.Selected = cert.Selection{1} // its bundle has one record
		case *cert.Run:
			filled.Selected = cert.Selection{1}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	case reflect.Interface:
		v.Set(reflect.ValueOf(&Notify{Notices: []record.Digest{{1}}}))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("text")
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func samples() (messages []Message) {
	for _, empty := range types[1:] {
		m := reflect.New(reflect.TypeOf(empty).Elem())
		fill(m.Elem())
		messages = append(messages, m.Interface().(Message))
	}
	brief := new(Answer)
	fill(reflect.ValueOf(brief).Elem())
	brief.Brief, brief.Checkpoint = true, nil
	return append(messages, brief)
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
		for n := range raw {
			got, err := Decode(raw[:n])
			if older, size := beforeItGrew(m); n == size {
				if err != nil || !reflect.DeepEqual(got, older) {
					t.Errorf("%T of an older release came back changed: %v", m, err)
				}
			} else if err == nil {
				t.Fatalf("%T decodes from %d of its %d bytes", m, n, len(raw))
			}
		}
	}
}

// beforeItGrew returns m as an older release sends it, and the size of that, or -1 if its type has never grown.
func beforeItGrew(m Message) (older Message, size int) {
	switch m := m.(type) {
	case *Status:
		before := *m
		before.Release, before.Links = "", nil
		return &before, len(encode(&before)) - 2 // the lengths of those two
	case *GetStatus:
		before := GetStatus{ID: m.ID}
		return &before, len(encode(&before)) - 1
	}
	return nil, -1
}

func TestEveryMessageIsDocumented(t *testing.T) {
	document, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	for kind, b := range typeByte {
		if row := fmt.Sprintf("| %d | %s |", b, kind.Elem().Name()); !bytes.Contains(document, []byte(row)) {
			t.Errorf("docs/protocol.md lacks the row %s", row)
		}
	}
}

func TestReasonsSurviveWrapping(t *testing.T) {
	for r := Malformed; r <= BadRoster; r++ {
		if got := ReasonFor(fmt.Errorf("%w: %w", record.ErrMalformed, r.Err())); got != r || r.Temporary() {
			t.Errorf("%v became %v", r.Err(), got.Err())
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := Decode(raw)
		if _, unknown := m.(*Unknown); err == nil && !unknown && !bytes.HasPrefix(raw, encode(m)) {
			t.Fatalf("two encodings of one %T", m)
		}
	})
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
