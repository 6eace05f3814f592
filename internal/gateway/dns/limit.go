package dns

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
)

// This file limits the rate of replies, in three ways.
//
// Anyone can send a query over UDP in a victim's name, and have the larger reply sent to the victim. So a source that
// has not shown its address to be real, called unproven, gets only so many replies a second. Beyond that, half of its
// queries get nothing. The other half get a reply about as small as the query, which tells a real client to try again
// with a cookie or over TCP.
//
// A source that has shown its address cannot harm a victim, but it could still take all the workers, and all the
// lookups that the mirrors allow the gateway. So it has a budget too, which is far larger, and pays more for a query
// that costs more.
//
// Whoever forges addresses can pose as any number of networks. So all unproven sources also share one such larger
// budget. When it is spent they are told to try again, and a real client then gets its own.

const (
	// provenFactor is how many times Config.RateLimit a source may have once it has shown its address to be real.
	provenFactor = 250
	// replyBytes is how many bytes of an answer are charged as one more query, and parsedBytes how many bytes of data
	// that had to be parsed. The worst 4 KiB take 6 ms to parse. Each lookup after the first is charged as a query too.
	replyBytes, parsedBytes = 1024, 32
	// historyCost is how many queries a wait for an included name's history counts as. One page of that can hold a megabyte.
	historyCost = 250
	// unprovenParsing is how many bytes of owners' data may be parsed for a query over UDP whose source address may be
	// forged. All such queries share one budget, which a few costly ones would spend. A query that needs more is told
	// to try again with a cookie or over TCP.
	unprovenParsing = 1024
	// unprovenAnswer is how many bytes of an owner's records, before compression, may be in the answer to a query whose
	// source address may be forged.
	unprovenAnswer = 4096
)

// limiterBuckets is how many budgets there are. Networks share them by a keyed hash, so forged addresses take no memory.
const limiterBuckets = 1 << 16

// A limiter holds a budget of replies for each IPv4 /24 and IPv6 /56, with a burst of one second.
type limiter struct {
	interval time.Duration // between replies
	seed     maphash.Seed
	began    time.Time
	buckets  []bucket
	unknown  bucket // for the zero address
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
	return &limiter{interval: time.Second / time.Duration(perSecond), seed: maphash.MakeSeed(), began: time.Now(), buckets: make([]bucket, limiterBuckets)}
}

func (l *limiter) bucketOf(addr netip.Addr) *bucket {
	if !addr.IsValid() {
		return &l.unknown
	}
	bits := 56
	if addr.Is4() {
		bits = 24
	}
	network, _ := addr.Prefix(bits)
	return &l.buckets[maphash.Comparable(l.seed, network)%limiterBuckets]
}

// charge pays for so many more replies, with a debt if need be.
func (l *limiter) charge(addr netip.Addr, replies int) {
	l.bucketOf(addr).paidUntil.Add(int64(replies) * int64(l.interval))
}

// overdrawn reports whether a network's debt has grown as large as its burst.
func (l *limiter) overdrawn(addr netip.Addr, now time.Time) bool {
	return time.Duration(l.bucketOf(addr).paidUntil.Load()) > now.Sub(l.began)+2*time.Second
}

func (l *limiter) judge(addr netip.Addr, now time.Time) verdict {
	b, elapsed := l.bucketOf(addr), now.Sub(l.began)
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

// A standing is what is known of a query's source.
type standing int

const (
	ownClient   standing = iota // it has no limits
	realAddress                 // it has shown that its address is its own
	unproven
)

// limit reports whether q's source is within its budget, and replaces the reply with a refusal if not. It also adds a
// cookie if q asked for one. It is called before any lookup, so that a flood costs the registry nothing.
func (s *server) limit(q *query) (within bool) {
	now := q.arrived
	switch {
	case q.from.transport == overNothing || s.isClient(q.from):
		q.standing = ownClient
	case q.from.transport != overUDP || s.cookies.valid(q.cookie, q.from.addr, now):
		q.standing = realAddress
	default:
		q.standing, q.verdict = unproven, s.limiter.judge(q.from.addr, now)
		if q.verdict == answered && s.provenLimiter.judge(q.payer(), now) != answered {
			q.verdict = slipped
		}
	}
	if q.cookie != nil {
		asksForCookie := len(q.reply.Question) == 0 && q.reply.Rcode == dns.RcodeSuccess
		if asksForCookie && len(q.cookie) > clientCookieSize && !s.cookies.valid(q.cookie, q.from.addr, now) {
			q.reply.Rcode = dns.RcodeBadCookie
		}
		q.cookie = s.cookies.issue(q.cookie, q.from.addr, now)
	}
	switch {
	case q.verdict != answered:
		q.askForProof()
		return false
	case q.standing == realAddress && s.provenLimiter.judge(q.payer(), now) != answered:
		q.turnAway()
		return false
	}
	return true
}

// turnAway replaces the reply with one for a source that cannot pay.
func (q *query) turnAway() {
	if q.standing == unproven {
		q.verdict = slipped
		q.askForProof()
	} else {
		q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "too many queries from your network")
	}
}

// affordAnswer turns q away if its source has run up a debt while the lookup was out. The check at arrival is not
// enough: an answer is charged only once it is made, so thousands of queries can be let in before the first is. If it
// returns false, the reply is complete.
func (s *server) affordAnswer(q *query) bool {
	if q.standing != ownClient && s.provenLimiter.overdrawn(q.payer(), time.Now()) {
		q.turnAway()
		return false
	}
	return true
}

// payer returns the address whose larger budget pays for q. All unproven sources share the zero address.
func (q *query) payer() netip.Addr {
	if q.standing == unproven {
		return netip.Addr{}
	}
	return q.from.addr
}

// charge has q's source pay for work that is worth so many more queries.
func (s *server) charge(q *query, queries int) {
	if q.standing != ownClient && queries > 0 {
		s.provenLimiter.charge(q.payer(), queries)
	}
}

// affordParsing pays for parsing the data that q holds. If it returns false, the reply is complete.
func (s *server) affordParsing(q *query) bool {
	size := len(q.holding.data) + len(q.included)
	if q.parsed += size; q.standing == unproven && q.parsed > unprovenParsing {
		q.turnAway()
		return false
	}
	s.charge(q, size/parsedBytes)
	return true
}

// affordHistory pays for reading the history of an included name. If it returns false, the reply is complete.
func (s *server) affordHistory(q *query) bool {
	if q.standing == unproven {
		q.turnAway()
		return false
	}
	afforded := s.affordAnswer(q)
	if afforded {
		s.charge(q, historyCost)
	}
	return afforded
}

// affordRecords is called before an owner's records are copied, signed and encoded. It turns an unproven source away if
// they are large, because a few such queries would spend the budget that all those sources share. If it returns false,
// the reply is complete.
func (q *query) affordRecords(records []dns.RR) bool {
	if q.standing != unproven {
		return true
	}
	for _, rr := range records {
		// A wildcard's records are given the name that was asked for.
		if q.gathered += dns.Len(rr) + max(0, len(q.name)-len(rr.Header().Name)); q.gathered > unprovenAnswer {
			q.turnAway()
			return false
		}
	}
	return true
}

// askForProof replaces the reply with one that tells a real client to try again, with a cookie or over TCP.
func (q *query) askForProof() {
	q.clear()
	q.reason = nil
	q.reply.Rcode, q.reply.Truncated = dns.RcodeSuccess, true
	if q.cookie != nil {
		q.reply.Rcode, q.reply.Truncated = dns.RcodeBadCookie, false
	}
}
