package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

var (
	hostileSeeds = flag.Uint64("hostile-seeds", 40, "how many seeds TestArbitrarySignedMessages runs")
	hostileFrom  = flag.Uint64("hostile-from", 1, "the first of them")
	hostileFor   = flag.Duration("hostile-for", time.Hour, "begin no seed after this time")
)

// TestArbitrarySignedMessages is an ordinary storm in which the liars also change any field of any message to any value, and sign
// the result again. Strange reports reach the log, and strange records the ledger. No honest operator may panic, stop, fail to start
// again, or make a message that cannot be sent, and the calm must settle as it always does.
func TestArbitrarySignedMessages(t *testing.T) {
	t.Parallel()
	if *seed != 0 {
		if err := runHostile(*seed, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	var next, failures, done atomic.Uint64
	var workers sync.WaitGroup
	var mu sync.Mutex
	counts, began := map[string]int{}, time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *hostileSeeds && failures.Load() < *maxFailures && time.Since(began) < *hostileFor; i = next.Add(1) - 1 {
				result := runHostile(*hostileFrom+i, nil)
				if done.Add(1); result.Err != nil {
					failures.Add(1)
					t.Errorf("-seed %d (%d operators) %v", *hostileFrom+i, result.Size, result.Err)
				}
				mu.Lock()
				for what, n := range result.Counts {
					counts[what] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds", done.Load())
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
}

func runHostile(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	return w.run(func() {
		s := w.drawSetting(seed)
		if seed%8 == 0 {
			s.size = 13
		}
		s.liars = setOf(w.Perm(int(s.size))[:s.size.Liars()]...)
		w.found(s)
		h := &hostile{world: w, reports: map[reportID]*wire.Report{}, blocks: map[record.Digest]*wire.Block{}, odds: oneOf(w, 0.02, 0.1, 0.5)}
		w.network.drops = h.intercept
		for _, every := range []struct {
			pause time.Duration
			do    func()
		}{{10 * ms, h.babble}, {150 * ms, h.smuggle}, {100 * ms, h.client}} {
			var again func()
			again = func() {
				if w.stormy {
					every.do()
					w.after(w.upTo(every.pause), again)
				}
			}
			w.after(ms, again)
		}
		w.storm()
		w.calm()
	})
}

type reportID struct {
	shard, seat   int
	epoch, number uint64
}

// hostile is what the liars do besides their usual vices.
type hostile struct {
	*world
	odds    float64
	digests []record.Digest // that have lately been in some message
	numbers []uint64
	keys    []wire.BundleKey
	quorums []*cert.Quorum
	strange []string // names
	reports map[reportID]*wire.Report
	blocks  map[record.Digest]*wire.Block // what is proposed in place of each of a lying leader's
}

// intercept sees every message. It checks that it can be sent, and may put another in the place of a liar's.
func (h *hostile) intercept(from, to *machine, m wire.Message) (dropped bool) {
	if !from.lies {
		if _, err := wire.Append(nil, m); err != nil {
			h.violate("%v makes a message that cannot be sent: %v", from, err)
		}
		return false
	}
	if to.lies || !h.stormy || h.adversary.has(silent) || to.node == nil {
		return false
	}
	switch genuine := m.(type) {
	case *wire.Reports: // All hear the same strange report, so that it is decided.
		changed := new(wire.Reports)
		for _, r := range genuine.Reports {
			changed.Reports = append(changed.Reports, h.report(r))
		}
		m = changed
	case *wire.Proposal:
		m = &wire.Proposal{Block: h.block(genuine), Opening: genuine.Opening}
	default:
		if !h.chance(h.odds) {
			return false
		}
		m = h.mutant(m, from.seat)
	}
	h.tell(to, from.seat, m)
	return true
}

func (h *hostile) tell(to *machine, seat int, m wire.Message) {
	if m == nil {
		return
	}
	encoded, err := wire.Append(nil, m)
	if err != nil {
		return
	}
	m = must(wire.Decode(encoded))
	switch m := m.(type) {
	case *wire.Proposal:
		h.referee.blocks[m.Block.Digest()] = m.Block
	case *wire.Passed:
		h.referee.blocks[m.Block.Digest()] = m.Block
	case *wire.Bundle:
		h.referee.meetBundle(m)
		h.keys = remember(h, h.keys, m.Key())
	}
	to.turn(h.upTo(ms), func() {
		if h.adversary.keys[to.node.Roster().Operators[seat].Key] && to.receive(seat, m, true) == nil {
			h.result.Counts[fmt.Sprintf("hostile %T taken", m)]++
		}
	})
}

func remember[T any](h *hostile, list []T, value T) []T {
	if len(list) < 64 {
		return append(list, value)
	}
	list[h.IntN(len(list))] = value
	return list
}

// keyOf returns the key of a header, if the liars have it.
func (h *hostile) keyOf(header *cert.Header) (key record.PrivateKey, held bool) {
	if header.Roster == 0 || header.Roster > uint64(len(h.referee.rosters)) || header.Seat >= int(h.size) || header.Seat < 0 {
		return key, false
	}
	public := h.referee.rosters[header.Roster-1].Operators[header.Seat].Key
	return h.cast.private[public], h.adversary.keys[public]
}

// member signs an entry among some others, if the header is a liar's.
func (h *hostile) member(m *cert.Member, e cert.Entry) {
	key, held := h.keyOf(m.Header)
	if !held {
		return
	}
	entries := make([]cert.Entry, oneOf(h.world, 1, 1, 1, 2, 7, 64))
	at := h.IntN(len(entries))
	entries[at] = e
	*m = wire.NewBatch(h.cast.id, key, *m.Header, entries).Signed(at).Member
}

// report returns what stands in for a liar's report.
func (h *hostile) report(r *wire.Report) *wire.Report {
	header := r.Member.Header
	if _, held := h.keyOf(header); !held {
		return r
	}
	id := reportID{header.Shard, header.Seat, header.Epoch, r.Number}
	if h.reports[id] != nil {
		return h.reports[id]
	}
	wild := &wire.Report{Number: r.Number, Receipts: slices.Clone(r.Receipts), Tick: r.Tick, Change: r.Change, Done: r.Done, Member: r.Member}
	if h.chance(0.5) {
		wild.Tick, wild.Change, wild.Done = oneOf(h.world, r.Tick, h.number(r.Tick)), h.chance(0.3), h.chance(0.3)
		for range oneOf(h.world, 0, 1, 3, 3, 20, wire.MaxReceipts) {
			key := wire.BundleKey{Seat: h.IntN(roster.MaxSeats), Count: oneOf(h.world, 0, 1, 63, 64, 65, 255, 256), ID: h.digest()}
			if len(h.keys) > 0 && h.chance(0.7) {
				key = oneOf(h.world, h.keys...)
			}
			wild.Receipts = append(wild.Receipts, wire.Receipt{Bundle: key, Good: h.selection(key.Count), First: h.selection(key.Count)})
		}
		wild.Receipts = wild.Receipts[:min(len(wild.Receipts), wire.MaxReceipts)]
		for range oneOf(h.world, 0, 0, 0, 0, 0, 0, 1, roster.MaxSeats) {
			rejoin := &wire.Rejoin{Epoch: oneOf(h.world, header.Epoch, h.number(header.Epoch)), Seat: oneOf(h.world, header.Seat, h.IntN(roster.MaxSeats))}
			h.signRejoin(rejoin, header.Shard)
			wild.Rejoins = append(wild.Rejoins, rejoin)
		}
		h.member(&wild.Member, wild.Entry())
	} else {
		wild = r
	}
	h.reports[id] = wild
	return wild
}

func (h *hostile) signRejoin(r *wire.Rejoin, shard int) {
	if key, held := h.keyOf(&cert.Header{Roster: uint64(len(h.referee.rosters)), Seat: r.Seat}); held {
		r.Signature = key.Sign(r.Message(h.cast.id, shard))
	}
}

// block returns a block like the leader's, on a chain that has the strange reports.
func (h *hostile) block(p *wire.Proposal) *wire.Block {
	b := p.Block
	if h.blocks[b.Digest()] == nil {
		wild := &wire.Block{Epoch: b.Epoch, View: b.View, Height: b.Height, Parent: b.Parent, Next: b.Next}
		if parent := h.blocks[b.Parent]; parent != nil && len(p.Opening) == 0 {
			wild.Parent = parent.Digest()
		}
		for _, r := range b.Reports {
			wild.Reports = append(wild.Reports, h.report(r))
		}
		h.blocks[b.Digest()] = wild
	}
	return h.blocks[b.Digest()]
}

func (h *hostile) selection(count int) (s wire.Selection) {
	if h.chance(0.6) {
		return wire.All(count)
	}
	for i := range count {
		if h.chance(0.5) {
			s.Add(i)
		}
	}
	return s
}

func (h *hostile) digest() (d record.Digest) {
	if len(h.digests) > 0 && h.chance(0.7) {
		return oneOf(h.world, h.digests...)
	}
	if h.chance(0.7) {
		h.Read(d[:])
	}
	return d
}

func (h *hostile) number(n uint64) uint64 {
	if len(h.numbers) > 0 && h.chance(0.2) {
		return oneOf(h.world, h.numbers...)
	}
	return oneOf(h.world, n+1, n+1, n+2, max(n, 1)-1, 0, 1, 12, 13, 15, 63, 255, 256, n+255, n+257, n+640, 4095, 4096, 1<<31-1, 1<<32, codec.MaxUint64-1, codec.MaxUint64)
}

// mutant returns a copy of a message with some fields changed, and with all that the liars can sign signed again.
func (h *hostile) mutant(m wire.Message, seat int) wire.Message {
	encoded, err := wire.Append(nil, m)
	if err != nil {
		return nil
	}
	m = must(wire.Decode(encoded))
	var changes []func()
	h.walk(reflect.ValueOf(m), seat, &changes)
	for i := oneOf(h.world, 0, 1, 1, 1, 2, 3, 8); i > 0 && len(changes) > 0; i-- {
		oneOf(h.world, changes...)()
	}
	if _, err := wire.Append(nil, m); err != nil {
		return nil
	}
	h.sign(reflect.ValueOf(m))
	return m
}

// walk lists the changes that could be made to a value. It may also give another seat's word to the liar.
func (h *hostile) walk(v reflect.Value, seat int, changes *[]func()) {
	add := func(change func()) { *changes = append(*changes, change) }
	if v.CanAddr() {
		switch p := v.Addr().Interface().(type) {
		case **record.Record:
			add(func() { *p = h.record() })
			return
		case *seal.Envelope:
			add(func() { *p = h.envelope(*p) })
			return
		case *[]byte:
			add(func() { *p = h.bytes(*p) })
			return
		case *record.Signature:
			return
		case *record.Digest:
			h.digests = remember(h, h.digests, *p)
			add(func() { *p = h.digest() })
			return
		case *wire.Selection:
			add(func() { *p = h.selection(h.IntN(4)) })
			return
		case *[]record.Digest: // A path is made again, or is another seat's.
			return
		case *wire.BundleKey:
			h.keys = remember(h, h.keys, *p)
		case **cert.Quorum:
			if *p != nil {
				h.quorums = remember(h, h.quorums, *p)
			}
			add(func() {
				if len(h.quorums) > 0 {
					other := new(cert.Quorum)
					if encoded, err := codec.AppendChecked(nil, oneOf(h.world, h.quorums...)); err == nil && codec.Decode(encoded, other) == nil {
						*p = other
					}
				}
			})
			if h.chance(0.9) { // Most changes would only spoil it.
				return
			}
		case *wire.Bundle:
			p.Seat = oneOf(h.world, seat, seat, p.Seat)
		case *wire.Batch:
			p.Header.Seat = seat
		case *wire.Report:
			p.Member.Header.Seat = oneOf(h.world, seat, p.Seat())
		case *wire.Leave:
			p.Member.Header.Seat = oneOf(h.world, seat, p.Member.Header.Seat)
		case *wire.Heartbeat:
			p.Run = oneOf(h.world, p.Run, h.Uint64N(1000))
			add(func() { p.Rejoin = &wire.Rejoin{Epoch: p.Epoch, Seat: seat}; h.Read(p.Rejoin.Nonce[:]) })
			for _, header := range p.Headers {
				header.Seat = oneOf(h.world, seat, header.Seat)
			}
		}
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			h.walk(v.Elem(), seat, changes)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				h.walk(v.Field(i), seat, changes)
			}
		}
	case reflect.Array:
		h.walk(v.Index(h.IntN(v.Len())), seat, changes)
	case reflect.Slice:
		if v.Len() == 0 {
			return
		}
		h.walk(v.Index(h.IntN(v.Len())), seat, changes)
		add(func() { v.SetLen(h.IntN(v.Len() + 1)) })
		add(func() {
			for i := oneOf(h.world, 1, 1, 3, 16, 255); i > 0 && v.Len() > 0 && v.Len() < 600; i-- {
				v.Set(reflect.Append(v, v.Index(h.IntN(v.Len()))))
			}
		})
	case reflect.Bool:
		add(func() { v.SetBool(!v.Bool()) })
	case reflect.Int:
		add(func() { v.SetInt(int64(oneOf(h.world, h.Uint64N(roster.MaxSeats), h.number(uint64(v.Int()))))) })
	case reflect.Uint8:
		add(func() { v.SetUint(h.Uint64N(8)) })
	case reflect.Uint64:
		h.numbers = remember(h, h.numbers, v.Uint())
		for range 3 {
			add(func() { v.SetUint(h.number(v.Uint())) })
		}
	}
}

// sign makes good every signature in a value that the liars have the key for.
func (h *hostile) sign(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if _, isRecord := v.Interface().(*record.Record); !v.IsNil() && !isRecord {
			h.sign(v.Elem())
		}
		return
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			h.sign(v.Index(i))
		}
		return
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				h.sign(v.Field(i))
			}
		}
	default:
		return
	}
	switch p := v.Addr().Interface().(type) {
	case *cert.Header:
		if key, held := h.keyOf(p); held {
			p.Signature = key.Sign(p.Message(h.cast.id))
		}
	case *wire.Batch:
		_, malformed := codec.AppendChecked(nil, codec.Func(p.CodeFastPath))
		if key, held := h.keyOf(p.Header); held && malformed == nil {
			p.Header = wire.NewBatch(h.cast.id, key, *p.Header, p.Entries, p.FastPath...).Header
		}
	case *cert.Quorum:
		for i := range p.Members {
			h.member(&p.Members[i], p.Entry)
		}
	case *cert.Signed:
		h.member(&p.Member, p.Entry)
	case *wire.Report:
		h.member(&p.Member, p.Entry())
	case *wire.Leave:
		h.member(&p.Member, p.Entry())
	case *wire.Rejoin:
		h.signRejoin(p, h.IntN(h.shards))
	}
}

