package lanes

import (
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// BundleEvery is the least that a busy seat waits between bundles. Each costs every peer a signature to check.
	BundleEvery = 8 * time.Millisecond
	// MaxHeld bounds the bytes of one seat's bundles that wait to be decided, or for a checkpoint. A seat stops at half of it.
	MaxHeld = 64 << 20
	// maxLonely bounds a seat's slots in which next to nobody votes. They come of bundles that it sent to few, or of records
	// that follow nothing, and whoever has voted in one must carry it in its own lane in the end.
	maxLonely = 256
	// queuedWindows bounds a seat's claims that wait to be opened. Only an operator that is far behind a quorum has more than one.
	queuedWindows = 4
	// barFor is how long a lane is shut after a bad signature, which no honest seat passes on.
	barFor = time.Minute
)

var (
	bundleRate = Rate{float64(time.Second / BundleEvery), 500}.lenient()
	// bodyRate is for the records that a peer hands over apart from bundles. They open no slot, so add nothing to the ledger.
	bodyRate = Rate{512 << 10, 2 << 20}
	// replyRate is for what a peer can draw out of this operator by asking. It has as much again for copies of bundles, without
	// which it cannot read votes, so that its need for certificates never costs it those. And it has as much again for what it is
	// shown in races, since liars can make as many of those as they like.
	replyRate = Rate{2 << 20, 8 << 20}
)

// A Lane is what one seat may take of this operator. The zero Lane has taken nothing.
type Lane struct {
	records                  [Classes]Budget
	bundles, notices, bodies Budget
	pledges, replies, copies Budget
	showings                 Budget
	held, queued, lonely     int
	barredUntil              time.Duration
}

// A Load is what a bundle asks of its lane.
type Load struct {
	Cost  [Classes]int
	Bytes int
}

// LoadOf returns the load of a bundle of these records.
func LoadOf(records []*record.Record) (load Load) {
	const overhead = 256 // a part of what an operator keeps for the slot, so that small records count too
	for _, r := range records {
		load.Cost[ClassOf(r)] += Cost(r)
		load.Bytes += len(r.Bytes()) + overhead
	}
	return load
}

// A Verdict says whether a lane takes a bundle, or else why not.
type Verdict uint8

const (
	Taken      Verdict = iota
	OverBudget         // the seat has sent more than the roster allows
	Full               // too much of the seat's waits for a decision or a checkpoint
	Barred             // the seat has passed on a bad signature
	Verdicts           // how many there are
)

func (v Verdict) String() string { return [...]string{"taken", "over_budget", "full", "barred"}[v] }

// Judge says whether the lane has room for a bundle.
func (l *Lane) Judge(now time.Duration, rules roster.Rules, load Load) Verdict {
	switch {
	case l.Barred(now):
		return Barred
	case l.held >= MaxHeld || l.lonely > maxLonely || load.Cost[Claims] > 0 && float64(l.queued) > queuedWindows*widest(rules):
		return Full
	case l.bundles.Left(now, bundleRate) <= 0:
		return OverBudget
	}
	for class := range Classes {
		if load.Cost[class] > 0 && l.records[class].Left(now, class.Rate(rules).lenient()) <= 0 {
			return OverBudget
		}
	}
	return Taken
}

// Charge makes the lane pay for a bundle that its seat signed, however that came, and with a debt if need be.
func (l *Lane) Charge(now time.Duration, rules roster.Rules, load Load) {
	l.bundles.Charge(now, bundleRate, 1)
	for class := range Classes {
		l.records[class].Charge(now, class.Rate(rules).lenient(), load.Cost[class])
	}
}

// Hold adds to the bytes that are held for the lane, or with a negative number, gives them back.
func (l *Lane) Hold(bytes int) { l.held += bytes }

// Queue counts a bundle that begins to wait for its turn, or with a sign of -1, that ceases to.
func (l *Lane) Queue(load Load, sign int) {
	l.held += sign * load.Bytes
	l.queued += sign * load.Cost[Claims]
}

// MaxUnseconded bounds a lane's slots in which fewer than five have voted so far. It is about twice what an honest seat has when it
// spends all its budget on small claims.
func MaxUnseconded(rules roster.Rules) int { return 2*maxLonely + rules.ClaimBytes/800 }

// Suspect reports whether the lane is shut for what its seat has done, and not merely full.
func (l *Lane) Suspect(now time.Duration) bool { return l.Barred(now) || l.lonely > maxLonely }

// SetLonely tells each lane how many of its slots are lonely. If more lanes have too many than there can be liars, it is this
// operator that is behind with the votes, and shutting lanes would only put it further behind.
func SetLonely(lanes *[roster.MaxSeats]Lane, size roster.Size, slots [roster.MaxSeats]int) {
	many := 0
	for _, count := range slots {
		if count > maxLonely/4 {
			many++
		}
	}
	for seat, count := range slots {
		lanes[seat].lonely = count
		if many > size.Liars() {
			lanes[seat].lonely = 0
		}
	}
}

// Shut reports whether the lane would refuse some bundle, however small.
func (l *Lane) Shut(now time.Duration, rules roster.Rules) bool {
	return l.Judge(now, rules, Load{Cost: [Classes]int{1, 1}}) != Taken
}

// Held returns the bytes that are held for the lane.
func (l *Lane) Held() int { return l.held }

// Bar shuts the lane for a while. Only the seat's own provable fault may be the reason, so that liars cannot turn it on another.
func (l *Lane) Bar(now time.Duration) { l.barredUntil = now + barFor }

// Barred reports whether the lane is shut.
func (l *Lane) Barred(now time.Duration) bool { return now < l.barredUntil }

// TakeNotices reports whether the seat may add so many notices.
func (l *Lane) TakeNotices(now time.Duration, rules roster.Rules, count int) bool {
	return l.notices.Take(now, NoticeRate(rules).lenient(), count)
}

// TakePledge reports whether the seat may pledge a claim.
func (l *Lane) TakePledge(now time.Duration, rules roster.Rules, claim *record.Record) bool {
	return l.pledges.Take(now, PledgeRate(rules).lenient(), Cost(claim))
}

// TakeBody reports whether the seat may hand over a record outside a bundle.
func (l *Lane) TakeBody(now time.Duration, r *record.Record) bool {
	return !l.Barred(now) && l.bodies.Take(now, bodyRate, Cost(r))
}

// TakeCopy reports whether the seat may be sent a copy of a bundle of so many bytes.
func (l *Lane) TakeCopy(now time.Duration, bytes int) bool {
	return l.copies.Take(now, replyRate, bytes)
}

// TakeReply reports whether the seat may be sent so many more bytes on its own prompting.
func (l *Lane) TakeReply(now time.Duration, bytes int) bool {
	return l.replies.Take(now, replyRate, bytes)
}

// TakeShowing reports whether the seat may be shown a proof or a credential of so many bytes, for which it has not asked.
func (l *Lane) TakeShowing(now time.Duration, bytes int) bool {
	return l.showings.Take(now, replyRate, bytes)
}

// Vacate hands the lane to a seat's new holder, who owes nothing of its last one's debts.
func (l *Lane) Vacate() { *l = Lane{held: l.held} }
