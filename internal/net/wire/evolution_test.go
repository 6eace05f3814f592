package wire

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// These tests show what this release does with what a later one might send.

func TestNewFieldsAreSkippedAndNotKept(t *testing.T) {
	for _, m := range samples() {
		raw := append(encode(m), "a new field"...)
		got, err := Decode(raw)
		clear(raw)
		if err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T with one more field is changed, or holds on to the longer buffer: %v", m, err)
		}
	}
}

// If a field were left out when it is empty, a new one would be read in its place. So each message is tried with its last field empty, then
// with its last two, and so on.
func TestANewFieldAfterEmptyOnesIsSkipped(t *testing.T) {
	for _, m := range samples() {
		message := reflect.ValueOf(m).Elem()
		for i := message.NumField() - 1; i >= 0; i-- {
			field := message.Field(i)
			if !field.CanSet() || field.Kind() == reflect.Pointer {
				continue
			}
			was := reflect.ValueOf(field.Interface())
			field.SetZero()
			raw, err := Append(nil, m)
			if err != nil { // It may not be empty.
				field.Set(was)
				continue
			}
			want, _ := Decode(raw)
			if got, err := Decode(append(raw, "a new field"...)); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%T with no %s is changed by a new field: %v", m, message.Type().Field(i).Name, err)
				break
			}
		}
	}
}

func TestNewTypeIsUnknown(t *testing.T) {
	if m, err := Decode([]byte{255, 1, 2, 3}); err != nil || !reflect.DeepEqual(m, &Unknown{Type: 255}) {
		t.Fatal(m, err)
	}
}

func TestNewReasonIsNoVerdict(t *testing.T) {
	m, err := Decode(encode(&Refusal{Reason: 200}))
	if err != nil {
		t.Fatal(err)
	}
	if reason := m.(*Refusal).Reason; !reason.Temporary() || !errors.Is(reason.Err(), Reason(200).Err()) {
		t.Fatal(reason.Err())
	}
}

func TestNewStateCanBeShown(t *testing.T) {
	if m, err := Decode(encode(&Status{State: 200})); err != nil || m.(*Status).State.String() != "state 200" {
		t.Fatal(m, err)
	}
}

func TestAppendRefusesWhatAReceiverWould(t *testing.T) {
	fullAsk := cert.ShortAsk{Names: make([]cert.Prefix, cert.MaxQuestion)}
	for why, m := range map[string]Message{
		"a long list":           &Watch{Slots: make([]record.Slot, MaxSubmit+1)},
		"a negative integer":    &Refusal{RetryMS: -1},
		"a rule across fields":  &Question{Question: cert.Question{Asks: []cert.ShortAsk{fullAsk, fullAsk}}},
		"too many bytes in all": &Pages{Pages: slices.Repeat([][]byte{make([]byte, MaxMessage/128)}, 128)},
		"no type":               &Unknown{Type: 255},
	} {
		if buf, err := Append([]byte("before"), m); !errors.Is(err, codec.ErrMalformed) || string(buf) != "before" {
			t.Errorf("%s: %d bytes, %v", why, len(buf), err)
		}
	}
}

// A peer's connection has room for a Snapshot, and that must not let it have anything else of such a size decoded.
func TestOnlyASnapshotMayExceedMaxMessage(t *testing.T) {
	padded := append(make([]byte, 0, MaxMessage+1), typeOf(&WantSnapshot{}))[:MaxMessage+1]
	if _, err := Decode(padded[:MaxMessage]); err != nil {
		t.Error(err)
	}
	if _, err := Decode(padded); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("a message of %d bytes gives %v", len(padded), err)
	}
}
