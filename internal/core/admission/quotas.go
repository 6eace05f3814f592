package admission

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

// An Account is the state of one quota. It is a token bucket, and a token pays for one claim of the least price.
type Account struct {
	Sponsor Sponsor
	Listed  bool // false once the quota is dropped; the account stays, since the seat may yet pay for its last claims
	Quota   int  // claims a day, as the operator has listed it
	// These are the bucket's rate, its size, and how much of that size may be used now. Each is the same fraction of
	// the seat's own. PerDay is below Quota if the seat has sold more than it has, and Burst is below Size while draws
	// limit the seat's burst.
	PerDay, Size, Burst int

	Owed uint64 // how far it is from full, in claims times the seconds of a day
	// Recent is the part of Owed that has come since the last filling. In a draw that is what waits for the window's end.
	Recent uint64
	Held   int // the price of envelopes that are bundled, and that the log has yet to charge for

	Units   uint64 // what it has been charged since the operator started
	Refused uint64 // how many envelopes it could not cover since then
}

const secondsInADay = 86_400

func (a *Account) owes() int { return int((a.Owed + secondsInADay - 1) / secondsInADay) }

// Left returns how many more claims the account could take now.
func (a *Account) Left() int { return max(a.Burst-a.owes()-a.Held, 0) }

func (a *Account) charge(price int) {
	a.Owed += uint64(price) * secondsInADay
	a.Recent += uint64(price) * secondsInADay
	a.Units += uint64(price)
}

// Books are the state of a seat's quotas, as it is saved between runs. They only ration claims, so losing them changes
// no bill.
type Books struct {
	Filled   uint64    // the agreed time, in seconds, at which the accounts were last refilled
	Rescue   uint64    // the version of the last rescue that they have allowed for
	Accounts []Account // the public's first
}

// quotas divides the seat's allowance among its sponsors and the public. Each account refills at its own rate and pays
// for its own claims, so the seat can cover them all, unless a crash has lost some charges. Those are then charged to
// no account. See journal/sponsors.md.
type quotas struct {
	accounts       []*Account // the public's first
	bySponsor      map[Sponsor]*Account
	capped         bool      // the public has a listed quota, and does not just get what the sponsors leave
	fitted         allowance // the allowance for which the accounts were last sized, or zero if the list has changed since
	filled, rescue uint64    // as in Books
}

// An allowance is the rate and size of the seat's own bucket of claims. During draws only a part of the burst is
// usable.
type allowance struct{ perDay, burst, usable int }

func newQuotas() quotas {
	q := quotas{bySponsor: map[Sponsor]*Account{}}
	q.open(Sponsor{}).Listed = true
	return q
}

func (q *quotas) public() *Account { return q.accounts[0] }

func (q *quotas) open(s Sponsor) *Account {
	if q.bySponsor[s] == nil {
		q.bySponsor[s] = &Account{Sponsor: s}
		q.accounts = append(q.accounts, q.bySponsor[s])
	}
	return q.bySponsor[s]
}

// of returns the account that pays for a source's claims.
func (q *quotas) of(source Source) *Account {
	if s, ok := source.(Sponsor); ok {
		if a := q.bySponsor[s]; a != nil && a.Listed {
			return a
		}
	}
	return q.public()
}

func (q *quotas) list(list []Quota) {
	for _, a := range q.accounts[1:] {
		a.Listed, a.Quota = false, 0
	}
	q.capped, q.fitted = false, allowance{}
	for _, quota := range list {
		a := q.open(quota.Sponsor)
		a.Listed, a.Quota, q.capped = true, quota.PerDay, q.capped || a == q.public()
	}
}

// fit sizes the accounts to the seat's allowance. Quotas that add up to more than that all shrink in proportion. A
// bucket that grows is filled only from what the seat has saved beyond the contents of all buckets, or its sponsor
// could spend another's savings.
func (q *quotas) fit(seat allowance, savings int) {
	if seat == q.fitted {
		return
	}
	q.fitted = seat
	unspent := seat.burst // The savings are too high while a restart has yet to execute the last payments again.
	for _, a := range q.accounts {
		unspent -= min(a.owes(), a.Size)
	}
	var sold, grown int64
	for _, a := range q.accounts[1:] {
		sold += int64(a.Quota)
	}
	if !q.capped {
		q.public().Quota = int(max(int64(seat.perDay)-sold, 0))
	}
	whole := max(sold+int64(q.public().Quota), int64(seat.perDay))
	growth, short := make([]int64, len(q.accounts)), -int64(min(savings, unspent))
	for i, a := range q.accounts {
		part := func(of int) int { return int(int64(a.Quota) * int64(of) / whole) }
		growth[i] = int64(max(part(seat.burst)-a.Size, 0))
		a.PerDay, a.Size, a.Burst = part(seat.perDay), part(seat.burst), part(seat.usable)
		a.Owed = min(a.Owed, uint64(a.Size)*secondsInADay)
		grown, short = grown+growth[i], short+int64(max(a.Size-a.owes(), a.Held))
	}
	short = min(short, grown)
	for i := 0; short > 0; i++ {
		cut := short * growth[i] / grown
		q.accounts[i].Owed += uint64(cut) * secondsInADay
		short, grown = short-cut, grown-growth[i]
	}
}

// longestReplay is how far, in seconds, a restart may take the executor's time back. The quotas' accounts wait for the
// time to catch up, since they have already been filled for it. A longer step back is taken as a correction of the
// agreed time.
const longestReplay = 600

// fill refills the accounts up to now, which is when the executor last refilled the seat's allowance. That is 0 until
// the agreed time is known.
func (q *quotas) fill(now uint64) {
	if now == 0 || now <= q.filled && q.filled-now <= longestReplay {
		return
	}
	for _, a := range q.accounts {
		if a.Recent = 0; q.filled != 0 && now > q.filled {
			a.Owed -= min(a.Owed, min(now-q.filled, math.MaxInt32)*uint64(a.PerDay))
		}
	}
	q.filled = now
}

// noteRescue refunds what the accounts paid for a draw that a new rescue has dropped. The rescue refunds the seat's
// allowance likewise.
func (q *quotas) noteRescue(version uint64) {
	for i := 0; version > q.rescue && i < len(q.accounts); i++ {
		a := q.accounts[i]
		a.Owed, a.Recent = a.Owed-min(a.Owed, a.Recent), 0
	}
	q.rescue = version
}

// SetQuotas replaces the list of quotas. If that has none for the public, the public gets what the others leave of the allowance.
func (ac *Controller) SetQuotas(list []Quota) {
	ac.quotas.list(list)
	ac.settle()
}

// Books returns a copy of the accounts, to be saved or shown.
func (ac *Controller) Books() Books {
	b := Books{Filled: ac.quotas.filled, Rescue: ac.quotas.rescue, Accounts: make([]Account, len(ac.quotas.accounts))}
	for i, a := range ac.quotas.accounts {
		b.Accounts[i] = *a
	}
	return b
}

// RestoreBooks loads the accounts that an earlier run has saved. It must come before the first session.
func (ac *Controller) RestoreBooks(b Books) {
	ac.quotas.filled, ac.quotas.rescue = b.Filled, b.Rescue
	for _, was := range b.Accounts {
		a := ac.quotas.open(was.Sponsor)
		a.PerDay, a.Size, a.Owed, a.Recent = was.PerDay, was.Size, was.Owed, was.Recent
	}
}
