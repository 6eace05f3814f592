package wire

import (
	"errors"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/record"
)

// Full is the only message that a server sends on a connection that it has no room for. The server has acted on nothing
// that the client sent.
type Full struct{ RetryMS int }

func (m *Full) Code(c *codec.Codec) { codec.Uint(c, &m.RetryMS, 60_000) }

// RetryAfter is how long to stay away.
func (m *Full) RetryAfter() time.Duration { return time.Duration(m.RetryMS) * time.Millisecond }

// Relay wraps a client's request on its way from a relay to that relay's operator, or a reply on its way back. The
// operator sends Taken for each request, once it has acted on it or refused it.
type Relay struct {
	Client uint64  // the mirror's number for the connection
	Source [8]byte // the source that a request is charged to, which is the same for all that come from one address
	Number uint64  // of a request
	// Message is a Submit, a GetEvidence or a GetWarrants, or else a reply to one.
	Message Message
}

var errNotRelayed = errors.New("a message of this type is not relayed")

func (m *Relay) Code(c *codec.Codec) {
	c.Uint64(&m.Client)
	c.Fixed(m.Source[:])
	c.Uint64(&m.Number)
	typ := typeOf(m.Message)
	codec.Uint(c, &typ, 255)
	if c.Reading() {
		m.Message = blank(typ)
	}
	switch m.Message.(type) {
	case *Submit, *GetEvidence, *Outcome, *Refusal, *Evidence, *GetWarrants, *Warrants, *Rosters, *Enclosed:
		m.Message.Code(c)
	default:
		c.Fail(errNotRelayed)
	}
}

// Enclosed carries, inside a Relay, a client's other messages between an operator and its porter: any request but a
// write, and the replies. It never leaves their machine. With neither field set, it says that the client's connection
// has ended, or must end.
type Enclosed struct {
	Caller *Caller // comes first from a client that has shown a key; the operator sends back an empty one if the client may stay
	Body   []byte  // a message, encoded
}

// MaxEnclosed bounds a Body, and leaves room for what surrounds it.
const MaxEnclosed = MaxMessage - 1024

func (m *Enclosed) Code(c *codec.Codec) { codec.Optional(&m.Caller, c); c.Bytes(&m.Body, MaxEnclosed) }

// IsEnd reports whether the message ends the client's connection, which it says by having neither field.
func (m *Enclosed) IsEnd() bool { return m.Caller == nil && len(m.Body) == 0 }

// A Caller is what a client has proved in its handshake.
type Caller struct {
	Key     record.PublicKey
	Warrant *warrant.Warrant
}

func (m *Caller) Code(c *codec.Codec) { m.Key.Code(c); codec.Optional(&m.Warrant, c) }

// Taken replies to the Relay with that Number. From then on the operator treats the request as if the client had sent
// it directly.
type Taken struct{ Number uint64 }

func (m *Taken) Code(c *codec.Codec) { c.Uint64(&m.Number) }

// Stall tells an operator that one of a relay's clients is not reading its replies as fast as they come, or that this is
// over. The operator holds that client's outcomes meanwhile.
type Stall struct {
	Client uint64
	Over   bool
}

func (m *Stall) Code(c *codec.Codec) { c.Uint64(&m.Client); c.Bool(&m.Over) }

// MaxWarrants bounds a Warrants.
const MaxWarrants = 256

// GetWarrants asks an operator which certified mirrors are connected to it.
type GetWarrants struct {
	ID uint64
	// Renew asks instead for a new warrant for the caller's own key. The reply has that alone, or none.
	Renew bool
}

func (m *GetWarrants) Code(c *codec.Codec) { c.Uint64(&m.ID); c.Bool(&m.Renew) }

// Warrants replies to GetWarrants.
type Warrants struct {
	ID       uint64
	Warrants []*warrant.Warrant
}

func (m *Warrants) Code(c *codec.Codec) { c.Uint64(&m.ID); codec.Pointers(c, &m.Warrants, MaxWarrants) }