func (h *hostile) bytes(b []byte) []byte {
	switch b = slices.Clone(b); {
	case len(b) > 0 && h.chance(0.4):
		b[h.IntN(len(b))] ^= 1 << h.IntN(8)
	case h.chance(0.4):
		b = b[:h.IntN(len(b)+1)]
	default:
		b = append(b, make([]byte, oneOf(h.world, 1, 16, 32, 4096, 100_000))...)
	}
	return b
}

func (h *hostile) envelope(e seal.Envelope) seal.Envelope {
	if len(e) > 0 && h.chance(0.3) {
		return h.bytes(e)
	}
	return h.spoil(h.seal(h.record()), oneOf(h.world, 0, 0, h.fewSeats()))
}

// record returns a record that is well formed and odd. It is often valid.
func (h *hostile) record() *record.Record {
	for {
		name := record.RosterName
		switch {
		case len(h.strange) > 0 && h.chance(0.7):
			name = oneOf(h.world, h.strange...)
		case h.chance(0.9):
			label := fmt.Sprint("s", h.Uint32())
			if ace, err := idna.Punycode.ToASCII(string([]rune{rune(h.IntN(0x3000)), rune(h.IntN(0x20000))})); err == nil && h.chance(0.3) {
				label = ace
			}
			name = oneOf(h.world, label, label, (label + strings.Repeat("x", 63))[:63]) + record.Suffix
		}
		prev := h.referee.newest[record.HashName(name)]
		if name == record.RosterName {
			prev = h.referee.roster().Record
		}
		content := h.successor(name, prev)
		content.Owner = record.Owner{}
		for _, i := range h.Perm(record.MaxKeys)[:oneOf(h.world, 0, 1, 1, 2, record.MaxKeys)] {
			content.Owner.Keys = append(content.Owner.Keys, hostileOwners()[i].Public())
		}
		if content.Data = nil; !content.Owner.IsNobody() {
			content.Owner.Threshold, content.Data = 1+h.IntN(len(content.Owner.Keys)), make([]byte, oneOf(h.world, 0, 1, 100, record.MaxData))
			h.Read(content.Data)
		}
		if h.chance(0.15) {
			content.Version, content.Prev = h.number(content.Version), oneOf(h.world, content.Prev, h.digest())
		}
		var shares []record.OwnerSignature
		signer := oneOf(h.world, content.Signer(prev), content.Signer(prev), content.Signer(prev), content.Owner)
		for i, public := range signer.Keys[:max(0, min(len(signer.Keys), signer.Threshold+oneOf(h.world, 0, 0, 0, 0, 0, 0, -1, 1)))] {
			key := hostileOwners()[max(0, slices.IndexFunc(hostileOwners(), func(k record.PrivateKey) bool { return k.Public() == public }))]
			shares = append(shares, record.OwnerSignature{Key: i, Signature: key.Sign(content.Message(h.cast.id))})
		}
		r, err := content.With(shares)
		if err != nil {
			continue
		}
		if !slices.Contains(h.strange, name) && name != record.RosterName && len(h.strange) < 6 {
			h.strange = append(h.strange, name)
		}
		var before *record.Record
		if k := h.referee.records[r.Prev]; k != nil {
			before = k.Record
		}
		return h.referee.meet(r, name != record.RosterName && r.Verify(h.cast.id, before) == nil) // The roster cannot be claimed.
	}
}

