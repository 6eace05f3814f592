package mirror

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A probe is the last lookup that a mirror made for itself, to check its health. Open connections are no such check: an
// operator that awaits a vouch keeps them open and shows its checkpoint, but signs no statement.
type probe struct {
	mu       sync.Mutex
	ended    time.Time
	answered bool
}

// proves reports whether the mirror can now prove a lookup fresh. However often it is called, the operators are asked
// once in reviewEvery at most.
func (f *follower) proves() bool {
	p := &f.probe
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.ended) >= reviewEvery {
		p.answered = f.lookUpAnyName()
		p.ended = time.Now()
	}
	return p.answered
}

func (s *Service) lookUpAnyName() (answered bool) {
	var name record.NameHash
	for !s.holds(name) || name == (record.NameHash{}) {
		rand.Read(name[:])
	}
	reader := ownReader{replies: make(chan wire.Message, 1)}
	s.Handle(reader, admit.Unlimited(), &wire.Ask{Ask: cert.Ask{Names: []record.NameHash{name}}})
	select {
	case reply := <-reader.replies:
		_, answered = reply.(*wire.Answer)
	case <-time.After(questionLife): // A Service that has stopped sends no reply.
	}
	return answered
}

// An ownReader stands in for the connection of a reader that asks for one name, and so is sent one message.
type ownReader struct {
	transport.Conn
	replies chan wire.Message
}

func (r ownReader) Send(m wire.Message) { r.replies <- m }
