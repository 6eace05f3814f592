package dns

import (
	"encoding/hex"
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
)

// Anyone can send a query over UDP in a victim's name, and have the larger reply sent to the victim. So a source that has
// not shown its address to be real gets only so many replies a second. Beyond that, half of its queries get nothing, and
// half get a reply about as small as the query, which tells a real client to try again with a cookie or over TCP.

// limiterBuckets is how many budgets there are. Networks share them by a keyed hash, so forged addresses take no memory.
const limiterBuckets = 1 << 16

// A limiter holds a budget of replies for each IPv4 /24 and IPv6 /56, with a burst of one second.
type limiter struct {
	interval time.Duration // between replies
	seed     maphash.Seed
	began    time.Time
	buckets  []bucket
}

type bucket struct {
	paidUntil atomic.Int64 // a time.Duration since began
	refusals  atomic.Uint64
}

// A verdict is what a limiter allows a query.
type verdict int

const (
	answered verdict = iota
	slipped          // it gets a small reply that says to try again
	dropped          // it gets no reply
)

func newLimiter(perSecond int) *limiter {
	return &limiter{time.Second / time.Duration(perSecond), maphash.MakeSeed(), time.Now(), make([]bucket, limiterBuckets)}
}

func (l *limiter) judge(addr netip.Addr, now time.Time) verdict {
	bits := 56
	if addr.Is4() {
		bits = 24
	}
	network, _ := addr.Prefix(bits)
	b, elapsed := &l.buckets[maphash.Comparable(l.seed, network)%limiterBuckets], now.Sub(l.began)
	for {
		paid := b.paidUntil.Load()
		next := max(time.Duration(paid), elapsed) + l.interval
		if next > elapsed+time.Second {
			break
		}
		swapped := b.paidUntil.CompareAndSwap(paid, int64(next))
		if swapped {
			return answered
		}
	}
	refusals := b.refusals.Add(1)
	if refusals%2 == 1 {
		return slipped
	}
	return dropped
}

// limit gives q's reply a cookie if it asked for one, and replaces the reply if its source is over the limit. It is called
// before any lookup, so that a flood costs the registry nothing.
func (s *server) limit(q *query) {
	unproven, now := q.from.transport == overUDP && !s.isClient(q.from.addr), time.Now()
	if q.cookie != nil {
		unproven = unproven && !s.cookies.valid(q.cookie, q.from.addr, now)
		q.cookie = s.cookies.issue(q.cookie, q.from.addr, now)
	}
	if unproven {
		q.verdict = s.limiter.judge(q.from.addr, now)
	}
	if q.verdict == answered {
		return
	}
	if q.opt != nil {
		q.opt.Option = nil
	}
	q.reply.Rcode, q.reply.Truncated = dns.RcodeSuccess, true
	if q.cookie != nil {
		q.reply.Rcode, q.reply.Truncated = dns.RcodeBadCookie, false
	}
}

func cookieOption(cookie []byte) dns.EDNS0 {
	return &dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: hex.EncodeToString(cookie)}
}