var hostileOwners = sync.OnceValue(func() (keys []record.PrivateKey) {
	keys = slices.Clone(theKeyring().owners)
	for i := byte(0); len(keys) < record.MaxKeys; i++ {
		keys = append(keys, record.KeyFromSeed([32]byte{9, i}))
	}
	return keys
})

// babble sends some operators a changed copy of anything that has been overheard, or a request that nobody has made.
func (h *hostile) babble() {
	to := h.anyone()
	seat, ok := h.adversary.aLiar(to)
	if !ok || len(h.adversary.heard) == 0 {
		return
	}
	m := oneOf(h.world, h.adversary.heard...).Message
	switch status := to.node.Status(); h.IntN(14) {
	case 0:
		m = &wire.WantBlocks{Above: h.number(status.Height), Tip: h.digest()}
	case 1:
		m = &wire.WantSnapshot{}
	case 2:
		m = &wire.Shares{Epoch: status.Epoch, Height: h.number(status.Height), Column: make([]byte, seal.ShareSize*h.IntN(4))}
	case 3:
		entry := cert.Entry{Kind: cert.Kind(h.IntN(8)), Number: oneOf(h.world, status.Height+1, h.number(status.Height)), Round: oneOf(h.world, status.View, 0, h.number(status.View)), Digest: h.digest()}
		m = &wire.Batch{Header: &cert.Header{Shard: to.shard, Roster: to.node.Roster().Version(), Epoch: status.Epoch, Number: h.number(0)}, Entries: []cert.Entry{entry}}
	case 4:
		header := cert.Header{Shard: h.IntN(roster.MaxShards), Roster: to.node.Roster().Version(), Epoch: h.number(status.Epoch), Seat: seat, Number: h.number(0)}
		other, e := header, cert.Entry{Kind: cert.Kind(h.IntN(8)), Digest: h.digest()}
		m = &wire.Evidence{Cases: []*cert.Evidence{{
			A: cert.Signed{Entry: e, Member: cert.Member{Header: &header}}, B: cert.Signed{Entry: cert.Entry{Kind: e.Kind}, Member: cert.Member{Header: &other}}, Entries: true,
		}}}
	case 5:
		if len(h.keys) > 0 {
			key := oneOf(h.world, h.keys...)
			m = oneOf[wire.Message](h.world, &wire.WantBundle{Key: key}, &wire.Copy{Key: key, Bundle: h.referee.bundles[oneOf(h.world, h.keys...)]})
		}
	}
	m = h.mutant(m, seat)
	for _, other := range h.machines {
		if other == to || !other.lies && other.shard == to.shard && h.chance(0.5) {
			h.tell(other, seat, m)
		}
	}
}

