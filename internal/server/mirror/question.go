package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	questionLife = 3 * time.Second
	// retryEvery is how often a question goes again to those who refused it, or have reconnected.
	retryEvery = 100 * time.Millisecond
	// overloadPatience is how long a question is repeated to operators that say that they are overloaded. Liars may all
	// say so, and one honest operator's passing refusal must then not end the question, however late it comes.
	overloadPatience = 5 * retryEvery
	// At first only five operators are asked for a certificate, so that one is honest. After everyoneAfter all are. An
	// honest one may lack it: an operator drops the endorsements that come before their bundle, so liars who send a
	// bundle late to one part of the world leave all the operators there without its certificates.
	everyoneAfter = 4 * retryEvery
	// maxItems keeps an answer far below the largest message, even if each item has a certificate.
	maxItems = 512
	// maxReadAhead bounds the bytes of the records that wait for statements. As many again may wait for a write to be decided.
	maxReadAhead = 32 << 20
)

// A lookup is one name of one ask, with the best that the mirror can show for it.
type lookup struct {
	name       record.NameHash
	ask        int
	checkpoint *cert.CertifiedCheckpoint
	item       cert.Item
	unread     uint64                   // the version of a record that is left out of the item, because a Local's caller has it; or 0
	demands    *[roster.MaxSeats]uint64 // each operator's exception; nil if none has one
	vouchers   roster.Set
}

func (e *lookup) version() uint64 { return cmp.Or(e.item.Version(), e.unread) }

func (e *lookup) isHorizon() bool { return crowd.IsHorizon(cert.PrefixOf(e.name)) }

// shown returns the version with which the mirror would now answer, which the operators' exceptions are compared with.
func (e *lookup) shown() uint64 {
	if e.isHorizon() {
		return e.checkpoint.Number
	}
	return e.version()
}

// upgrade answers the lookup with a certified record instead, if that is newer than the one in hand. It may be nil.
func (e *lookup) upgrade(newer *cert.Certified) {
	if newer == nil || newer.Record.Version <= e.version() {
		return
	}
	e.item.Record, e.item.Certificate = newer.Record, newer.Certificate
	if newer.Certificate == nil {
		e.checkpoint, e.item.Path = newer.Checkpoint, newer.Path
	}
}

// A question is run by one goroutine, from when it is sent until each name is answered or refused.
type question struct {
	*Service
	message *wire.Question
	asks    []*ask
	tree    cert.AskTree
	byAsk   [][]lookup
	open    []*lookup // in the order of the asks
	fetched bool      // the records have been read from the ledger
	bytes   int64     // the size of those records

	owed    [roster.MaxSeats]atomic.Bool // each sending allows one reply, so no operator can crowd out another's
	replies chan reply

	began      time.Time
	took       [roster.MaxSeats]time.Duration // how long each operator took to reply, or 0 if it has not
	reviewed   bool
	sentOn     [roster.MaxSeats]*transport.Conn
	statements []*cert.Statement // verified, of the newest roster, quickest first
	unverified []*cert.Statement // the same, but unverified until there are enough to answer with
	clashes    cert.Clashes      // among statements, as of the last advance
	overloaded roster.Set
	insistent  roster.Set    // those that have refused as overloaded more than once
	sought     [2]int        // how many statements and helpers there were at the last seek
	wanted     []record.Slot // the slots of the last seek, kept to reuse their memory
}

func newQuestion(s *Service, asks []*ask) *question {
	q := &question{Service: s, message: &wire.Question{}, asks: asks, open: make([]*lookup, 0, countNames(asks)), replies: make(chan reply, 2*roster.MaxSeats)}
	for i, a := range asks {
		lookups := make([]lookup, len(a.Names))
		for j, name := range a.Names {
			lookups[j] = lookup{name: name, ask: i, item: cert.Item{Position: j}}
			q.open = append(q.open, &lookups[j])
		}
		q.message.Asks, q.byAsk = append(q.message.Asks, a.Short()), append(q.byAsk, lookups)
	}
	return q
}

