package epp

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A write is a command's change to one domain, in the ledger and in the gateway's store. It is stored before anything
// is signed. It has an owner.Change.Request, so package owner makes it only once, however many runs of the gateway ask.
// One transaction of the store then applies the outcome and removes the write.
//
// A write holds its name's turn from before it is stored until after it is removed, so a name has one at most.
type write struct {
	subject
	Change   *change   `json:"change"` // nil if the ledger stays as it is
	After    *domain   `json:"after"`  // nil for a delete
	Transfer *transfer `json:"transfer,omitempty"`
	Unasked  bool      `json:"unasked,omitempty"` // no command has asked for the write, which mends the domain's note or draws its code

	ID          transaction   `json:"id"`
	Fingerprint record.Digest `json:"fingerprint"`
	Request     string        `json:"request,omitempty"` // see requestWord; if it is empty, the transaction's id serves
	Reply       *reply        `json:"reply"`             // if it succeeds

	// admit may refuse the write. It runs in the transaction that stores the write, so what it has checked still holds then.
	admit func(*tx) error
	// route is how the outcome reaches the client. It is chosen once: by the command when it stops waiting, or by the write when it ends.
	route   atomic.Int32
	resumed bool // an earlier run has stored the write
}

// The routes of an outcome.
const (
	undecided int32 = iota
	byReply
	byPoll // the client has been told "action pending", or nothing
)

// choose sets a write's route unless it has one, and returns the one that holds.
func (w *write) choose(route int32) int32 {
	w.route.CompareAndSwap(undecided, route)
	return w.route.Load()
}

// isClaim may be asked of a nil write.
func (w *write) isClaim() bool { return w != nil && w.Change.Verb == owner.Claim }

// A subject is what a command changes: a domain, or a host in it.
type subject struct {
	Name string `json:"name"`
	Host string `json:"host,omitempty"`
}

func (s subject) key() key {
	if s.Host != "" {
		return hostKey(s.Host)
	}
	return domains.of(s.Name)
}

// A change is the part of an owner.Change that has to outlast the process.
type change struct {
	Verb       owner.Verb        `json:"verb"`
	Name       string            `json:"name"` // of the domain, or of its plan
	Owner      record.Owner      `json:"owner,omitzero"`
	Data       []byte            `json:"data,omitempty"`
	Memo       []byte            `json:"memo,omitempty"` // is always the whole memo, also for a transfer
	From       uint64            `json:"from,omitempty"`
	FromDigest record.Digest     `json:"from_digest,omitzero"`
	Extensions record.Extensions `json:"extensions,omitempty"` // with the pins of its references
	// CodeSeed is the key of a transfer code, which signs in place of the registrar's. It is worthless once the transfer is saved.
	CodeSeed *[32]byte `json:"code_seed,omitempty"`

	current *client.Result // spares the first attempt a lookup
}

func changeAfter(current *client.Result, verb owner.Verb, newOwner record.Owner, data []byte) *change {
	r := current.Record
	return &change{
		Verb: verb, Name: r.Name, Owner: newOwner, Data: data, Memo: r.Memo,
		From: r.Version, FromDigest: r.Digest(), current: current,
	}
}

// take waits for a name's turn.
func (s *Server) take(ctx context.Context, name string) (*owner.Turn, error) {
	turn, err := s.writer.Take(ctx, name)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, errEarlierWrite(name)
	} else if err == nil && s.life.Err() != nil { // A stopping server gives up the turns of its unfinished writes.
		return nil, errors.Join(errors.New("the gateway is stopping"), turn.Close())
	}
	return turn, err
}

func errEarlierWrite(name string) error {
	return refuse(statusProhibits, "an earlier write to %s still waits for the registry, and <poll> will bring its outcome", name)
}

