package gang

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator checks the records of those who have sent bad signatures in a lane of their own, one batch at a time. A slot
// with a record waiting in that lane neither begins nor is forgotten. So the gang first makes the lane long, with clog, and
// can then hold any slot for that long with one cheap record.

const (
	// The mob clogs with so many slots, a little fewer than watchers may open, and goes through them all in a lap.
	clogSlots = 20_000
	// A lap is shorter than the lane, and than the 4 s for which an operator keeps an empty slot.
	lap = 2 * time.Second
	// Slots are opened more slowly, since their signatures are checked in the main lane.
	openingLap = 4 * time.Second
	// A seat needs few slots, since there is no bound on what it can put in each.
	seatSlots = 1000
	// Votes in unheardRound and later are too far ahead to be counted.
	unheardRound = 1000
	// badNames are well spelt, so that they open a slot, and yet none of them is valid.
	badNames = "xn--s%d-a.ark"
	// endless is as many variants as there are rounds for.
	endless = cert.MaxRound - unheardRound
)

// junk is the records that no operator will accept, and the state of the attacks that several aims build on.
type junk struct {
	clogging, stuffing sync.Once
	signed             sync.Map // the records that took signing, by name
}

var heavyKeys = sync.OnceValue(func() (keys []record.PrivateKey) {
	for i := range record.MaxKeys {
		keys = append(keys, record.KeyFromSeed([32]byte{byte(i), 1}))
	}
	return keys
})

// heavy returns a claim that is as dear to refuse as any: it has eight signatures, and only the last is bad.
func (m *Member) heavy(name string, dataBytes int) *record.Record {
	if r, ok := m.junk.signed.Load(name); ok {
		return r.(*record.Record)
	}
	content := record.Content{Name: name, Version: 1, Owner: record.Owner{Threshold: record.MaxKeys}, Data: make([]byte, dataBytes)}
	for _, key := range heavyKeys() {
		content.Owner.Keys = append(content.Owner.Keys, key.Public())
	}
	message := content.Message(m.verifier.ID())
	var shares []record.Share
	for i, key := range heavyKeys()[:record.MaxKeys-1] {
		shares = append(shares, record.Share{Key: i, Signature: key.Sign(message)})
	}
	r := assemble(content, append(shares, record.Share{Key: record.MaxKeys - 1, Signature: shares[0].Signature}))
	m.junk.signed.Store(name, r)
	return r
}

// variantOf returns a heavy record with another bad signature, and so with another digest.
func variantOf(heavy *record.Record, variant int) *record.Record {
	shares := slices.Clone(heavy.Shares)
	binary.LittleEndian.PutUint32(shares[len(shares)-1].Signature[32:], uint32(variant))
	return assemble(heavy.Content, shares)
}

// misnamed returns a rightly signed claim to one of badNames. Its refusal does not make the sender a suspect.
func (m *Member) misnamed(name string) *record.Record {
	if r, ok := m.junk.signed.Load(name); ok {
		return r.(*record.Record)
	}
	content := record.Content{Name: name, Version: 1, Owner: record.Sole(m.owner.Public())}
	r := assemble(content, []record.Share{{Signature: m.owner.Sign(content.Message(m.verifier.ID()))}})
	m.junk.signed.Store(name, r)
	return r
}

// light returns a bad record that costs nothing to make.
func (m *Member) light(name string, version uint64, variant int) *record.Record {
	content := record.Content{Name: name, Version: version, Owner: record.Sole(m.owner.Public()), Data: binary.AppendUvarint(nil, uint64(variant))}
	return assemble(content, []record.Share{{}})
}

func assemble(content record.Content, shares []record.Share) *record.Record {
	r, err := content.With(shares)
	if err != nil {
		panic(err) // the gang makes these names and keys itself
	}
	return r
}

// A pool is a list of names in the member's shard, which streams go round and round.
type pool struct {
	names []string
	drawn atomic.Int64
}

// newPool numbers the names of a format. Members that share a pool start at different places in it.
func (m *Member) newPool(format string, size int) *pool {
	p := &pool{}
	for i := 0; len(p.names) < size; i++ {
		if name := fmt.Sprintf(format, i); m.inShard(name) {
			p.names = append(p.names, name)
		}
	}
	p.drawn.Store(int64(size * m.cfg.Place / m.cfg.Members))
	return p
}

// draw returns the next name, and how many times the pool has been gone through before.
func (p *pool) draw() (name string, laps int) {
	i := int(p.drawn.Add(1))
	return p.names[i%len(p.names)], i / len(p.names)
}

// perTick divides a rate among some sources, and gives none more than the operator's default budget of claims.
func perTick(perSecond float64, sources int) int {
	return 1 + int(min(perSecond/float64(sources), 0.95*admit.Default().Claims)*tick.Seconds())
}

// forgers returns the half of the mob that sends bad signatures, and strangers the half that stays in good standing.
func (m *Member) forgers() []source   { return m.mob()[:(len(m.cfg.Mob)+1)/2] }
func (m *Member) strangers() []source { return m.mob()[(len(m.cfg.Mob)+1)/2:] }

