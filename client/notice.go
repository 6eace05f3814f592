package client

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A claim is valid only if its notice came well before its name was out, so whoever learns the name from the claim starts too late to take
// it. That protects the claimant only if an honest seat has passed the notice on. A claim therefore stays in this process
// until more seats than can lie have had its notice for long enough. See journal/writing-through-seats.md.
const (
	// noticeStands is how long a notice is relied on. The rest of its life is for the claim to reach every operator.
	noticeStands = wire.NoticeLife - 2*time.Second
	// A holder that is lost within promptly of the start is replaced by one more seat. After a later loss the notice goes to as
	// many more seats as can lie. Otherwise liars who refused in turn, each at the last moment, could each add a whole wait.
	promptly = 400 * time.Millisecond
	// refusalTime is how long a busy seat may take to refuse a notice. It holds one for up to 124 ms, in case it can be passed on.
	refusalTime = 200 * time.Millisecond
	// laggardGrace is how long a claim that is safe to reveal waits for the rest of Config.Seats.
	laggardGrace = 400 * time.Millisecond
	// noticesPerWrite bounds the notices kept, which outlast a refused write, as a multiple of Config.MaxPending.
	noticesPerWrite = 4
)

// A notice is what this Client has told the seats of one claim. It outlasts a write that fails, for the next attempt.
type notice struct {
	digest  record.Digest
	writes  []*write
	holders roster.Set                 // the seats that were given it, and neither refused it nor were lost in time
	given   [roster.MaxSeats]time.Time // for each of the holders
	began   time.Time
	// wait is what the rules ask for. While it is 0 nothing is sent, and the holders are only the seats that are ready for the claim.
	wait time.Duration
	// revealed is set once its claim has left this process.
	revealed bool
	// hedged is set once a holder has been lost late.
	hedged bool
	// short is set while it needs more holders than there are seats to take it.
	short bool
}

// withdraw stops counting on a seat, and reports whether it did. It does not if the seat has had the notice for the whole
// wait: a claim that was not prepared would be out by then, and a liar could otherwise spoil any preparation by hanging up.
func (n *notice) withdraw(seat int, now time.Time) bool {
	if !n.holders.Has(seat) || n.wait > 0 && now.Sub(n.given[seat]) >= n.wait {
		return false
	}
	n.holders = n.holders.Without(seat)
	n.hedged = n.hedged || now.Sub(n.began) > promptly
	return true
}

// expire drops the holders that were given the notice too long ago.
func (n *notice) expire(now time.Time) {
	for seat := range n.holders.Seats() {
		if now.Sub(n.given[seat]) >= noticeStands {
			n.holders = n.holders.Without(seat)
		}
	}
}