// begin sends the question. The hashing, and the reads from disk if there is room for them, are done while it travels.
func (q *question) begin() error {
	checkpoint := q.Ledger.Checkpoint()
	if checkpoint == nil {
		return ledger.ErrNotReady
	}
	q.message.Checkpoint, q.began = checkpoint.Number, time.Now()
	q.send()
	q.tree = q.message.Tree()
	if q.readAhead.Load() >= maxReadAhead {
		return nil
	}
	return q.fetch()
}

// end refuses the names that are still open.
func (q *question) end(reason wire.Reason) {
	q.readAhead.Add(-q.bytes)
	q.mu.Lock()
	delete(q.questions, q.message.ID)
	q.mu.Unlock()
	q.refuse(q.open, reason)
}

// refuse ends some lookups, which are in the order of their asks.
func (q *question) refuse(lookups []*lookup, reason wire.Reason) {
	q.release(lookups)
	q.refused[unanswered].Add(uint64(len(lookups)))
	for i, e := range lookups {
		if a := q.asks[e.ask]; i == 0 || lookups[i-1].ask != e.ask {
			a.conn.Send(refusal(a.ID, reason))
		}
	}
}

// answer answers names as statements come in. It returns when no name is open, and its result then means nothing, or else
// with the reason to refuse those that still are.
func (q *question) answer(ctx context.Context) wire.Reason {
	size := q.Verifier.Size()
	helpers := size.OneHonest()
	ticker := time.NewTicker(retryEvery)
	defer ticker.Stop()
	for {
		var newCheckpoint, newRecord <-chan struct{}
		quorum := q.dropOutdated() >= size.Quorum()
		if quorum {
			newCheckpoint, newRecord = q.Ledger.Changed(), q.recent.changed()
			if err := q.advance(); err != nil {
				return wire.NotReady
			}
			if len(q.open) == 0 {
				return 0
			}
			q.seek(helpers)
		}
		select {
		case r := <-q.replies:
			q.hear(r)
			q.verify()
			if q.overloaded.Len() > size.Liars() {
				q.ration.impose()
			}
			if q.insistent.Len() > size.Liars() && time.Since(q.began) > overloadPatience {
				return wire.Overloaded
			}
		case <-newCheckpoint:
		case <-newRecord:
		case now := <-ticker.C:
			if now.Sub(q.began) > questionLife {
				return wire.NotReady
			}
			q.send()
			if quorum && now.Sub(q.began) >= everyoneAfter {
				helpers = int(size)
			}
		case <-ctx.Done():
			return wire.NotReady
		}
	}
}

// send puts the question to each operator that has not had it on its current connection.
func (q *question) send() {
	for seat, l := range q.links {
		if conn := l.current(); conn != nil && conn != q.sentOn[seat] && !q.hasStated(seat) {
			q.sentOn[seat] = conn
			q.owed[seat].Store(true)
			(*conn).Send(q.message)
			l.double.ask(q.message)
		}
	}
}

// fetch proves every lookup for the first time.
func (q *question) fetch() error {
	q.fetched = true
	defer q.weigh()
	return q.prove(q.open)
}

// weigh updates the count of the bytes of records that the question holds, from its open lookups.
func (q *question) weigh() {
	before := q.bytes
	q.bytes = 0
	for _, e := range q.open {
		if e.item.Record != nil {
			q.bytes += int64(len(e.item.Record.Bytes()))
		}
	}
	q.readAhead.Add(q.bytes - before)
}

// advance answers the names that now have enough statements. If it must read the ledger for that, it waits for a turn,
// and keeps the turn until the answers are sent. Otherwise hundreds of questions could each hold records that nothing
// has counted, while they waited for the processor.
func (q *question) advance() error {
	q.clashes = cert.ClashesAmong(q.statements)
	behind := q.behind()
	if q.fetched && len(behind) == 0 {
		q.settle()
		return nil
	}
	q.proving <- struct{}{}
	defer func() { <-q.proving }()
	if q.fetched {
		_ = q.prove(behind) // on an error they keep the proofs that they had
	} else if err := q.fetch(); err != nil {
		return err
	}
	q.settle()
	q.lighten()
	return nil
}

