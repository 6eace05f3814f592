// Package wire defines the messages between owners, readers, mirrors and operators. A message is one byte of type and
// then its layout. Decoding checks form and bounds; it verifies nothing. A message must not be modified once sent.
package wire

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/ark-registry/ark/internal/codec"
)

// A Message is a pointer to one of the types listed below.
type Message = codec.Value

// types gives each message its type byte. The numbers are part of the protocol.
var types = [...]Message{
	1: &Submit{}, 2: &Receipt{}, 3: &Watch{}, 4: &Outcome{}, 5: &Refusal{},
	6: &Ask{}, 7: &Peek{}, 8: &Answer{}, 9: &Question{}, 10: &Statement{},
	11: &GetHistory{}, 12: &History{}, 13: &GetStatus{}, 14: &Status{},
	15: &GetRosters{}, 16: &Rosters{}, 17: &GetEvidence{}, 18: &Evidence{},
	19: &Follow{}, 20: &Checkpoint{}, 21: &GetPages{}, 22: &Pages{},
	23: &Batch{}, 24: &Pulse{}, 25: &Dossier{}, 26: &Want{}, 27: &Rejoin{}, 28: &Cleared{},
}

var typeByte = func() map[reflect.Type]byte {
	bytes := map[reflect.Type]byte{}
	for b, m := range types[1:] {
		bytes[reflect.TypeOf(m)] = byte(b + 1)
	}
	return bytes
}()

// Append appends the encoding of m to buf.
func Append(buf []byte, m Message) []byte {
	return codec.Append(append(buf, typeByte[reflect.TypeOf(m)]), m)
}

// Keeps reports whether a message of this type may hold on to the bytes that it is decoded from. The most frequent do not.
func Keeps(typ byte) bool {
	if int(typ) < len(types) {
		switch types[typ].(type) {
		case *Batch, *Pulse, *Question, *Statement, *Ask, *Watch, *Want, *Refusal:
			return false
		}
	}
	return true
}

// Decode returns the message in buf, which it may keep.
func Decode(buf []byte) (Message, error) {
	if len(buf) == 0 || buf[0] == 0 || int(buf[0]) >= len(types) {
		return nil, errors.Join(codec.ErrMalformed, errors.New("unknown message type"))
	}
	m := reflect.New(reflect.TypeOf(types[buf[0]]).Elem()).Interface().(Message)
	if err := codec.Decode(buf[1:], m); err != nil {
		return nil, fmt.Errorf("%T: %w", m, err)
	}
	return m, nil
}
