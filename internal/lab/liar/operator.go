package liar

import (
	"slices"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// twins caches the false counterparts of true messages, so that each is made once, however many connections carry it.
type twins struct {
	sync.Mutex
	batches  memo[*wire.Batch, *wire.Batch]
	reports  [2]memo[*wire.Report, *wire.Report] // by audience
	blocks   memo[record.Digest, *wire.Block]
	parroted [2]memo[vote, bool]
}

type vote struct {
	epoch uint64
	cert.Entry
}

// toOperator returns what an honest peer is sent in place of a message, and the lies in that.
func (c *Conn) toOperator(m wire.Message) (wire.Message, behaviour) {
	l := c.liar
	if l.will(equivocate) {
		if twin := l.twin(m, c.audience()); twin != nil {
			c.vouchFor(twin)
			return twin, equivocate
		}
	}
	switch m := m.(type) {
	case *wire.Bundle:
		if l.will(forge) && len(m.Updates) > 0 && len(m.Updates) < wire.MaxBundle && m.Updates[0].Name != record.RosterName {
			r := m.Updates[0]
			return refill(m, nil, append([]*record.Record{l.displace(r)}, m.Updates...)), forge
		}
	case *wire.Shares:
		if l.will(forge) {
			return spoilShares(m), forge
		}
	case *wire.Paths:
		if lies := l.choose(forge | erase); lies == erase {
			return &wire.Paths{Epoch: m.Epoch, Height: m.Height}, erase
		} else if lies == forge {
			return spoilPaths(m), forge
		}
	case *wire.Copy:
		if lies := l.choose(forge | erase); lies == erase {
			return &wire.Copy{Key: m.Key}, erase
		} else if lies == forge && m.Bundle != nil {
			return &wire.Copy{Key: m.Key, Bundle: twinBundle(m.Bundle)}, forge
		}
	case *wire.Blocks:
		if lies := l.choose(forge | erase); lies == erase {
			return &wire.Blocks{Decision: m.Decision}, erase
		} else if lies == forge && len(m.Blocks) > 0 {
			return &wire.Blocks{Decision: m.Decision, Blocks: []*wire.Block{l.twinBlock(m.Blocks[0], record.Digest{})}}, forge
		}
	case *wire.Snapshot:
		if checkpoint, lies := l.checkpoint(m.Checkpoint); lies != truth {
			return &wire.Snapshot{Checkpoint: checkpoint, ExecutorState: m.ExecutorState}, lies
		} else if l.will(erase) {
			return &wire.Snapshot{Checkpoint: m.Checkpoint}, erase
		}
	}
	return m, truth
}

// vouchFor sends the leader's prepare for a false block, without which nobody would prepare it.
func (c *Conn) vouchFor(twin wire.Message) {
	p, isProposal := twin.(*wire.Proposal)
	like := c.liar.header.Load()
	if seat, seated := c.Seat(); isProposal && seated && like != nil {
		prepare := cert.Entry{Kind: cert.KindPrepare, Number: p.Block.Height, Round: p.Block.View, Digest: p.Block.Digest()}
		c.liar.Tell(roster.Set(0).With(seat), c.liar.Say(like, prepare))
	}
}

// twin returns what an equivocating liar tells one audience in place of a message, or nil if it tells the truth. The
// first audience gets false reports only. The second gets other votes, blocks, bundles and shares as well.
func (l *Liar) twin(m wire.Message, audience int) wire.Message {
	t := &l.twins
	t.Lock()
	defer t.Unlock()
	if m, ok := m.(*wire.Reports); ok && slices.ContainsFunc(m.Reports, func(r *wire.Report) bool { return r.Seat() == l.cfg.Seat }) {
		return l.withOwnReports(m, func(r *wire.Report) *wire.Report {
			return t.reports[audience].get(r, func() *wire.Report { return l.twinReport(r, audience) })
		})
	}
	if audience == 0 {
		return nil
	}
	switch m := m.(type) {
	case *wire.Batch:
		return t.batches.get(m, func() *wire.Batch { return l.twinBatch(m) })
	case *wire.Proposal:
		parent := m.Block.Parent
		if twin, ok := t.blocks.find(parent); ok {
			parent = twin.Digest()
		}
		return &wire.Proposal{Opening: m.Opening, Block: t.blocks.get(m.Block.Digest(), func() *wire.Block { return l.twinBlock(m.Block, parent) })}
	}
	if l.isOneTooMany() { // The second audience must open its own blocks before it hears of the first's.
		return nil
	}
	switch m := m.(type) {
	case *wire.Bundle:
		return twinBundle(m)
	case *wire.Shares:
		return spoilShares(m)
	}
	return nil
}

// twinReport marks every update first, even two rivals, so that each audience will endorse the one that it saw. It tells the
// first audience that every item is good, and the second that none is.
func (l *Liar) twinReport(r *wire.Report, audience int) *wire.Report {
	receipts := make([]wire.Receipt, len(r.Receipts))
	for i, given := range r.Receipts {
		receipts[i] = wire.Receipt{Bundle: given.Bundle, First: wire.All(given.Bundle.Count)}
		if audience == 0 {
			receipts[i].Good = receipts[i].First
		}
	}
	return l.withReceipts(r, receipts)
}

// twinBatch returns a rival of a batch, with the same number, whose entries all have made-up digests. A gang that is
// large enough to make a second quorum also changes them into entries that nobody counts, since only its first vote on
// a subject counts: see parrot.
func (l *Liar) twinBatch(b *wire.Batch) *wire.Batch {
	entries := slices.Clone(b.Entries)
	for i := range entries {
		if entries[i].Digest[0] ^= 1; l.isOneTooMany() {
			entries[i].Kind, entries[i].Name = cert.KindReport, record.NameHash{}
		}
	}
	fastPath := slices.Clone(b.FastPath)
	for i := range fastPath { // They name the true updates, and sign none of them.
		fastPath[i].Roots = make([]record.Digest, len(fastPath[i].Roots))
	}
	return wire.NewBatch(l.verifier.ID(), l.cfg.Key, *b.Header, entries, fastPath...)
}

// twinBlock returns a rival of a block, in which the seat's own reports are signed afresh. It is as valid as the true
// block and makes the same claims due. But it has another digest, and the digest decides who wins a race.
func (l *Liar) twinBlock(b *wire.Block, parent record.Digest) *wire.Block {
	again := l.withOwnReports(&wire.Reports{Reports: b.Reports}, func(r *wire.Report) *wire.Report { return l.withReceipts(r, r.Receipts) })
	return &wire.Block{Epoch: b.Epoch, View: b.View, Height: b.Height, Parent: parent, Next: b.Next, Reports: again.Reports}
}

// twinBundle has the first item twice, in place of the last if the bundle is full.
func twinBundle(b *wire.Bundle) *wire.Bundle {
	return refill(b, repeatFirst(b.Envelopes), repeatFirst(b.Updates))
}

func repeatFirst[T any](items []T) []T {
	return slices.Concat(items[:min(len(items), 1)], items[:min(len(items), wire.MaxBundle-1)])
}

func refill(b *wire.Bundle, envelopes []seal.Envelope, updates []*record.Record) *wire.Bundle {
	return &wire.Bundle{Epoch: b.Epoch, Seat: b.Seat, Number: b.Number, Priced: b.Priced, Envelopes: envelopes, Updates: updates}
}

// spoilShares leaves every second share true, so that no check of a sample would do.
func spoilShares(m *wire.Shares) *wire.Shares {
	column := slices.Clone(m.Column)
	for i := 0; i < len(column); i += 2 * seal.ShareSize {
		column[i] ^= 1
	}
	return &wire.Shares{Epoch: m.Epoch, Height: m.Height, Column: column}
}

func spoilPaths(m *wire.Paths) *wire.Paths {
	shares := slices.Clone(m.Shares)
	for i := range shares {
		shares[i].Share[0] ^= 1
	}
	return &wire.Paths{Epoch: m.Epoch, Height: m.Height, Shares: shares}
}

// parrot has the gang vote, towards one audience, for whatever a member of that audience has voted for. With one liar
// too many, each audience then has a quorum of its own. The honest operators alone are then too few to depose the
// leader that they have convicted.
func (c *Conn) parrot(b *wire.Batch) {
	l := c.liar
	if !l.will(equivocate) {
		return
	}
	audience := c.audience()
	var entries []cert.Entry
	l.twins.Lock()
	for _, e := range b.Entries {
		deposesTheGang := isComplaint(e) && l.isOneTooMany()
		if e.Kind != cert.KindReport && e.Kind != cert.KindLeave && !deposesTheGang {
			l.twins.parroted[audience].get(vote{b.Header.Epoch, e}, func() bool { entries = append(entries, e); return true })
		}
	}
	var fastPath []wire.Endorsement
	for _, e := range b.FastPath {
		said := cert.Entry{Kind: cert.KindFastPath, Digest: record.Sum(codec.Append(nil, &e))}
		l.twins.parroted[audience].get(vote{b.Header.Epoch, said}, func() bool { fastPath = append(fastPath, e); return true })
	}
	l.twins.Unlock()
	if len(entries)+len(fastPath) == 0 {
		return
	}
	m := l.mintFastPath(l.cfg.Seat, b.Header, entries, fastPath)
	for seat := range l.audiences()[audience].Seats() {
		if link := l.link(seat, wire.Votes); link != nil {
			link.emit(m, equivocate)
		}
	}
}

// isOneTooMany reports whether the gang is larger than the registry can bear.
func (l *Liar) isOneTooMany() bool { return l.gang.Len() > l.verifier.Size().Liars() }

func isComplaint(e cert.Entry) bool { return e.Kind == cert.KindComplaint }

// forks reports whether the gang is leading its two audiences along two logs.
func (l *Liar) forks() bool { return l.will(equivocate) && l.isOneTooMany() }

// revealsFork reports whether a message would bring the second audience back to the true log.
func (c *Conn) revealsFork(m wire.Message) bool {
	switch m.(type) {
	case *wire.Passed, *wire.Blocks:
		return c.liar.forks() && c.audience() == 1
	}
	return false
}

// endangersFork reports whether a batch has a complaint that could help to depose a leader that is forking the log. The
// honest code inside would join the honest operators' complaints, and end its own gang's views. So a gang that can fork
// sends no complaint, and hears only those of the first audience.
func (l *Liar) endangersFork(b *wire.Batch) bool {
	return l.forks() && slices.ContainsFunc(b.Entries, isComplaint)
}

// uncomplaining returns a message without the complaints that would endanger a fork, or nil if that leaves nothing.
func (l *Liar) uncomplaining(m wire.Message) wire.Message {
	b, isBatch := m.(*wire.Batch)
	if !isBatch || !l.endangersFork(b) {
		return m
	}
	rest := without(b.Entries, isComplaint)
	if len(rest)+len(b.FastPath) == 0 {
		return nil
	}
	return l.mintFastPath(l.cfg.Seat, b.Header, rest, b.FastPath)
}

// censor drops the updates of the censored names before the admission controller sees them. It cannot read a claim, so
// it drops the same share of all claims.
func (l *Liar) censor(m *wire.Submit) *wire.Submit {
	if l.archive.keep(l, m); !l.will(censor) {
		return m
	}
	rest := &wire.Submit{
		Holders: m.Holders, Patient: m.Patient,
		Envelopes: without(m.Envelopes, func(e []byte) bool { return censored(record.NameHash(seal.Envelope(e).Digest())) }),
		Updates: without(m.Updates, func(raw []byte) bool {
			r, err := record.Parse(raw)
			return err == nil && censored(r.Slot().Name)
		}),
	}
	if len(rest.Envelopes)+len(rest.Updates) < len(m.Envelopes)+len(m.Updates) {
		l.count(censor)
	}
	return rest
}
