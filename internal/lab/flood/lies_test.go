//go:build linux

package flood

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A subject is some kinds of message that bear on the same state. A new message between operators belongs in one.
type subject struct {
	name     string
	messages func(*keyedLiar) []wire.Message // for one round
}

var subjects = []subject{
	{"blocks", func(l *keyedLiar) []wire.Message {
		// A leader that signs two blocks at one height is convicted, and then has no say. So only one is fresh.
		height, report := l.ahead("height", l.status.Height), l.longReport(0)
		unsigned := &wire.Block{Epoch: l.status.Epoch, View: l.status.View, Height: height, Parent: l.fresh(), Reports: []*wire.Report{report, report}}
		signed := &wire.Block{Epoch: l.status.Epoch + height%2, View: l.near("view", l.status.View), Height: height}
		passed := &wire.Passed{Proposal: wire.Proposal{Block: signed}}
		passed.Prepare = l.sign(passed.Signed().Entry).Signed(0).Member
		if l.habit("fetching", 6) == 0 {
			return []wire.Message{&wire.Blocks{Blocks: repeat(l, "blocks", unsigned, wire.MaxBlocks)}, &wire.WantBlocks{Above: l.near("above", 0)}}
		}
		return []wire.Message{&wire.Proposal{Block: unsigned}, passed, &passed.Proposal}
	}},
	{"reports", func(l *keyedLiar) []wire.Message {
		life := cert.Life(l.habit("life", 3))
		leave := &wire.Leave{View: l.ahead("view", l.status.View)}
		leave.Member = l.sign(leave.Entry()).Signed(0).Member
		return []wire.Message{
			&wire.Reports{Reports: repeat(l, "reports", l.longReport(life.Start()+l.serial%1000), 16)},
			leave, l.heartbeat(), &wire.Progress{Epoch: l.status.Epoch, Wants: ^roster.Set(0)},
		}
	}},
	{"votes", func(l *keyedLiar) []wire.Message {
		entries := make([]cert.Entry, l.length("entries", cert.MaxEntries/4))
		kind, number := cert.Kind(l.habit("kind", 8)), l.ahead("height", l.status.Height)
		for i := range entries {
			entries[i] = cert.Entry{Kind: kind, Number: number, Round: l.near("round", l.status.View), Digest: l.fresh()}
		}
		endorsements := make([]wire.Endorsement, l.length("endorsements", cert.MaxEntries/4))
		for i := range endorsements {
			endorsements[i] = (&wire.Bundle{Seat: l.seat, Number: l.next(), Updates: l.newest[:1]}).Endorsement(wire.All(1))
		}
		return []wire.Message{
			l.signAs(l.header(), entries, endorsements...),
			&wire.Shares{Epoch: l.status.Epoch, Height: number, Column: make([]byte, seal.ShareSize*l.length("shares", 20_000))},
			&wire.Paths{Epoch: l.status.Epoch, Height: number, Shares: make([]wire.ProvenShare, l.length("paths", wire.MaxPaths/8))},
			&wire.WantPaths{Epoch: l.status.Epoch, Height: number, Envelopes: make([]int, l.length("paths", wire.MaxPaths))},
		}
	}},
	{"bundles", func(l *keyedLiar) []wire.Message {
		b := l.hollowBundle(l.length("envelopes", wire.MaxBundle))
		b.Epoch, b.Seat = l.near("epoch", b.Epoch), int(l.near("seat", 0)%4)
		piece := &wire.Piece{ID: l.next(), Size: 64 << 10, Parts: 2, Bytes: make([]byte, 32<<10)}
		return []wire.Message{b, &wire.Copy{Key: b.Key(), Bundle: b}, &wire.WantBundle{Key: b.Key()}, &wire.Got{Key: b.Key()}, piece, &wire.WantSnapshot{}}
	}},
}

// habit returns one of so many choices for a field, which stays the same throughout a bout.
func (l *keyedLiar) habit(field string, choices int) int {
	if _, drawn := l.habits[field]; !drawn {
		l.habits[field] = l.IntN(choices)
	}
	return l.habits[field] % choices // Two subjects may share a field, and differ in its choices.
}

func (l *keyedLiar) next() uint64 {
	l.serial++
	return l.serial
}

func (l *keyedLiar) fresh() (d record.Digest) {
	binary.BigEndian.PutUint64(d[:], l.next())
	return d
}

// near returns the true value of a field in most bouts, and otherwise the next, or a new one each time.
func (l *keyedLiar) near(field string, truth uint64) uint64 {
	return [...]uint64{truth, truth, truth, truth, truth + 1, truth + l.next()}[l.habit(field, 6)]
}