// A load is the bad records of one volley. Within a slot, each has a variant of its own.
type load struct {
	records  []*record.Record
	variants []int
}

func (l *load) add(r *record.Record, variant int) {
	l.records, l.variants = append(l.records, r), append(l.variants, variant)
}

// drawHeavy returns the next so many heavy records of a pool. Each lap has a variant of its own, until there have been so many.
func (m *Member) drawHeavy(names *pool, count, dataBytes, variants int) (l load) {
	for range count {
		name, laps := names.draw()
		l.add(variantOf(m.heavy(name, dataBytes), laps%variants), laps%variants)
	}
	return l
}

// vouch returns a dossier for each record, with the seat's vote for it. That opens the slot, and makes the operator want the
// record, which then passes every bound on the slot's offers. Each variant has its own round, so no two votes are evidence.
func (m *Member) vouch(l load) (dossiers []*wire.Dossier) {
	header, ok := m.voice.header()
	if !ok {
		return nil
	}
	var votes []cert.Entry
	for i, r := range l.records {
		votes = append(votes, cert.Entry{Kind: cert.Vote, Round: uint32(unheardRound + l.variants[i]), Slot: r.Slot(), Digest: r.Digest()})
	}
	batch := cert.NewBatch(m.verifier.ID(), m.cfg.Key, header, votes)
	for i, vote := range votes {
		dossiers = append(dossiers, &wire.Dossier{Slot: vote.Slot, Entries: []cert.Signed{batch.Signed(i)}})
	}
	return dossiers
}

// smuggle returns the messages that get a suspect's records into the lane. It first opens their slots, as a peer or as a
// watcher, since suspects may open only a few.
func (m *Member) smuggle(from source, l load) (messages []wire.Message) {
	if from.isSeat() {
		for _, d := range m.vouch(l) {
			messages = append(messages, d)
		}
	} else {
		messages = append(messages, watch(l.records))
	}
	return append(messages, submit(l.records)...)
}

func watch(records []*record.Record) *wire.Watch {
	m := &wire.Watch{}
	for _, r := range records {
		m.Slots = append(m.Slots, r.Slot())
	}
	return m
}

// forgeries returns a stream of so many heavy records each tick. It sends only one until the operator has found a bad
// signature. More would hold up the main lane, and a target that is late loses the place on the panel that steal needs it in.
func (m *Member) forgeries(from source, seat int, names *pool, count, variants int) stream {
	var suspected atomic.Bool
	hear := func(message wire.Message) {
		if refusal, ok := message.(*wire.Refusal); ok && refusal.Reason == wire.BadSignature {
			suspected.Store(true)
		}
	}
	return stream{from: from, to: seat, hear: hear, volley: func() []wire.Message {
		if !suspected.Load() {
			return m.smuggle(from, m.drawHeavy(names, 1, 0, variants))
		}
		return m.smuggle(from, m.drawHeavy(names, count, 0, variants))
	}}
}

// clog has the mob's forgers keep the suspects' lane of each target as long as strangers can. Each slot has two records, so
// that one joins the lane as the other leaves it.
func (a *aim) clog(ctx context.Context) {
	a.junk.clogging.Do(func() {
		forgers := a.forgers()
		count := perTick(clogSlots/lap.Seconds()/float64(a.cfg.Members), len(forgers))
		for seat := range a.targets().Seats() {
			names := a.newPool("junk-%d.ark", clogSlots)
			for _, from := range forgers {
				a.launch(ctx, a.forgeries(from, seat, names, count, 2))
			}
		}
	})
}

// stuff has the mob hold every slot that clients may open at each target, which then refuses all their writes. A stranger
// opens a slot and then watches it, so that it outlives the refusal. From then on a forger keeps a record waiting in the lane.
func (a *aim) stuff(ctx context.Context) {
	a.clog(ctx)
	a.junk.stuffing.Do(func() {
		a.stuffFrom(ctx, a.strangers(), openingLap, func(name string, _ int) *record.Record { return a.misnamed(name) },
			func(records []*record.Record) []wire.Message { return append(submit(records), watch(records)) })
		a.stuffFrom(ctx, a.forgers(), lap, func(name string, laps int) *record.Record { return a.light(name, 1, laps) }, submit)
	})
}

// stuffFrom has some sources go round the bad names together, make a record for each, and send those.
func (a *aim) stuffFrom(ctx context.Context, sources []source, lap time.Duration,
	recordFor func(name string, laps int) *record.Record, send func([]*record.Record) []wire.Message) {
	size := admit.Default().OpenSlots * 5 / 4 // the forgers open some too, which count elsewhere
	count := perTick(float64(size)/lap.Seconds()/float64(a.cfg.Members), len(sources))
	for seat := range a.targets().Seats() {
		names := a.newPool(badNames, size)
		for _, from := range sources {
			a.launch(ctx, stream{from: from, to: seat, volley: func() []wire.Message {
				records := make([]*record.Record, count)
				for i := range records {
					records[i] = recordFor(names.draw())
				}
				return send(records)
			}})
		}
	}
}