// heldBy returns the time from which count of the present holders have had the notice.
func (n *notice) heldBy(count int) time.Time {
	times := make([]time.Time, 0, roster.MaxSeats)
	for seat := range n.holders.Seats() {
		times = append(times, n.given[seat])
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[count-1]
}

// heldSince returns the holders that were given the notice no later than t.
func (n *notice) heldSince(t time.Time) (seats roster.Set) {
	for seat := range n.holders.Seats() {
		if !n.given[seat].After(t) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// notices is the notices of one shard.
type notices struct {
	byDigest map[record.Digest]*notice
	swept    time.Time
}

// join returns the notice of a claim, which is kept at least until the write leaves.
func (ns *notices) join(w *write) *notice {
	digest := w.record.Notice()
	n := ns.byDigest[digest]
	if n == nil {
		if ns.byDigest == nil {
			ns.byDigest = map[record.Digest]*notice{}
		}
		n = &notice{digest: digest}
		ns.byDigest[digest] = n
	}
	n.writes = append(n.writes, w)
	return n
}

func (ns *notices) leave(w *write, decided bool) {
	n := w.notice
	n.writes = slices.DeleteFunc(n.writes, func(other *write) bool { return other == w })
	if len(n.writes) == 0 && (decided || n.holders == 0) {
		delete(ns.byDigest, n.digest)
	}
}

// sweep forgets the notices that are of no more use. It returns when to call it again, or zero if there is no need.
func (ns *notices) sweep(now time.Time) (next time.Time) {
	if len(ns.byDigest) == 0 {
		return time.Time{}
	}
	if now.Sub(ns.swept) >= time.Second {
		ns.swept = now
		for digest, n := range ns.byDigest {
			if len(n.writes) > 0 {
				continue
			}
			n.expire(now)
			if n.holders == 0 {
				delete(ns.byDigest, digest)
			}
		}
	}
	return ns.swept.Add(time.Second)
}

// audience returns the seats that a write may be revealed to, and from what time. It returns no seats while too few will
// take the write. For a claim, it first gives the notice to as many more seats as it needs.
func (ws *writes) audience(w *write, now time.Time) (to roster.Set, at time.Time) {
	if w.notice == nil {
		return ws.seats.enlist(updates, ws.width, 0), now
	}
	n, rules := w.notice, ws.verifier.Roster().Rules
	ws.give(n, rules.Notice(), now)
	holders, safe := n.holders.Len(), ws.safeWidth()
	if holders < safe {
		return 0, now
	}
	last := n.heldBy(safe).Add(laggardGrace)
	if holders >= ws.width || !ws.seats.untried || ws.seats.overloaded[claims] {
		last = earliest(last, n.heldBy(min(holders, ws.width)))
	}
	// The last holder may be the only honest one. It must have had the notice for the rules' Lead with some to spare, and for long
	// enough that a refusal could have come back. The rules' full Wait is only there to give rivals a fair start, so it can
	// count from the first holder.
	wait := lastHoldersWait(rules, ws.seats.farthest(n.heldSince(last)))
	if now.Before(ws.seats.busyUntil) && !n.revealed {
		wait += rules.Lead() // That holder may then be far, and as slow to pass the notice on as others were to refuse it.
	}
	at = last.Add(wait)
	if fair := n.heldBy(1).Add(rules.Wait()); at.Before(fair) {
		at = fair
	}
	if now.Before(at) {
		return n.heldSince(last), at
	}
	return n.heldSince(now.Add(-wait)), at
}

// lastHoldersWait is how long a claim waits after the last of the seats that it needs was given its notice.
func lastHoldersWait(rules roster.Rules, roundTrip time.Duration) time.Duration {
	if rules.Notice() == 0 {
		return 0
	}
	return max((rules.Lead()+rules.Wait())/2, roundTrip+refusalTime)
}

// safeWidth is the fewest seats that a claim may be revealed to: enough to include an honest one, unless the caller has
// chosen to trust fewer.
func (ws *writes) safeWidth() int { return min(ws.width, ws.verifier.Size().OneHonest()) }

// give hands a notice to more seats, until it has as many holders as it needs.
func (ws *writes) give(n *notice, wait time.Duration, now time.Time) {
	n.expire(now)
	for seat := range (n.holders & ws.seats.mute).Seats() {
		n.withdraw(seat, n.given[seat]) // it may never have read the notice, however long ago that was sent
	}
	if n.wait == 0 && wait > 0 {
		n.holders = 0 // the rules have changed
	}
	if n.holders == 0 {
		n.began, n.hedged = now, false
	}
	n.wait = wait
	want := ws.width
	if n.hedged {
		want += ws.verifier.Size().Liars()
	}
	want = min(want, int(ws.verifier.Size()))
	more := ws.seats.enlist(claims, want-n.holders.Len(), n.holders)
	n.short = (n.holders | more).Len() < want
	if n.holders == 0 {
		more |= ws.seats.passedOver(ws.width)
	}
	if (n.holders|more).Len() < ws.safeWidth() && ws.seats.overloaded[claims] {
		return // it would only add to the load of the few that are left
	}
	for seat := range more.Seats() {
		n.holders, n.given[seat] = n.holders.With(seat), now
		if wait > 0 {
			ws.seats.notify(seat, n.digest)
		}
	}
}

// earlyNotices returns some notices that are short of holders, to go in the handshake with a server. A mirror gets none.
func (ws *writes) earlyNotices(seat int) (digests []record.Digest) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, n := range ws.notices.byDigest {
		if seat == noSeat || len(digests) == transport.MaxEarlyNotices {
			break
		}
		if n.short && n.wait > 0 && len(n.writes) > 0 && !n.holders.Has(seat) {
			digests = append(digests, n.digest)
		}
	}
	return digests
}

// earlyAge returns how old the notices in a handshake count as when the handshake ends, given how long TCP and TLS took. The
// seat has had them since a round trip ago. But it could not refuse them until now, so the claim must still wait a round
// trip more.
func earlyAge(rules roster.Rules, tcp, tls time.Duration) time.Duration {
	return max(0, min(tcp, tls, lastHoldersWait(rules, min(tcp, tls))-max(tcp, tls)))
}

// gaveEarly counts on a seat for the notices in a handshake that has just ended. It must be called before the connection is read,
// since a refusal may be on its way.
func (ws *writes) gaveEarly(seat int, digests []record.Digest, tcp, tls time.Duration) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	age := earlyAge(ws.verifier.Roster().Rules, tcp, tls)
	for _, digest := range digests {
		if n := ws.notices.byDigest[digest]; n != nil && n.wait > 0 {
			n.holders, n.given[seat] = n.holders.With(seat), time.Now().Add(-age)
		}
	}
}

func (ws *writes) noticeRefused(n *notice, seat int, m *wire.Refusal, now time.Time) {
	if !n.holders.Has(seat) {
		return
	}
	ws.seats.refused(seat, claims, m, now)
	n.withdraw(seat, now)
	for _, w := range n.writes {
		ws.hasten(w)
	}
}

// withdrawNotices stops counting on a seat whose connection has broken, unless this Client broke it for a forgery. That seat
// is then one of the liars, and the other holders still include an honest one.
func (ws *writes) withdrawNotices(number int, now time.Time) {
	s := &ws.seats.all[number]
	if s.expelled {
		s.expelled = false
		return
	}
	for _, n := range ws.notices.byDigest {
		withdrawn := n.withdraw(number, now)
		if withdrawn {
			s.demote(now, firstDemotion)
		}
	}
}

// prepare tends the notice of a claim that is to be submitted at a set time.
func (ws *writes) prepare(w *write, now time.Time, then *callbacks) (wake time.Time) {
	// The notice leaves early enough to ripen a second time, in case a seat is lost at the last moment.
	wait := ws.verifier.Roster().Rules.Wait()
	ahead := min(2*wait+time.Second, noticeStands-2*time.Second)
	if from := w.preparedFor.Add(-ahead); now.Before(from) {
		ws.seats.enlist(w.class(), ws.width, 0) // the seats tell of a newer roster, which may ask for a longer wait
		return from
	}
	ws.audience(w, now)
	switch {
	case !now.Before(w.preparedFor):
		ws.end(w, nil, nil, then)
	case w.notice != nil && w.notice.short:
		return earliest(now.Add(lookAgain), w.preparedFor)
	}
	return w.preparedFor
}
