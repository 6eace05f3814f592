package record

import (
	"crypto/rand"
	"encoding/hex"
)

// A RequestID says which request made a record. A writer learns whether its request was saved by finding the id in the name's
// history, even where another request has made the same change. Operators do not look into it. Records of format 1 have none.
type RequestID [8]byte

// NewRequestID draws an id at random.
func NewRequestID() (id RequestID) {
	rand.Read(id[:])
	return id
}

// IsZero reports whether there is no id.
func (id RequestID) IsZero() bool { return id == RequestID{} }

func (id RequestID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns id in hexadecimal.
func (id RequestID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads 16 hexadecimal digits.
func (id *RequestID) UnmarshalText(text []byte) error { return unhex(id[:], text) }
