package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	thirteen = roster.Size(13)
	ms       = time.Millisecond
	// The rig's own node is in seat 0, and any liars are these.
	liars = roster.Set(0b1111 << 9)
	// nine are a quorum without the rig's node.
	nine = roster.Set(0b1_1111_1111 << 1)
)

var owner = record.KeyFromSeed([32]byte{9})

// A rig is one live Node. The test speaks for its 12 peers, which otherwise only send their pulses.
// Package sim is for what takes a whole registry.
type rig struct {
	*Node
	t     *testing.T
	cfg   Config
	keys  []record.PrivateKey
	clock time.Duration
	drag  time.Duration // that passes after the node has next looked at the clock

	work    []func() func()          // handed to Go
	sent    [thirteen][]wire.Message // but for pulses
	pulsed  [thirteen]*wire.Pulse    // the last to each
	bundles map[record.Digest]*cert.Bundle
	deaf    bool                  // the peers do not answer its bundles
	pulses  [thirteen]*wire.Pulse // nil for a silent peer
	last    [thirteen]cert.Header

	target   uint64 // of the last catch-up, which ends only when the test says
	caughtUp func(error)
}

// newRig returns one whose claims need no notice.
func newRig(t *testing.T) *rig {
	rules := roster.DefaultRules()
	rules.NoticeMS = 0
	return newRigUnder(t, rules)
}

// tight are rules under which a seat has room for some twenty small claims at once.
var tight = roster.Rules{ClaimBytes: 10_000, UpdateBytes: 10_000, BurstSeconds: 1}

func newRigUnder(t *testing.T, rules roster.Rules) *rig {
	t.Parallel()
	r := &rig{t: t, clock: time.Second, bundles: map[record.Digest]*cert.Bundle{}}
	var operators []roster.Operator
	for seat := range byte(thirteen) {
		key, offline := record.KeyFromSeed([32]byte{1, seat}), record.KeyFromSeed([32]byte{2, seat})
		operators = append(operators, roster.Operator{Key: key.Public(), OfflineKey: offline.Public(), Addrs: []string{""}})
		r.keys, r.pulses[seat] = append(r.keys, key), &wire.Pulse{Remembers: true, Live: true, Roster: 1}
		r.last[seat] = cert.Header{Roster: 1, Seat: int(seat), Incarnations: make([]uint64, thirteen)}
	}
	v, fs := cert.NewVerifier(&roster.Genesis{Roster: must(roster.NewWithRules("test", rules, operators))}), faultfs.NewMemory()
	if err := signer.Init(fs); err != nil {
		t.Fatal(err)
	}
	r.cfg = Config{Verifier: v, Key: r.keys[0], FS: fs, Ledger: must(ledger.Open(fs, v, 0)), Log: slog.New(slog.DiscardHandler), SegmentBytes: 1}
	r.restart()
	return r
}

