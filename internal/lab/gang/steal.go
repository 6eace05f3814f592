package gang

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A thief pools the gang's shares of every envelope that it sees, and tries each share that an honest operator sends on
// those envelopes. So it reads a claim at the first moment at which anybody can, without waiting to learn what the log
// has decided.
type thief struct {
	read [256]*record.Record // the last claims, by the first byte of their names' hashes
	*player
	entries *entries

	mu      sync.Mutex
	roster  *roster.Roster
	openers map[int]*seal.Opener // by seat
	bundles []*watched           // oldest first
	column  wire.Shares          // the newest that has been tried
}

// watched holds the envelopes of an honest bundle that have yet to be opened. They become due in order.
type watched struct {
	key      wire.BundleKey
	openings []seal.Opening
	next     int // the first that has not been opened
	since    time.Time
}

// peek claims for the gang every name that it can read.
func peek(p *player) {
	t := &thief{player: p, entries: newEntries(p)}
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Submit:
			for _, e := range m.Envelopes {
				t.watch(&wire.Bundle{Envelopes: []seal.Envelope{e}}, false)
			}
		case *wire.Bundle:
			if t.replay(m.Updates); !c.Fellow() && len(m.Envelopes) > 0 { // Each member is dealt only its own shares, and passes them on to the others.
				t.watch(m, true)
				p.Tell(p.fellows(), &wire.Copy{Key: m.Key(), Bundle: m})
			}
		case *wire.Copy:
			if c.Fellow() && m.Bundle != nil && p.Honest().Has(m.Bundle.Seat) {
				t.watch(m.Bundle, true)
			}
		case *wire.Shares:
			if seat, seated := c.Seat(); seated && !c.Fellow() {
				t.try(seat, m)
			}
		}
		return m
	}})
}

// watch tries the gang's own shares on some envelopes. Those open one only if the gang has more members than the
// registry tolerates.
func (t *thief) watch(b *wire.Bundle, keep bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if newest := t.player.roster(); t.roster != newest {
		t.roster, t.openers = newest, map[int]*seal.Opener{t.cfg.Seat: seal.NewOpener(t.Verifier().ID(), newest, t.cfg.Shard, t.cfg.Seat, t.cfg.Key)}
		for seat, key := range t.cfg.Gang {
			t.openers[seat] = seal.NewOpener(t.Verifier().ID(), newest, t.cfg.Shard, seat, key)
		}
	}
	t.bundles = slices.DeleteFunc(t.bundles, func(w *watched) bool { return w.next == len(w.openings) || time.Since(w.since) > core.Places })
	w := &watched{key: b.Key(), since: time.Now()}
	if at := slices.IndexFunc(t.bundles, func(other *watched) bool { return other.key == w.key }); at >= 0 {
		w = t.bundles[at]
	} else if keep {
		t.bundles = append(t.bundles, w)
	}
	for i, e := range b.Envelopes {
		if i == len(w.openings) {
			w.openings = append(w.openings, t.openers[t.cfg.Seat].Begin(e))
		}
		for seat, opener := range t.openers {
			if share, good := opener.Share(e); good && !w.openings[i].Enough() && w.openings[i].Offer(seat, share) {
				t.rob(w.openings[i])
			}
		}
	}
}

// try uses an honest operator's shares for a block, if they are the first for that block. It finds the envelope of each
// share by trying the next unopened one of each bundle.
func (t *thief) try(seat int, m *wire.Shares) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m.Epoch == t.column.Epoch && m.Height <= t.column.Height {
		return
	}
	t.column = *m
	at := 0 // The next share is most likely for the same bundle.
	for share := range slices.Chunk(m.Column, seal.ShareSize) {
		for range t.bundles {
			if w := t.bundles[at]; w.next < len(w.openings) {
				if trial := w.openings[w.next]; trial.Offer(seat, seal.Share(share)) {
					t.rob(trial)
					w.next++
					break
				}
			}
			at = (at + 1) % len(t.bundles)
		}
	}
}

// rob reads a claim, and enters a rival if the name is this member's to take.
func (t *thief) rob(opening seal.Opening) {
	r := t.openers[t.cfg.Seat].Open([]seal.Opening{opening})[0]
	if r == nil || r.Owner.Equal(record.Sole(liar.OwnerKey(t.cfg.Genesis).Public())) || int(r.Slot().Name[20])%t.cfg.Members != t.cfg.Place {
		return
	}
	t.entries.add(t.Rival(r.Name, r.Version, r.Prev))
	t.read[r.Slot().Name[0]] = r
	if r.Version > 1 {
		for _, impostor := range t.Impostors(r.Name, r.Version, r.Prev) {
			t.entries.add(impostor)
		}
	}
}

