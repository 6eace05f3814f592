package epp

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// This file takes a stored write to its outcome.

// resumeWrites starts the writes that are in the store. Nobody waits for them, so their outcomes go to the queue of messages.
func (s *Server) resumeWrites() error {
	unfinished, err := consult(s.store, func(t *tx) []*write { return getAll[write](t, t.under(writes)) })
	if err != nil {
		return err
	}
	for _, w := range unfinished {
		turn, err := s.writer.Take(s.life, w.Name)
		if err != nil {
			return err
		}
		w.resumed = true
		w.choose(byPoll)
		s.backlog.add(w, s.classOf(w))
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
		defer turn.Close()
		defer s.backlog.remove(w, s.classOf(w))
		for isFirst := true; ; isFirst = false {
			err := s.attempt(turn, w, outcome)
			if err == nil {
				return
			}
			if s.life.Err() == nil && s.strangers.Allow() {
				s.cfg.Log.Warn("a write has no outcome yet, and will be sent again", "name", w.Name, "err", err)
			}
			if !s.restAfter(err, isFirst) {
				outcome <- w.pendingReply()
				return
			}
		}
	})
	return outcome
}

// restAfter is like rest, but waits longer after a claim that every seat has refused, since allowances fill slowly. The
// wait before the second attempt is still short, because that one reads the name, and so ends the create if the name is
// taken.
func (s *Server) restAfter(err error, isFirst bool) bool {
	if unknown, ok := errors.AsType[*owner.UnknownError](err); ok && !isFirst && errors.Is(unknown.Cause, client.ErrNoAllowance) {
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
	s.stopIfDiskFails(refusal)
	if refusal != nil && (errors.Is(refusal, client.ErrOutcomeUnknown) || s.life.Err() != nil || mayPass(refusal) && w.choose(byReply) == byPoll) {
		return refusal
	}
	r := w.Reply
	if refusal != nil {
		r = s.refusalOf(refusal)
	} else if err := s.cfg.Keep(saved); err != nil {
		s.stopIfDiskFails(err)
		return err
	}
	if err := s.finish(w, saved, r); err != nil {
		return err
	}
	outcome <- r
	if err := turn.Reported(); err != nil {
		s.cfg.Log.Warn("a record that has its outcome stays on the disk", "name", w.Change.Name, "err", err)
	}
	return nil
}

// stopIfDiskFails keeps a gateway that can save nothing from seeming healthy.
func (s *Server) stopIfDiskFails(err error) {
	if unknown, ok := errors.AsType[*owner.UnknownError](err); ok { // The signed record may be what cannot be read.
		err = unknown.Cause
	}
	if errno, _ := errors.AsType[syscall.Errno](err); errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EIO || errno == syscall.EROFS {
		s.stop(err)
	}
}

// mayPass reports whether a write that has been refused could succeed later. It matters for a client that has been told
// "action pending", which takes a failure as final, so the gateway must try again in its place. A client that still
// waits is just told, and can send its command again.
func mayPass(refusal error) bool {
	if refused, ok := errors.AsType[*client.RefusedError](refusal); ok && refused.Temporary() {
		return true
	}
	return errors.Is(refusal, record.ErrCannotSign) || errors.As(refusal, new(*owner.ReadError)) || errors.As(refusal, new(*owner.StoreError))
}

// send returns the certified record that holds a write's change.
func (s *Server) send(turn *owner.Turn, w *write) (*cert.Certified, error) {
	stored := w.Change
	ch := owner.Change{
		Verb: stored.Verb, Name: stored.Name, Owner: stored.Owner, Data: stored.Data, From: stored.From, FromDigest: stored.FromDigest,
		Memo: stored.Memo, Extensions: stored.Extensions,
		Request: cmp.Or(w.Request, w.ID.Server), New: !w.resumed || !s.hasMemos(),
		// A resumed write may come from a backup, and be a create that was saved and later deleted. A registry with no
		// memos has no ids to show that, so the claim must not take a released name.
		Retry:   w.resumed && !s.hasMemos(),
		Current: stored.current, Keys: []record.Signer{s.cfg.Key},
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
	if err == nil && ch.Verb == owner.Claim && result.Status == owner.Lost && result.Certified.Record.Released() && w.resumed {
		return nil, refuse(failed, "nothing was changed, since the gateway has restarted and %s was deleted before: send the command again", w.Name)
	}
	_, isStale := errors.AsType[*owner.StaleError](err)
	switch notOpen, isEarly := errors.AsType[*client.NotOpenError](err); {
	case isEarly:
		return nil, refuse(againstPolicy, "%v", notOpen)
	case err != nil && !isStale:
		return nil, err
	case ch.Verb == owner.Claim && (isStale || !w.isOutcomeOf(result)):
		return nil, errTaken(w.Name)
	case isStale || result.Status == owner.Lost:
		return nil, refuse(failed, "nothing was changed, since somebody else wrote to %s first: send the command again", ch.Name)
	case result.Status == owner.Duplicate && w.After != nil:
		// The write is from a backup, and the version that was found may have withdrawn its code. Drop the code, which
		// learnOwner restores if the record names it.
		w.After.Code = nil
	}
	return result.Certified, nil
}

// isOutcomeOf reports whether a claim's result is the write's own. A record of format 1 has no id. So if the signed
// claim has been lost with a disk, a record with the write's owner and data has to count as its own.
func (w *write) isOutcomeOf(result *owner.Result) bool {
	isUntelling := w.resumed && result.Certified.Record.Format == record.Format1
	return result.Status == owner.Saved || isUntelling && result.Status != owner.Lost
}

func errTaken(name string) error { return refuse(objectExists, "%s has an owner", name) }

// finish stores the outcome of a write, durably. Its certificate is nil if it has failed.
func (s *Server) finish(w *write, saved *cert.Certified, r *reply) error {
	switch {
	case saved == nil || w.After == nil:
	case saved.Record.Name == w.Name:
		if w.Unasked { // The registrar has updated nothing, so the domain keeps its dates.
			w.After.IsDated = w.After.hasOwnDates()
		} else {
			w.After.IsDated = w.Host == "" && w.Transfer == nil
		}
		w.After.Version, w.After.Digest = saved.Record.Version, saved.Record.Digest()
		if w.isClaim() {
			w.After.ROID = claimsROID(w.Name, w.After.Version)
		}
	default:
		w.After.Plan, w.After.PlanDigest = saved.Record.Name, saved.Record.Digest()
	}
	err := s.store.do(func(t *tx) error {
		if t.remove(writes.of(w.Name)); saved != nil {
			s.apply(t, w)
		} else {
			t.dropUses(w.After, get[domain](t, domains.of(w.Name)))
		}
		if w.choose(byReply) == byPoll && !w.Unasked {
			t.post(r.Error(), w.outcomeNode(saved != nil))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.store.sync()
}

func (s *Server) apply(t *tx, w *write) {
	t.setDomain(w.Name, w.After)
	if w.Unasked {
		return
	} else if w.After != nil && w.After.Plan != "" && w.After.Owned { // A change of owner cannot also change the note in the plan.
		s.markUnread(t, w.Name)
	}
	t.put(receipts+w.key(), receipt{w.Fingerprint, w.Reply})
	if w.After == nil {
		t.put(deletions.of(w.Name), w.ID.Server)
	}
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
