package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

// A manner is how an owner goes about a write.
type manner int

const (
	properly manner = iota
	doubleSigning
	abandoning
	garbling
)

func (s *sender) manner() manner {
	switch x, p := s.random.Float64(), s.rates; {
	case x < p.DoubleSignShare:
		return doubleSigning
	case x < p.DoubleSignShare+p.AbandonShare:
		return abandoning
	case x < p.DoubleSignShare+p.AbandonShare+p.GarbageShare:
		return garbling
	}
	return properly
}

// A write is one signed record on its way to an outcome, with its retries.
type write struct {
	*Load
	client int
	manner manner
	record *record.Record
	twin   *record.Record // the other record of an owner who signs twice
	ticket report.Ticket
	began  time.Duration
	tries  int
	unsure bool // some try may have been carried through
	// settled is called last, with the slot's certified record, or nil if the owner does not know it.
	settled func(*record.Record)
}

// prepare signs what the owner will send.
func (l *Load) prepare(c int, m manner, content record.Content, key record.PrivateKey, settled func(*record.Record)) *write {
	w := &write{Load: l, client: c, manner: m, record: workload.Sign(l.id, content, key), settled: settled}
	if m == doubleSigning {
		w.client = 0 // in the rogue's city, so that neither record has a head start
		content.Data = append([]byte(";"), content.Data[min(1, len(content.Data)):]...)
		if len(content.Data) > 0 && string(content.Data) == string(w.record.Data) {
			content.Data[0] = '\n'
		}
		w.twin = workload.Sign(l.id, content, key)
	}
	return w
}

func (s *sender) prepareClaim(c int, name string, holder uint64) *write {
	l, m := s.Load, s.manner()
	var content record.Content
	settled := func(won *record.Record) {
		if won != nil && won.Owner.Equal(content.Owner) {
			l.names.add(owner{name: name, version: 1, digest: won.Digest(), holder: holder})
		}
	}
	if ready, ok := l.presigned[claimant{record.HashName(name), holder}]; ok && m != doubleSigning {
		content = l.claimContent(name, holder, ready.key)
		signed, _ := content.With([]record.Share{{Signature: ready.signature}}) // it was well formed when it was signed
		return &write{Load: l, client: c, manner: m, record: signed, settled: settled}
	}
	key := l.Workload.Key(name, holder)
	content = l.claimContent(name, holder, key.Public())
	return l.prepare(c, m, content, key, settled)
}

func (s *sender) claim(i int) {
	w := s.prepareClaim(s.anyClient(), s.freshName(s.phase, i), 0)
	s.wait()
	w.begin(s.ticket(report.ClaimUncontested))
}

func claimants(p *workload.Phase) int { return max(p.ClaimantsPerName, 1) }

func races(p *workload.Phase) int {
	return (during(p, p.ContestedClaims) + claimants(p) - 1) / claimants(p)
}

// race starts this part's claimants of one name together, each in the next city.
func (s *sender) race(i int) {
	name := s.contestedName(s.phase, i)
	first, c := i*claimants(s.rates), s.anyClient()
	var writes []*write
	for k := first; k < min(first+claimants(s.rates), during(s.rates, s.rates.ContestedClaims)); k++ {
		if s.Part.owns(k) {
			writes = append(writes, s.prepareClaim((c+len(writes))%len(s.clients), name, uint64(k-first)<<32))
		}
	}
	s.wait()
	for _, w := range writes {
		w.begin(s.ticket(report.ClaimLost))
	}
}

// Tallies reports whether this part is the one that counts how a name was decided.
func (l *Load) Tallies(name string) bool {
	rest, contested := strings.CutPrefix(strings.TrimSuffix(name, record.Suffix), workload.RacePrefix+l.Tag+"-")
	var phase, i int
	if _, err := fmt.Sscanf(rest, "%d-%d", &phase, &i); !contested || err != nil {
		return true
	}
	return l.Part.owns(i * claimants(&l.Workload.Phases[phase]))
}

func (w *write) begin(ticket report.Ticket) {
	w.ticket, w.began = ticket, w.now()
	name := w.record.Name
	if w.manner == garbling {
		w.count("garbage")
		w.Checker.Submitted(name)
		w.rogue.garble(w.record)
		w.settled(nil)
		return
	}
	w.Checker.Submitted(name, check.Digest(w.record.Digest()))
	if w.manner == abandoning {
		w.count("abandoned")
		w.rogue.abandon(w.record)
		w.log(w.op(w.record, check.Unknown))
		w.settled(nil)
		return
	}
	if w.Recorder.Offer(ticket); !w.admit() {
		w.settled(nil)
		return
	}
	if w.twin != nil {
		w.count("double_signed")
		w.Checker.Submitted(name, check.Digest(w.twin.Digest()))
		w.unsure = true
		w.rogue.split(w.record, w.twin)
	}
	w.send()
}

func (w *write) op(r *record.Record, outcome string) *check.Op {
	return &check.Op{Op: check.Write, Name: r.Name, Start: w.began, End: w.now(), Sent: check.Digest(r.Digest()), Outcome: outcome}
}

func (w *write) log(op *check.Op) {
	w.Checker.Add(op)
	w.History.Add(op)
}

func (w *write) send() {
	w.clients[w.client].SubmitAsync(w.record, w.start.Add(w.ticket.Due+writePatience), w.done)
}

func (w *write) done(outcome *client.Outcome, err error) {
	if err != nil {
		var refused *client.RefusedError
		w.unsure = w.unsure || !errors.As(err, &refused)
		if w.tries++; w.retry(err, w.tries, w.ticket.Due, writePatience, w.send) {
			return
		}
	}
	defer w.inFlight.Add(-1)
	for _, r := range []*record.Record{w.record, w.twin} {
		if r != nil {
			w.conclude(r, outcome)
		}
	}
	if err != nil {
		// The operators' refusals prove nothing, so the history says unknown; but they are what the owner was told.
		if w.failed("writes", err); !w.unsure || errors.Is(err, client.ErrOverloaded) && !errors.Is(err, context.DeadlineExceeded) {
			w.Recorder.Refuse(w.ticket)
		}
		w.settled(nil)
		return
	}
	won := outcome.Certified.Record
	if won.Slot() != w.record.Slot() || outcome.Saved != (won.Digest() == w.record.Digest()) {
		w.Checker.Violate(check.WrongAnswer, "the write of %s version %d ended with %s version %d, saved: %v", w.record.Name, w.record.Version, won.Name, won.Version, outcome.Saved)
	}
	switch mine := outcome.Saved || w.twin != nil && won.Digest() == w.twin.Digest(); {
	case mine && w.ticket.Class == report.ClaimLost:
		w.ticket = w.Recorder.Move(w.ticket, report.ClaimWon)
	case !mine && w.ticket.Class != report.ClaimLost:
		w.count(w.ticket.Class.String() + "_lost")
	}
	w.Recorder.Complete(w.ticket, w.now())
	w.settled(won)
}

// conclude logs what became of one of the records sent.
func (w *write) conclude(r *record.Record, outcome *client.Outcome) {
	op := w.op(r, check.Refused)
	if outcome != nil {
		op.Got(outcome.Certified.Record)
		op.Certificate = outcome.Certified.Certificate
	} else if w.unsure {
		op.Outcome = check.Unknown
	}
	w.log(op)
}