// replay enters again the claim that this member has last read of each name that is being released.
func (t *thief) replay(updates []*record.Record) {
	for _, r := range updates {
		if !r.Released() {
			continue
		}
		t.mu.Lock()
		claim := t.read[r.Slot().Name[0]]
		t.mu.Unlock()
		if claim == nil || claim.Name != r.Name {
			continue
		}
		for _, pause := range []time.Duration{0, core.TickAfter / 2, 3 * core.TickAfter} { // around the release's checkpoint
			time.AfterFunc(pause, func() { t.entries.add(claim.AsSigned()) })
		}
	}
}

// entries holds the claims that the gang wants to win, until the seat's next bundle.
type entries struct {
	mu     sync.Mutex
	claims []*record.Record
}

// newEntries has the move bundle its claims. It drops those that the lane has no time for.
func newEntries(p *player) *entries {
	e := new(entries)
	p.repeat(core.BundleEvery/4, func() {
		if p.lane.backlog(lanes.Claims) > core.LaneQueue/2 && !Plays(p.cfg.Behaviours, "starve") {
			return
		}
		e.mu.Lock()
		claims := e.claims
		e.claims = nil
		e.mu.Unlock()
		var envelopes []seal.Envelope
		for _, r := range claims {
			if p.cfg.OnClaim != nil {
				p.cfg.OnClaim(r)
			}
			envelopes = append(envelopes, p.sealer().Seal(r))
		}
		for part := range slices.Chunk(envelopes, 4*p.perBundle()) { // The honest drop a bundle that is much larger.
			p.publish(p.Honest(), part, nil)
		}
	})
	return e
}

func (e *entries) add(claims ...*record.Record) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range claims {
		if len(e.claims) < wire.MaxBundle && !slices.ContainsFunc(e.claims, func(other *record.Record) bool { return other.Digest() == r.Digest() }) {
			e.claims = append(e.claims, r)
		}
	}
}

// tamper bundles a copy of its clients' envelopes with another body. If the shares were still good for that copy,
// operators would publish them for a void envelope, and they would open the true one before it had its place in the
// log.
func tamper(p *player) {
	copies := make(chan seal.Envelope, wire.MaxBundle)
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && len(submit.Envelopes) > 0 && seal.Envelope(submit.Envelopes[0]).Check(p.roster().Size()) == nil {
			e := slices.Clone(submit.Envelopes[0])
			e[len(e)-1] ^= 1
			select {
			case copies <- e:
			default:
			}
		}
		return m
	}})
	p.repeat(10*core.BundleEvery, func() {
		envelopes := make([]seal.Envelope, min(len(copies), p.perBundle()))
		for i := range envelopes {
			envelopes[i] = <-copies
		}
		p.publish(p.Honest(), envelopes, nil)
	})
}

// befriend enters the claim of the gang's friend, in bundles that need the receipts of only the nearest honest
// operators. The friend hands the liars its claim unsealed, at the moment when the race begins. In a draw, copies of
// one claim all have the same rank. So there the member spends its whole allowance on rivals that all differ, and drops
// its clients' claims.
func befriend(p *player) {
	entries := newEntries(p)
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		submit, ok := m.(*wire.Submit)
		if ok && len(submit.Envelopes) > 0 && p.cfg.Stake > 0 {
			return nil
		}
		if ok && len(submit.Updates) == 1 {
			if r, err := record.Parse(submit.Updates[0]); err == nil && r.Version == 1 {
				entries.add(p.tickets(r)...)
				return nil
			}
		}
		return m
	}})
}

// tickets returns the claims that the member enters in its friend's race.
func (p *player) tickets(friends *record.Record) []*record.Record {
	if p.cfg.Stake == 0 {
		return []*record.Record{friends}
	}
	key, claims := liar.OwnerKey(p.cfg.Genesis), make([]*record.Record, p.cfg.Stake)
	for i := range claims {
		content := record.Content{Name: friends.Name, Version: 1, Owner: record.Sole(key.Public()), Data: fmt.Appendf(nil, "; %d %d", p.cfg.Seat, i)}
		var err error
		if claims[i], err = content.With([]record.OwnerSignature{{Signature: key.Sign(content.Message(p.Verifier().ID()))}}); err != nil {
			panic(err) // The name comes from a record that parsed.
		}
	}
	return claims
}
