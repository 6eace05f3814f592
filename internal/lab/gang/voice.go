package gang

import (
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A voice signs all that a seat says during the attack.
//
// Two entries are evidence only if they are of one incarnation, and a seat may claim a new one whenever it likes. So the gang
// speaks under incarnations of its own, far above that of the honest code inside, and takes a fresh one for whatever it means to
// contradict. Within an incarnation, the moves must not contradict themselves or each other.
type voice struct {
	member *Member

	mu          sync.Mutex
	incarnation uint64 // 0 until the attack starts
	number      uint64
}

// start takes an incarnation from the clock, so that none is used again after a restart.
func (v *voice) start() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.incarnation = uint64(time.Now().UnixMilli())
}

// sign returns a batch of the seat's present incarnation.
func (v *voice) sign(entries []cert.Entry, runs ...cert.Run) *wire.Batch {
	v.mu.Lock()
	header := v.nextHeader()
	v.mu.Unlock()
	return v.seal(header, entries, runs)
}

// signAside returns a batch under an incarnation that has nothing else in it, and that is above all those before.
func (v *voice) signAside(entries []cert.Entry, runs ...cert.Run) *wire.Batch {
	v.mu.Lock()
	v.incarnation++
	header := v.nextHeader()
	v.incarnation++
	v.mu.Unlock()
	return v.seal(header, entries, runs)
}

// nextHeader owns to no other seat's incarnation, so that it can stand beside any. The caller holds the lock.
func (v *voice) nextHeader() cert.Header {
	m := v.member
	v.number++
	h := cert.Header{Shard: m.cfg.Shard, Roster: m.verifier.Roster().Version(), Seat: m.cfg.Seat, Number: v.number}
	h.Incarnations = make([]uint64, m.verifier.Size())
	h.Incarnations[h.Seat] = v.incarnation
	return h
}

func (v *voice) seal(header cert.Header, entries []cert.Entry, runs []cert.Run) *wire.Batch {
	return &wire.Batch{Batch: cert.NewBatch(v.member.verifier.ID(), v.member.cfg.Key, header, entries, runs...)}
}

// farewell returns a header of a later incarnation than any that the moves have used, or will while they are being stopped.
// Shown it, the honest code inside takes itself to have lost its memory, and rejoins under a still later one.
func (v *voice) farewell() *cert.Header {
	const margin = 1000
	v.mu.Lock()
	header := v.nextHeader()
	v.mu.Unlock()
	header.Incarnations[header.Seat] += margin
	return v.seal(header, nil, nil).Header
}

// say tells some operators plain entries, in as many batches as that takes.
func (p *player) say(seats roster.Set, entries []cert.Entry) {
	for some := range slices.Chunk(entries, cert.MaxEntries) {
		p.tell(seats, p.voice.sign(some))
	}
	p.lies.Add(uint64(len(entries)))
}

// runOn returns the run that votes for all of a bundle's records in a round.
func runOn(b *cert.Bundle, round uint32) cert.Run {
	run := cert.Run{Kind: cert.Vote, Round: round, Bundle: b.Root(), Count: len(b.Records)}
	for i := range b.Records {
		run.Selected.Add(i)
	}
	return run
}