// ahead returns a number that is far enough ahead to be kept for long: one for the whole bout, or in a few bouts a new one each time.
func (l *keyedLiar) ahead(field string, now uint64) uint64 {
	if l.habit(field+" moves", 4) == 0 {
		return now + l.next()
	}
	return now + 256 - uint64(l.habit(field, 192))
}

// length returns 1, or in most bouts the most.
func (l *keyedLiar) length(field string, most int) int {
	return [...]int{1, most, most}[l.habit(field, 3)]
}

func repeat[T any](l *keyedLiar, field string, element T, most int) []T {
	return slices.Repeat([]T{element}, l.length(field, most))
}

// header has a number that begins a life. Peers do not show a seat those, so its own process does not take fright.
func (l *keyedLiar) header() cert.Header {
	return cert.Header{Roster: 1, Epoch: l.status.Epoch, Seat: l.seat, Number: cert.Life(7).Start()}
}

func (l *keyedLiar) sign(entries ...cert.Entry) *wire.Batch { return l.signAs(l.header(), entries) }

func (l *keyedLiar) signAs(header cert.Header, entries []cert.Entry, fastPath ...wire.Endorsement) *wire.Batch {
	id, key := l.cluster.Genesis.ID(), l.cluster.Keys[l.seat]
	b := wire.NewBatch(id, key, header, entries, fastPath...)
	b.Header.Signature = liar.SignWithOneNonce(key, b.Header.Message(id))
	return b
}

// longReport has as many receipts as fit, for bundles that do not exist.
func (l *keyedLiar) longReport(number uint64) *wire.Report {
	r := &wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
	for i := range r.Receipts {
		r.Receipts[i].Bundle = wire.BundleKey{Seat: i % 4, Count: 1, ID: l.fresh()}
	}
	header := l.header()
	if l.seat != 0 {
		header.Number = cert.LifeOf(number).Start() + l.next()
	}
	r.Member = l.signAs(header, []cert.Entry{r.Entry()}).Signed(0).Member
	return r
}

// heartbeat is from a new run each time, and may ask for a new life.
func (l *keyedLiar) heartbeat() *wire.Heartbeat {
	p := &wire.Heartbeat{Run: l.next(), Serial: l.serial, Live: true, Remembers: true, Roster: 1, Epoch: l.status.Epoch, Missed: l.serial}
	if l.seat != 0 {
		p.Rejoin = &wire.Rejoin{Epoch: p.Epoch, Seat: l.seat, Life: cert.Life(l.habit("life", 3))}
		p.Rejoin.Signature = l.cluster.Keys[l.seat].Sign(p.Rejoin.Message(l.cluster.Genesis.ID(), 0))
	}
	return p
}

// hollowBundle has envelopes that nobody can open.
func (l *keyedLiar) hollowBundle(envelopes int) *wire.Bundle {
	b := &wire.Bundle{Epoch: l.status.Epoch, Seat: l.seat, Number: l.next()}
	for range envelopes {
		b.Envelopes = append(b.Envelopes, binary.BigEndian.AppendUint64(slices.Clone(l.envelope), l.next()))
	}
	return b
}

func (l *keyedLiar) claimNames() {
	genesis, owner := l.cluster.Genesis, l.cluster.Client()
	for i := range 64 {
		claim := must(record.Content{Name: fmt.Sprintf("name%d.ark", i), Version: 1, Owner: record.Sole(l.owner.Public()), Data: make([]byte, 700)}.Sign(genesis.ID(), nil, l.owner))
		insist(l.t, "a claim", func(ctx context.Context) error { return saved(owner.Submit(ctx, claim)) })
		l.newest, l.envelope = append(l.newest, claim), seal.NewSealer(genesis.ID(), genesis.Roster).Seal(claim)
	}
}

// useLanes sends all a good update and a report that marks it first, and the victim a span's worth of hollow claims.
func (l *keyedLiar) useLanes(span time.Duration) {
	const hollowBytes = 4_000_000 // a second
	prev := l.newest[0]
	update := must(prev.Next().Sign(l.cluster.Genesis.ID(), prev, l.owner))
	l.newest = append(l.newest[1:], update)
	b := &wire.Bundle{Epoch: l.status.Epoch, Seat: l.seat, Number: l.next(), Updates: []*record.Record{update}}
	r := &wire.Report{Number: l.reported, Receipts: []wire.Receipt{{Bundle: b.Key(), Good: wire.All(1), First: wire.All(1)}}}
	header := l.header()
	l.reported, header.Number = l.reported+1, l.next()
	r.Member = l.signAs(header, []cert.Entry{r.Entry()}).Signed(0).Member
	for seat := range l.seat {
		l.send(seat, &wire.Reports{Reports: []*wire.Report{r}})
		l.send(seat, b)
	}
	l.send(victim, l.hollowBundle(int(hollowBytes*span.Seconds())/len(l.envelope)))
}
