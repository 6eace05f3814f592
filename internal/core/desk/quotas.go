package desk

import (
	"math"

	"github.com/ark-registry/ark/record"
)

// A Sponsor is the Source of a client that has proved this key. The zero Sponsor stands for the public, which is every other source.
type Sponsor record.PublicKey

// A Quota is the part of the seat's allowance that is kept for one sponsor, or for the public.
type Quota struct {
	Sponsor Sponsor
	PerDay  int
}

// An Account is how one quota stands. All its amounts are in claims of the least price.
type Account struct {
	Sponsor Sponsor
	Listed  bool // An account outlives its quota, since the seat may yet pay for its last claims.
	Quota   int  // for a day, as the operator has listed it
	// The account is a token bucket, and the same fraction of the seat's in both of these. PerDay is below Quota if the seat is oversold.
	PerDay, Burst int
	Owed          uint64 // how far it is from full, in claims times the seconds of a day
	Held          int    // for envelopes that are queued or sent, and that the seat has yet to pay for

	Use            // since the operator started
	Refused uint64 // envelopes that it could not cover, likewise
}

// Use is what a sponsor can be billed for.
type Use struct {
	Claims uint64 // envelopes that the seat has paid for, whether or not they won
	Units  uint64 // their price
}

const secondsInADay = 86_400

func (a *Account) level() int { return max(a.Burst-int((a.Owed+secondsInADay-1)/secondsInADay), 0) }

// Left returns how many more claims the account could take now.
func (a *Account) Left() int { return max(a.level()-a.Held, 0) }

type account struct {
	Account
	adrift  int // the part of Held that the seat may have paid already, in blocks that the operator has not seen
	assured int // what was backed when the accounts were last filled
}

// backed returns the part of the account's level that the seat's allowance must cover.
func (a *account) backed() int { return max(a.level()-a.adrift, 0) }

// quotas divides the seat's allowance. The accounts fill when the allowance does, and their levels never add up to more than it. So
// whatever one has left the seat can pay for, whatever the others do. See journal/sponsors.md.
type quotas struct {
	accounts  []*account // the public's first
	bySponsor map[Sponsor]*account
	capped    bool // the public has a quota of its own, in place of what the sponsors' leave
	filled    uint64
	// next is a list that waits until restored accounts have been fitted to the seat under their old one. Only that shows what each had.
	next     *[]Quota
	followed bucket // the seat's, when the accounts were last fitted to it
}

// A bucket is how the seat's allowance stands in the log.
type bucket struct {
	perDay, burst, level int
	filled               uint64
	// Unless the registry is open, the seat may spend less than it has. These then stand for burst and level, and are otherwise 0.
	narrowBurst, narrowLevel int
}

func newQuotas() quotas {
	q := quotas{bySponsor: map[Sponsor]*account{}}
	q.open(Sponsor{}).Listed = true
	return q
}

func (q *quotas) public() *account { return q.accounts[0] }

func (q *quotas) hasSponsors() bool { return len(q.accounts) > 1 }

func (q *quotas) open(s Sponsor) *account {
	if q.bySponsor[s] == nil {
		q.bySponsor[s] = &account{Account: Account{Sponsor: s}}
		q.accounts = append(q.accounts, q.bySponsor[s])
	}
	return q.bySponsor[s]
}

// of returns the account that pays for a source's claims.
func (q *quotas) of(source Source) *account {
	if s, ok := source.(Sponsor); ok {
		if a := q.bySponsor[s]; a != nil && a.Listed {
			return a
		}
	}
	return q.public()
}

func (q *quotas) list(list []Quota) {
	if q.next != nil {
		q.next = &list
		return
	}
	for _, a := range q.accounts[1:] {
		a.Listed, a.Quota = false, 0
	}
	q.capped, q.followed = false, bucket{}
	for _, quota := range list {
		a := q.open(quota.Sponsor)
		a.Listed, a.Quota, q.capped = true, quota.PerDay, q.capped || a == q.public()
	}
}