// write carries out a command that changes a domain. decide is shown the name as it is, and returns what is to become of it.
func (c *command) write(to subject, decide func(*view) (*write, error)) (*reply, error) {
	turn, err := c.take(c.ctx, to.Name)
	if err != nil {
		return c.answerFromStore(to, err)
	}
	w, err := c.begin(to, decide)
	if err != nil {
		turn.Close()
		return nil, err
	} else if w.Change == nil {
		return w.Reply, turn.Close()
	}
	outcome := c.start(turn, w)
	select {
	case r := <-outcome:
		return r, nil
	case <-c.ctx.Done():
		if w.choose(byPoll) == byReply {
			return <-outcome, nil
		}
		return w.pendingReply(), nil
	}
}

func (w *write) pendingReply() *reply {
	r := &reply{Code: actionPending, Detail: "the registry has not answered yet, and <poll> will bring the outcome", Data: w.Reply.Data}
	if w.Transfer != nil {
		r.Data = w.Transfer.nodeAs("pending")
	}
	return r
}

// answerFromStore answers a command whose name cannot be read from the registry. It cannot simply refuse: a refusal
// says that nothing has changed, which is untrue if the client is repeating a command whose reply it has lost.
func (c *command) answerFromStore(to subject, obstacle error) (r *reply, err error) {
	err = c.store.do(func(t *tx) error {
		switch w := get[write](t, writes.of(to.Name)); {
		case w != nil && c.hasFingerprint(w.Fingerprint):
			c.id, r = w.ID, w.pendingReply() // The outcome's message will name the first command's transaction.
		case c.repeatedOn(t, to) != nil:
			r = c.repeatedOn(t, to)
		case w != nil && w.Transfer != nil && c.verb.name.Local == "transfer":
			return refuse(pendingTransfer, "<poll> will bring the outcome of the earlier request")
		default:
			return obstacle
		}
		return nil
	})
	return r, err
}

// begin decides on a write and stores it. One that has no Change is complete.
func (c *command) begin(to subject, decide func(*view) (*write, error)) (*write, error) {
	// The name is read first, since a receipt is void once somebody else has changed it.
	v, err := c.viewToWrite(to.Name)
	if err != nil {
		earlier, err := c.answerFromStore(to, err)
		return &write{Reply: earlier}, err
	}
	if earlier, err := c.earlierReply(to, v); err != nil || earlier != nil {
		return &write{Reply: earlier}, err
	}
	w, err := decide(v)
	if err != nil {
		return nil, err
	}
	w.subject, w.ID, w.Fingerprint = to, c.id, c.fingerprint
	if w.Change != nil {
		w.Request = c.requestWord(w.Change.From)
	}
	if w.Change != nil && w.After != nil {
		if err := c.pin(w.Change, w.After); err != nil {
			return nil, err
		}
	}
	return w, c.enter(w, v)
}

// enter stores a write and adds it to the backlog, or applies it at once if it has no Change.
func (s *Server) enter(w *write, v *view) error {
	if w.Change != nil && !s.backlog.add(w, s.classOf(w)) {
		return errors.New("too many writes wait for the registry")
	}
	err := s.store.do(func(t *tx) error {
		if w.admit != nil {
			if err := w.admit(t); err != nil {
				return err
			}
		}
		if w.Change == nil {
			s.apply(t, w)
		} else {
			t.addUses(w.After, v.domain)
			t.put(writes.of(w.Name), w)
		}
		return nil
	})
	if err != nil && w.Change != nil {
		s.backlog.remove(w, s.classOf(w))
	}
	return err
}

// viewToWrite is like refresh, but for a create it assumes that a name which is not in the store is free. The claim
// itself finds out, and a lookup would show a released name to servers.
//
// A name that has a receipt is looked up all the same, since the create may repeat one that a delete has followed.
func (c *command) viewToWrite(name string) (*view, error) {
	if c.object.name.Space == domainSpace && c.object.name.Local == "create" {
		isKnown, err := consult(c.store, func(t *tx) bool {
			return t.has(domains.of(name)) || t.has(receipts+domains.of(name))
		})
		if !isKnown {
			return &view{name: name, found: new(client.Result)}, err
		}
	}
	return c.refresh(c.ctx, name)
}
