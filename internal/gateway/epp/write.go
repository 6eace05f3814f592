package epp

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// maxLateWrites bounds the writes that go on after their commands have been answered with "action pending".
const maxLateWrites = 10_000

// A write is a command's change to one domain, in the ledger and in the gateway's store. It is stored before anything is signed. Its
// transaction's id is its owner.Change.Request, so package owner makes it once, however many runs of the gateway ask. One transaction of
// the store then applies the outcome and removes the write.
//
// A write has its name's turn from before it is stored until after it is removed, so a name has one at most.
type write struct {
	Name     string    `json:"name"`
	Host     string    `json:"host,omitempty"` // if the command is about a host in the domain
	Change   *change   `json:"change"`         // nil if the ledger stays as it is
	After    *domain   `json:"after"`          // nil for a delete
	Transfer *transfer `json:"transfer,omitempty"`

	ID          transaction   `json:"id"`
	Fingerprint record.Digest `json:"fingerprint"`
	Reply       *reply        `json:"reply"` // if it succeeds

	// admit may refuse the write. It runs in the transaction that stores the write, so what it has checked still holds then.
	admit func(*tx) error
	// answered is set by the command when it stops waiting, or by the write when it has an outcome. If the command is first, the
	// outcome goes to the queue of messages.
	answered atomic.Bool
	resumed  bool // an earlier run has stored the write
}

// A change is the part of an owner.Change that has to outlast the process.
type change struct {
	Verb       owner.Verb    `json:"verb"`
	Name       string        `json:"name"` // of the domain, or of its plan
	Owner      record.Owner  `json:"owner,omitzero"`
	Data       []byte        `json:"data,omitempty"`
	From       uint64        `json:"from,omitempty"`
	FromDigest record.Digest `json:"from_digest,omitzero"`
	// CodeSeed is the key of a transfer code, which signs in place of the registrar's. It is worthless once the transfer is saved.
	CodeSeed *[32]byte `json:"code_seed,omitempty"`

	current *client.Result // spares the first attempt a lookup
}

func changeAfter(current *client.Result, verb owner.Verb, newOwner record.Owner, data []byte) *change {
	r := current.Record
	return &change{Verb: verb, Name: r.Name, Owner: newOwner, Data: data, From: r.Version, FromDigest: r.Digest(), current: current}
}

// take waits for a name's turn.
func (s *Server) take(ctx context.Context, name string) (*owner.Turn, error) {
	turn, err := s.writer.Take(ctx, name)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, refuse(statusProhibits, "an earlier write to %s still waits for the registry, and <poll> will bring its outcome", name)
	} else if err == nil && s.life.Err() != nil { // A stopping server gives up the turns of its unfinished writes.
		return nil, errors.Join(errors.New("the gateway is stopping"), turn.Close())
	}
	return turn, err
}