func (q *quotas) restore(b Books) {
	if q.filled = b.Filled; len(b.Quotas) > 0 {
		q.list(b.Quotas)
		q.next = &b.Quotas
	}
	for _, was := range b.Accounts {
		a := q.open(was.Sponsor)
		a.Owed, a.assured = was.Owed, math.MaxInt
	}
}

// longestReplay is how far, in seconds, a restart may take the fold's time back. The accounts wait for it to return, since they have
// been filled for that time already. A longer step back is a correction of the agreed time.
const longestReplay = 600

// follow fits the accounts to the seat's allowance. It calls charge after filling them, so that no fill cancels a later payment.
func (q *quotas) follow(seat bucket, charge func()) {
	if seat == q.followed || seat.perDay == 0 {
		if charge(); q.followed != (bucket{}) || seat.perDay == 0 { // Otherwise it has closed a tab that was adrift.
			return
		}
	}
	q.followed = seat
	q.apportion(seat)
	if seat.filled < q.filled && q.filled-seat.filled <= longestReplay {
		charge()
		return
	}
	isFilled := seat.filled != q.filled
	q.fill(seat.filled)
	charge()
	// The levels are too high if quotas have been raised, or if the seat has paid for claims whose account it has forgotten in a crash.
	take := func(a *account, claims int) { a.Owed += uint64(claims) * secondsInADay }
	q.trim(seat.level, q.accounts[:1], (*account).backed, take)
	q.trim(seat.level, q.accounts, func(a *account) int { return max(a.backed()-a.assured, 0) }, take)
	q.trim(seat.level, q.accounts, (*account).backed, take)
	for _, a := range q.accounts {
		if isFilled || a.backed() < a.assured { // Until the next filling, a restarted fold may have payments to apply again.
			a.assured = a.backed()
		}
	}
	if seat.narrowBurst != 0 { // Only the sizes shrink, so each account has its own back when the registry opens.
		for _, a := range q.accounts {
			a.Burst = int(int64(a.Burst) * int64(seat.narrowBurst) / int64(seat.burst))
		}
		q.trim(seat.narrowLevel, q.accounts, (*account).backed, func(a *account, claims int) { a.Burst -= claims })
	}
	if next := q.next; next != nil {
		q.next = nil
		q.list(*next)
		q.follow(seat, func() {})
	}
}

// apportion sizes the accounts. Quotas that add up to more than the allowance all shrink in proportion.
func (q *quotas) apportion(seat bucket) {
	var sold int64
	for _, a := range q.accounts[1:] {
		sold += int64(a.Quota)
	}
	if !q.capped {
		q.public().Quota = int(max(int64(seat.perDay)-sold, 0))
	}
	whole := max(sold+int64(q.public().Quota), int64(seat.perDay))
	for _, a := range q.accounts {
		a.PerDay, a.Burst = int(int64(a.Quota)*int64(seat.perDay)/whole), int(int64(a.Quota)*int64(seat.burst)/whole)
		a.Owed = min(a.Owed, uint64(a.Burst)*secondsInADay)
	}
}

func (q *quotas) fill(now uint64) {
	if now == 0 { // The agreed time is not known yet.
		return
	}
	if q.filled != 0 && now > q.filled {
		for _, a := range q.accounts {
			a.Owed -= min(a.Owed, min(now-q.filled, math.MaxInt32)*uint64(a.PerDay))
		}
	}
	q.filled = now
}

// trim takes what all levels have beyond most from some of the accounts, in proportion to what each can spare, and as far as that goes.
func (q *quotas) trim(most int, from []*account, spare func(*account) int, take func(a *account, claims int)) {
	excess, spared := -int64(most), int64(0)
	for _, a := range q.accounts {
		excess += int64(a.backed())
	}
	for _, a := range from {
		spared += int64(spare(a))
	}
	excess = min(excess, spared)
	for i := 0; excess > 0; i++ {
		own := int64(spare(from[i]))
		cut := excess * own / spared
		take(from[i], int(cut))
		excess, spared = excess-cut, spared-own
	}
}

// SetQuotas replaces the list of quotas. If that has none for the public, the public gets what the others leave of the allowance.
func (d *Desk) SetQuotas(list []Quota) {
	d.quotas.list(list)
	d.settle()
}