// smuggle shows nearly everyone a bundle of strange records.
func (h *hostile) smuggle() {
	first := h.anyone()
	seat, ok := h.adversary.aLiar(first)
	if !ok {
		return
	}
	b, sealed := &wire.Bundle{Epoch: first.node.Status().Epoch, Seat: seat, Number: h.number(0)}, h.chance(0.5)
	for range 1 + h.IntN(4) {
		if sealed {
			b.Envelopes = append(b.Envelopes, h.envelope(nil))
		} else {
			b.Updates = append(b.Updates, h.record())
		}
	}
	for i := oneOf(h.world, 0, 0, 0, 1, 3, 70); i > 0; i-- {
		if sealed {
			b.Envelopes = append(b.Envelopes, b.Envelopes[0])
		} else {
			b.Updates = append(b.Updates, b.Updates[0])
		}
	}
	for _, m := range h.machines {
		if m.shard == first.shard && h.chance(0.95) {
			h.tell(m, seat, b)
		}
	}
}

// A stranger is a client that wants nothing but replies that can be sent.
type stranger struct{ *hostile }

func (s stranger) Source() admission.Source { return s }
func (s stranger) Send(m wire.Message) {
	if _, err := wire.Append(nil, m); err != nil {
		s.violate("a reply cannot be sent: %v", err)
	}
}

// client does what the server in front of a node would let anyone do.
func (h *hostile) client() {
	m, c, r := h.anyone(), stranger{h}, h.record()
	e, slot := h.envelope(h.seal(r)), record.Slot{Name: r.Slot().Name, Version: h.number(r.Version) & codec.MaxUint64}
	question := &cert.Question{Checkpoint: h.number(m.checkpoint) & codec.MaxUint64, Asks: make([]cert.ShortAsk, h.IntN(3))}
	for i := range question.Asks {
		question.Asks[i].Names = slices.Repeat([]cert.Prefix{cert.PrefixOf(slot.Name)}, h.IntN(3))
	}
	m.turn(0, func() {
		if e.Check(h.size) == nil {
			m.node.Submit(c, []seal.Envelope{e, e}, nil)
		}
		if r.Version > 1 && r.Slot().Name.Shard(h.shards) == m.shard {
			m.node.Submit(c, nil, []*record.Record{r, r})
		}
		m.node.Watch(c, []record.Slot{slot, r.Slot()})
		m.node.Peek(c, &wire.Peek{Name: slot.Name})
		if s := m.node.Statement(question); s != nil {
			c.Send(&wire.Statement{Statement: *s})
		}
	})
}