// restart opens the node again on what it has stored, and forgets what it has sent.
func (r *rig) restart() {
	r.work, r.sent = nil, [thirteen][]wire.Message{}
	r.Node = must(Open(r.cfg, r))
	r.pass(400 * ms)
	if !r.live() {
		r.t.Fatalf("the node is %v", r.members.State())
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *rig) Now() (now time.Duration) {
	now = r.clock
	r.clock, r.drag = r.clock+r.drag, 0
	return now
}

func (r *rig) Go(work func() func()) { r.work = append(r.work, work) }

func (r *rig) Send(seat int, m wire.Message) {
	if b, ok := m.(*wire.Bundle); ok {
		r.bundles[b.Root()] = b.Bundle
		if pulse := r.pulses[seat]; pulse != nil && !r.deaf {
			pulse.Answered = max(pulse.Answered, b.Number)
		}
	}
	if pulse, ok := m.(*wire.Pulse); ok {
		r.pulsed[seat] = pulse
	} else {
		r.sent[seat] = append(r.sent[seat], m)
	}
}

func (r *rig) CatchUp(target *cert.CertifiedCheckpoint, then func(error)) {
	r.target, r.caughtUp = target.Number, then
}

// pass lets time go by, with the peers' pulses and the node's background work.
func (r *rig) pass(d time.Duration) {
	for end := r.clock + d; r.clock < end; {
		r.idle(20 * ms)
		r.finishWork()
	}
	if err := errors.Join(r.Err(), r.Check()); err != nil {
		r.t.Fatal(err)
	}
}

// finishWork does the node's background work, and lets no time go by.
func (r *rig) finishWork() {
	for ; len(r.work) > 0; r.Tick() {
		work := r.work[0]
		r.work = r.work[1:]
		work()()
	}
}

// idle is pass, but that no background work gets done.
func (r *rig) idle(d time.Duration) {
	for end := r.clock + d; r.clock < end; r.catchUp() {
		r.clock += 20 * ms
		for seat, pulse := range r.pulses {
			if pulse != nil {
				r.Receive(seat, pulse)
			}
		}
	}
}

// catchUp ticks for as long as the node asks to be woken at once. That must come to an end.
func (r *rig) catchUp() {
	for ticks := 0; r.Tick() <= r.clock+1; ticks++ {
		r.expect(ticks < 100, "the node spins")
		r.clock++
	}
}

func (r *rig) hear(seat int, m wire.Message) { r.Receive(seat, must(r.Verify(seat, m))) }

// batch has each of some peers sign and send its next batch.
func (r *rig) batch(seats roster.Set, entries []cert.Entry, runs ...cert.Run) {
	for seat := range seats.Without(0).Seats() {
		r.last[seat].Number++
		r.hear(seat, &wire.Batch{Batch: cert.NewBatch(r.cfg.Verifier.ID(), r.keys[seat], r.last[seat], entries, runs...)})
	}
}

// say has some peers say a plain entry about a record.
func (r *rig) say(seats roster.Set, kind cert.Kind, round uint32, about *record.Record) {
	r.batch(seats, []cert.Entry{{Kind: kind, Round: round, Slot: about.Slot(), Digest: about.Digest()}})
}

// voteOn returns a run of round-0 votes for all that a bundle holds.
func voteOn(b *cert.Bundle) cert.Run {
	run := cert.Run{Bundle: b.Root(), Count: len(b.Records)}
	for i := range b.Records {
		run.Selected.Add(i)
	}
	return run
}

// pack signs a peer's bundle, and does not send it.
func (r *rig) pack(seat int, records ...*record.Record) *cert.Bundle {
	b := cert.NewBundle(r.cfg.Verifier.ID(), r.keys[seat], 0, 1, seat, records)
	r.bundles[b.Root()] = b
	return b
}

// bundle has a peer sign and send a bundle.
func (r *rig) bundle(seat int, records ...*record.Record) *cert.Bundle {
	b := r.pack(seat, records...)
	r.hear(seat, &wire.Bundle{Bundle: b})
	return b
}

// decide has nine peers certify a record.
func (r *rig) decide(winner *record.Record) {
	r.bundle(1, winner)
	r.say(nine, cert.Endorsement, 0, winner)
	r.pass(20 * ms)
}

// settle has nine peers certify a checkpoint that adds a decided record to the ledger.
func (r *rig) settle(winner *record.Record) {
	draft := &wire.Draft{Checkpoint: must(r.cfg.Ledger.Prepare([]*record.Record{winner})).Checkpoint, Slots: []record.Slot{winner.Slot()}}
	k := &draft.Checkpoint
	r.hear(1, &wire.Dossier{Slot: k.Slot(), Draft: draft, Quorum: r.certify(k.Slot(), k.Digest())})
	r.pass(100 * ms)
	if !r.world.Settled(winner.Slot()) {
		r.t.Fatal("the checkpoint was not taken")
	}
}

func (r *rig) certify(id record.Slot, digest record.Digest) *cert.Quorum {
	q := &cert.Quorum{Entry: cert.Entry{Kind: cert.Endorsement, Round: 4, Slot: id, Digest: digest}}
	for seat := range nine.Seats() {
		q.Members = append(q.Members, cert.NewBatch(r.cfg.Verifier.ID(), r.keys[seat], r.last[seat], []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return q
}

// sentTo returns the messages of one type that the node has sent to some peers.
func sentTo[M wire.Message](r *rig, seats roster.Set) (messages []M) {
	for seat := range seats.Seats() {
		for _, m := range r.sent[seat] {
			if m, ok := m.(M); ok {
				messages = append(messages, m)
			}
		}
	}
	return messages
}

// said returns the spellings by which the node has said something of a record, in order. A plain entry has the zero root.
func (r *rig) said(kind cert.Kind, about *record.Record) (roots []record.Digest) {
	var last uint64
	for _, b := range sentTo[*wire.Batch](r, 1<<1) {
		if b.Header.Number <= last {
			continue // it is being sent again
		}
		last = b.Header.Number
		for _, e := range b.Entries {
			if e.Kind == kind && e.Digest == about.Digest() {
				roots = append(roots, record.Digest{})
			}
		}
		for _, run := range b.Runs {
			if run.Kind == kind && run.Selected.Has(slices.Index(r.bundles[run.Bundle].Records, about)) {
				roots = append(roots, run.Bundle)
			}
		}
	}
	return roots
}

func (r *rig) votedFor(about *record.Record) bool { return len(r.said(cert.Vote, about)) > 0 }

// bundled reports whether the node has put a record in a bundle of its own.
func (r *rig) bundled(body *record.Record) bool {
	return slices.ContainsFunc(sentTo[*wire.Bundle](r, 1<<1), func(b *wire.Bundle) bool { return b.Seat == 0 && slices.Contains(b.Records, body) })
}

// askedFor counts the node's requests of some peers that match one.
func (r *rig) askedFor(seats roster.Set, want wire.Want) (count int) {
	for _, m := range sentTo[*wire.Want](r, seats) {
		if *m == want {
			count++
		}
	}
	return count
}

// expect fails the test unless something holds.
func (r *rig) expect(holds bool, otherwise string, args ...any) {
	r.t.Helper()
	if !holds {
		r.t.Fatalf(otherwise, args...)
	}
}

// checkpoint returns a certified checkpoint whose pages do not exist.
func (r *rig) checkpoint(number uint64) *wire.Checkpoint {
	k := &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: number}}
	k.Certificate = r.certify(k.Slot(), k.Digest())
	return &wire.Checkpoint{Certified: k}
}

func (r *rig) claim(i int) *record.Record {
	return must(claimOf(i).Sign(r.cfg.Verifier.ID(), nil, owner))
}

// claims returns so many claims, of the names from one on.
func (r *rig) claims(from, count int) (claims []*record.Record) {
	for i := range count {
		claims = append(claims, r.claim(from+i))
	}
	return claims
}

// rival returns another valid claim of the name that claim(i) is of.
func (r *rig) rival(i, variant int) *record.Record {
	content := claimOf(i)
	content.Data = fmt.Append(nil, variant)
	return must(content.Sign(r.cfg.Verifier.ID(), nil, owner))
}

func (r *rig) update(prev *record.Record) *record.Record {
	return must(prev.Next().Sign(r.cfg.Verifier.ID(), prev, owner))
}

func claimOf(i int) record.Content {
	return record.Content{Name: fmt.Sprintf("name-%d.ark", i), Version: 1, Owner: record.Sole(owner.Public())}
}

// forge returns a record with a bad signature, a different one for each variant.
func forge(content record.Content, variant int) *record.Record {
	return must(content.With([]record.Share{{Signature: record.Signature{byte(variant), byte(variant >> 8)}}}))
}

// A caller is a desk.Client that counts what it is told.
type caller struct {
	refused          [wire.BadRoster + 1]int
	outcomes, forged int
}

func (c *caller) Source() desk.Source { return c }
func (c *caller) Forged()             { c.forged++ }

func (c *caller) Send(m wire.Message) {
	switch m := m.(type) {
	case *wire.Refusal:
		c.refused[m.Reason]++
	case *wire.Outcome:
		c.outcomes++
	}
}
