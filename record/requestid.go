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

// SetNewRequest gives a draft an id that no earlier version of its name has, such as a random one. An id that is only
// assigned to Request may be a repetition's, so a client first searches the name's history for that.
func (t *Content) SetNewRequest(id RequestID) { t.Request, t.newRequest = id, id }

// HasNewRequest reports whether a draft's id comes from After or SetNewRequest.
func (t *Content) HasNewRequest() bool { return t.Request == t.newRequest }

// IsZero reports whether there is no id.
func (id RequestID) IsZero() bool { return id == RequestID{} }

func (id RequestID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns id in hexadecimal.
func (id RequestID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads 16 hexadecimal digits.
func (id *RequestID) UnmarshalText(text []byte) error { return unhex(id[:], text) }