// behind returns the lookups that a newer checkpoint than theirs might satisfy.
func (q *question) behind() (behind []*lookup) {
	newest := q.Ledger.Checkpoint()
	if !q.fetched || newest == nil {
		return nil
	}
	for _, e := range q.open {
		if newest.Number > e.checkpoint.Number && !q.satisfied(e) {
			behind = append(behind, e)
		}
	}
	return behind
}

// lighten refuses the open lookups of the sources that ask for most, if too many records are held in memory. Otherwise
// a mob that asks for large records while they are being updated could make the mirror hold maxNames of them.
func (q *question) lighten() {
	if q.readAhead.Load() <= 2*maxReadAhead {
		return
	}
	var kept, dropped []*lookup
	for _, e := range q.open {
		if q.asks[e.ask].source.Asking.Load() <= fewNames {
			kept = append(kept, e)
		} else {
			dropped = append(dropped, e)
		}
	}
	q.refuse(dropped, wire.Overloaded)
	q.open = kept
	for _, lookups := range q.byAsk {
		for i := range lookups {
			if e := &lookups[i]; !slices.Contains(kept, e) {
				e.item = cert.Item{}
			}
		}
	}
	q.weigh()
}

// prove takes the lookups' records and paths from the ledger's newest checkpoint.
func (q *question) prove(lookups []*lookup) error {
	names := make([]record.NameHash, len(lookups))
	for i, e := range lookups {
		names[i] = e.name
	}
	checkpoint, items, err := q.read(names, lookups)
	if err != nil {
		if !errors.Is(err, ledger.ErrNotReady) {
			q.Log.Error("cannot read the ledger", "err", err)
		}
		return err
	}
	for i, e := range lookups {
		items[i].Position = e.item.Position
		e.checkpoint, e.item = checkpoint, items[i]
	}
	return nil
}

// seek gets the certificates for which some names are waiting. It asks the quickest operators only to say when they
// have one, and not to send it. If each sent the certificate itself, a slow registry would fill its own links with
// copies: the later its checkpoints, the more of them mirrors would ask for.
func (q *question) seek(helpers int) {
	if q.sought == [2]int{len(q.statements), helpers} {
		return // liars can make an exception of every name, so this must not be done at every event
	}
	q.sought = [2]int{len(q.statements), helpers}
	slots := q.wanted[:0]
	defer func() { q.wanted = slots }()
	for _, e := range q.open {
		if e.demands == nil || e.isHorizon() {
			continue
		}
		enough := q.enough(e)
		for seat, version := range e.demands {
			if version > e.version() && version <= enough && !slices.Contains(e.demands[:seat], version) {
				slots = append(slots, record.Slot{Name: e.name, Version: version})
			}
		}
	}
	for _, s := range q.statements[:min(helpers, len(q.statements))] {
		q.links[s.Seat].watch(q.recent.hedge(s.Seat, slots), true)
	}
}

// enough returns the least version of a name that a quorum's statements would accept. Higher ones need not be sought,
// and may be liars' inventions.
func (q *question) enough(e *lookup) uint64 {
	versions := make([]uint64, 0, roster.MaxSeats)
	for _, s := range q.statements {
		versions = append(versions, e.demands[s.Seat])
	}
	slices.Sort(versions)
	return versions[q.Verifier.Size().Quorum()-1]
}

// satisfied applies the reader's rule, cert.Answer.Vouchers, and notes who vouches.
func (q *question) satisfied(e *lookup) bool {
	e.vouchers = 0
	for _, s := range q.statements {
		if s.Checkpoint <= e.checkpoint.Number && (e.demands == nil || e.demands[s.Seat] <= e.shown()) {
			e.vouchers = e.vouchers.With(s.Seat)
		}
	}
	e.vouchers = q.clashes.Most(e.vouchers)
	return e.vouchers.Len() >= q.Verifier.Size().Quorum() && !q.retired(e.checkpoint.Certificate) && !q.retired(e.item.Certificate)
}