// write carries out a command that changes a domain. decide is shown the name as it is, and returns what is to become of it.
func (c *command) write(name string, decide func(*view) (*write, error)) (*reply, error) {
	turn, err := c.take(c.ctx, name)
	if err != nil {
		if w, _ := fetch[write](c.store, writes.of(name)); w != nil && !c.fingerprint.IsZero() && w.Fingerprint == c.fingerprint {
			c.id = w.ID // The client may never have seen the first reply, and the outcome's message will name that one's transaction.
			return w.pendingReply(), nil
		} else if w != nil && w.Transfer != nil && c.verb.name.Local == "transfer" {
			return nil, refuse(pendingTransfer, "<poll> will bring the outcome of the earlier request")
		}
		return nil, err
	}
	w, err := c.begin(name, decide)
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
		if w.answered.Swap(true) {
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

// begin decides on a write and stores it. One that has no Change is complete. Any other holds a place in s.writes.
func (c *command) begin(name string, decide func(*view) (*write, error)) (*write, error) {
	v, err := c.viewToWrite(name)
	if err != nil {
		return nil, err
	}
	var earlier *reply
	if err := c.store.do(func(t *tx) error { earlier = c.repeated(t, domains.of(name)); return nil }); err != nil || earlier != nil {
		return &write{Reply: earlier}, err
	}
	w, err := decide(v)
	if err != nil {
		return nil, err
	}
	w.Name, w.ID, w.Fingerprint = name, c.id, c.fingerprint
	if !c.writes.TryAcquire(1) {
		return nil, errors.New("too many writes wait for the registry")
	}
	err = c.store.do(func(t *tx) error {
		if w.admit != nil {
			if err := w.admit(t); err != nil {
				return err
			}
		}
		if w.Change == nil {
			w.apply(t)
		} else {
			t.addUses(w.After, v.domain)
			t.put(writes.of(name), w)
		}
		return nil
	})
	if err != nil || w.Change == nil {
		c.writes.Release(1)
	}
	return w, err
}

// viewToWrite is refresh, except that a create takes a name for free unless the store has it. The claim itself finds out, and a lookup
// would only delay it.
//
// A key in an SSH agent always makes the same signature, so its claim of a deleted name may be the very record of the first create. With
// such a key, a name that has a receipt is looked up too, and the claim follows its release.
func (c *command) viewToWrite(name string) (*view, error) {
	if c.object.name.Space == domainSpace && c.object.name.Local == "create" {
		known, err := fetch[struct{}](c.store, domains.of(name))
		if _, isUnique := record.Uniquely(c.cfg.Key); known == nil && err == nil && !isUnique {
			known, err = fetch[struct{}](c.store, receipts+domains.of(name))
		}
		if known == nil {
			return &view{name: name, found: new(client.Result)}, err
		}
	}
	return c.refresh(c.ctx, name)
}

// resumeWrites starts the writes that are in the store. Nobody waits for them, so their outcomes go to the queue of messages.
func (s *Server) resumeWrites() error {
	var unfinished []*write
	err := s.store.do(func(t *tx) error {
		for k := range t.under(writes, "") {
			unfinished = append(unfinished, get[write](t, k))
		}
		return nil
	})
	if err != nil {
		return err
	}
	requests := map[string]string{}
	for _, w := range unfinished {
		requests[w.Change.Name] = w.ID.Server
	}
	// A kill between the storing of an outcome and ForgetRequest leaves a record that no write will ask for again.
	if err := s.writer.ForgetRequestsBut(requests); err != nil {
		return err
	}
	for _, w := range unfinished {
		if err := s.writes.Acquire(s.life, 1); err != nil {
			return err
		}
		turn, err := s.writer.Take(s.life, w.Name)
		if err != nil {
			return err
		}
		w.resumed = true
		w.answered.Store(true)
		s.start(turn, w)
	}
	return nil
}

// start takes over a name's turn, and pursues its stored write until that has an outcome or the server stops. It sends one reply.
func (s *Server) start(turn *owner.Turn, w *write) <-chan *reply {
	outcome := make(chan *reply, 1)
	s.unfinished.Inc()
	s.tasks.Go(func() {
		defer s.unfinished.Dec()
		defer s.writes.Release(1)
		defer turn.Close()
		for {
			err := s.attempt(turn, w, outcome)
			if err == nil {
				return
			}
			if s.life.Err() == nil && s.strangers.Allow() {
				s.cfg.Log.Warn("a write has no outcome yet, and will be sent again", "name", w.Name, "err", err)
			}
			if !s.restAfter(err) {
				outcome <- w.pendingReply()
				return
			}
		}
	})
	return outcome
}

// restAfter is rest, but longer for a claim that has just been to every seat in vain. Allowances fill slowly.
func (s *Server) restAfter(err error) bool {
	if unknown, ok := errors.AsType[*owner.UnknownError](err); ok && errors.Is(unknown.Cause, client.ErrNoAllowance) {
		for range 10 + rand.N(20) {
			s.rest()
		}
	}
	return s.rest()
}

// attempt returns an error if the write has to be attempted again. Otherwise it has stored the outcome, and sent it.
func (s *Server) attempt(turn *owner.Turn, w *write, outcome chan<- *reply) (err error) {
	if w.Change.Name != w.Name {
		if turn, err = s.writer.Take(s.life, w.Change.Name); err != nil {
			return err
		}
		defer turn.Close()
	}
	if err := s.store.sync(); err != nil {
		return err
	}
	saved, refusal := s.send(turn, w)
	if refusal != nil && (errors.Is(refusal, client.ErrOutcomeUnknown) || s.life.Err() != nil) {
		return refusal
	}
	r := w.Reply
	if refusal != nil {
		r = s.refusalOf(refusal)
	}
	if err := s.finish(w, saved, r); err != nil {
		return err
	}
	outcome <- r
	if err := turn.ForgetRequest(w.ID.Server); err != nil {
		s.cfg.Log.Warn("a record that has its outcome stays on the disk", "name", w.Change.Name, "err", err)
	}
	return nil
}

// send returns the record that holds a write's change.
func (s *Server) send(turn *owner.Turn, w *write) (*record.Record, error) {
	stored := w.Change
	ch := owner.Change{
		Verb: stored.Verb, Name: stored.Name, Owner: stored.Owner, Data: stored.Data, From: stored.From, FromDigest: stored.FromDigest,
		Request: w.ID.Server, Current: stored.current, Keys: []record.Signer{s.cfg.Key}, Exact: true,
	}
	stored.current = nil
	if stored.CodeSeed != nil {
		ch.Keys = []record.Signer{record.KeyFromSeed(*stored.CodeSeed)}
	}
	if ch.Verb == owner.Transfer {
		ch.Always = true
		ch.Revise = func(*record.Record) ([]byte, error) { return stored.Data, nil }
	}
	result, err := turn.Make(s.life, ch)
	if err == nil && ch.Verb == owner.Claim && result.Status == owner.Lost && result.Certified.Record.Released() {
		// A name that has been deleted is to be created just as it was before. A live command means that. A stored write may come from a
		// backup, and be the very create that the delete followed.
		if w.resumed {
			return nil, refuse(failed, "nothing was changed, since the gateway has restarted and %s was deleted before: send the command again", w.Name)
		}
		ch.From = result.Certified.Record.Version
		result, err = turn.Make(s.life, ch)
	}
	_, isStale := errors.AsType[*owner.StaleError](err)
	switch notOpen, isEarly := errors.AsType[*client.NotOpenError](err); {
	case isEarly:
		return nil, refuse(againstPolicy, "%v", notOpen)
	case errors.Is(err, owner.ErrClaimedBefore): // The empty receipt matches no command, and has viewToWrite look the name up.
		err := s.store.do(func(t *tx) error { t.put(receipts+domains.of(w.Name), receipt{}); return nil })
		return nil, cmp.Or(err, refuse(failed, "%s has been created just like this, and has changed since: to create it anew, send the command again", w.Name))
	case err != nil && !isStale:
		return nil, err
	case ch.Verb == owner.Claim && (isStale || result.Status != owner.Saved):
		return nil, errTaken(w.Name)
	case isStale || result.Status == owner.Lost:
		return nil, refuse(failed, "nothing was changed, since somebody else wrote to %s first: send the command again", ch.Name)
	case result.Status == owner.Duplicate && w.After != nil:
		// The write is from a backup, and that version may be the withdrawal of its code. learnOwner finds a code that the record names.
		w.After.Code = nil
	}
	return result.Certified.Record, nil
}

func errTaken(name string) error { return refuse(objectExists, "%s has an owner", name) }

// finish stores the outcome of a write, durably. Its record is nil if it has failed.
func (s *Server) finish(w *write, saved *record.Record, r *reply) error {
	if saved != nil && saved.Name == w.Name && w.After != nil {
		w.After.Version, w.After.Digest = saved.Version, saved.Digest()
	}
	isLate := w.answered.Swap(true)
	err := s.store.do(func(t *tx) error {
		if t.remove(writes.of(w.Name)); saved != nil {
			w.apply(t)
		} else {
			t.dropUses(w.After, get[domain](t, domains.of(w.Name)))
		}
		if isLate {
			t.post(r.Error(), w.outcomeNode(saved != nil))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.store.sync()
}

func (w *write) apply(t *tx) {
	t.setDomain(w.Name, w.After)
	t.put(receipts+domains.of(w.Name), receipt{w.Fingerprint, w.Reply})
	if w.Transfer != nil {
		t.put(transfers.of(w.Name), w.Transfer)
	} else if w.Change != nil && (w.Change.Verb == owner.Claim || w.Change.Verb == owner.Release) {
		t.remove(transfers.of(w.Name))
	}
}

// outcomeNode is the notice of a pending action's end (RFC 5731 and 5732, section 3.3).
func (w *write) outcomeNode(succeeded bool) *node {
	tag, name := "domain:panData", w.Name
	if w.Host != "" {
		tag, name = "host:panData", w.Host
	}
	return element(tag, leaf("name", name).with("paResult", flag(succeeded)), w.ID.node("paTRID"), date("paDate", time.Now()))
}