// retired reports whether readers would reject a certificate because one of its keys has left the roster.
func (q *question) retired(c *cert.Quorum) bool {
	return c != nil && c.Members[0].Header.Roster != q.statements[0].Roster && q.Verifier.Retired(c)
}

// settle answers the names that are satisfied. A certificate costs far more than a path, so it is shown only where it must be.
func (q *question) settle() {
	ready := make([]*lookup, 0, len(q.open))
	q.open = slices.DeleteFunc(q.open, func(e *lookup) bool {
		if !q.satisfied(e) {
			e.upgrade(q.recent.get(e.name))
			if !q.satisfied(e) {
				return false
			}
		}
		ready = append(ready, e)
		return true
	})
	// Time the question by its first ordinary name. A lookup of the horizon waits for a checkpoint, which says nothing
	// of how far away the operators are.
	if !q.reviewed && slices.ContainsFunc(ready, func(e *lookup) bool { return !e.isHorizon() }) {
		q.reviewed = true
		q.lastWait.Store(int64(time.Since(q.began)))
		q.review(time.Now())
	}
	q.release(ready)
	q.answered.Add(uint64(len(ready)))
	slices.SortStableFunc(ready, compareParts)
	for len(ready) > 0 {
		n := 1
		for n < min(len(ready), maxItems) && compareParts(ready[0], ready[n]) == 0 {
			n++
		}
		q.deliver(ready[:n])
		ready = ready[n:]
	}
}

// compareParts brings together the lookups that can share an answer.
func compareParts(a, b *lookup) int {
	return cmp.Or(cmp.Compare(a.ask, b.ask), cmp.Compare(a.checkpoint.Number, b.checkpoint.Number))
}

func (q *question) deliver(part []*lookup) {
	index := part[0].ask
	if r, local := q.asks[index].conn.(*round); local {
		r.deliver(q, part)
		return
	}
	m := &wire.Answer{ID: q.asks[index].ID, Answer: cert.Answer{
		Index: index, Path: q.tree.Path(index), Statements: q.needed(part), Checkpoint: part[0].checkpoint, Items: make([]cert.Item, len(part)),
	}}
	m.Brief, m.PackedFor = cmp.Or(q.asks[index].told, q.asks[index].Has) == m.Checkpoint.Number+1, q.asks[index].Ask
	extra := 0
	for i, e := range part {
		if m.Items[i] = e.item; e.item.Record != nil {
			extra += len(e.item.Record.Bytes()) / lookupBytes
		}
	}
	q.surcharge(q.asks[index].source, extra)
	q.asks[index].conn.Send(m)
}

// surcharge charges a source for so many more lookups, because its records are large.
func (s *Service) surcharge(source *admit.Source, lookups int) {
	if lookups == 0 {
		return
	}
	source.Lookups.Charge(lookups)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.capacity.blame(source, lookups)
	s.uplink.blame(source, lookups)
}

// needed returns enough statements for every lookup and no more, since the reader has to verify each. The statements with
// the most exceptions are the first to be left out.
func (q *question) needed(part []*lookup) []*cert.Statement {
	quorum, kept := q.Verifier.Size().Quorum(), q.Verifier.Size().All()
	statements := slices.Clone(q.statements)
	slices.SortStableFunc(statements, func(a, b *cert.Statement) int { return len(b.Exceptions) - len(a.Exceptions) })
	return slices.DeleteFunc(statements, func(s *cert.Statement) bool {
		if slices.ContainsFunc(part, func(e *lookup) bool { return (e.vouchers & kept.Without(s.Seat)).Len() < quorum }) {
			return false
		}
		kept = kept.Without(s.Seat)
		return true
	})
}
