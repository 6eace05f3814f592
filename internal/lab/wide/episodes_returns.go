package wide

import (
	"net"
	"slices"
	"time"

	"github.com/miekg/dns"
)

// These episodes ask each server by itself. A client asks every server for a stale answer and keeps the newest, and so
// does a mirror's HTTP port. That would hide one server that answers from an old disk.

// askEach has new clients, who can reach only one server, read busy names there from the moment that it listens.
func (s *script) askEach(servers ...*node) {
	all(honest(servers), func(n *node) bool {
		s.until(stall, n.listens)
		for range 20 {
			s.pending.Go(func() {
				c := s.dialOnly(n)
				defer c.Close()
				name, _ := s.hotName()
				s.lookup(c, kindStale, name)
			})
			time.Sleep(100 * time.Millisecond)
		}
		return true
	})
}

func (n *node) listens() bool {
	conn, err := net.DialTimeout("tcp", n.addr(), time.Second)
	return err == nil && conn.Close() == nil
}

// operatorsOld brings operators back on a backup, on an old disk that shows no sign of it, and on an empty one.
func (s *script) operatorsOld() {
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.snapshot(victims...)
	s.sleep(2 * staleLag)
	for _, disks := range []struct {
		what  string
		give  func(...*node)
		first promise
	}{{"backups", s.restore, oldOperatorsCatchUpFirst}, {"old disks", s.rollBack, oldOperatorsCatchUpFirst}, {"empty disks", s.wipe, wipedOperatorsCatchUpFirst}} {
		disks.give(victims...)
		s.note("%s are started on %s, and asked at once", seatsOf(victims), disks.what)
		s.window(event{Kind: kindOldDisks, Promise: disks.first}, func() {
			s.start(victims...)
			s.askEach(victims...)
		})
		s.demandLive(forgetfulOperatorsReturn, "after: "+s.latest, victims...)
	}
}

// wipedAlone leaves an operator and a mirror with empty disks, and nobody to catch up with. Neither may call itself ready, or say
// that a name is absent. The operator must still show in a status.
func (s *script) wipedAlone() {
	victims := append(s.ofSeats(s.honestSeats(min(1, s.spare()))...), honest(s.mirrors)[0])
	s.wipe(victims...)
	must(s.sever(hostsOf(victims), hostsOf(s.all())))
	s.start(victims...)
	s.owed = forgetfulOperatorsReturn
	s.note("%s are started on empty disks, and reach no other server", seatsOf(victims))
	s.sleep(5 * time.Second) // A server with an old disk would have stopped waiting for its peers by now.
	s.window(event{Kind: kindOldDisks, Promise: wipedOperatorsCatchUpFirst}, func() { s.askEach(victims...) })
	for _, n := range victims {
		s.rec.check(statusShowsTheLive, !n.ready(), 0, "%s says that it is ready, while %s", n.name, s.latest)
	}
	for _, status := range s.status(s.observer) {
		if n := s.operators[status.Seat][status.Shard]; slices.Contains(victims, n) {
			s.rec.check(statusShowsTheLive, status.Err == nil && status.State != "live", 0, "Status shows %s as %q (%v), while %s", n.name, status.State, status.Err, s.latest)
		}
	}
}

// primaryOld starts the zone's primary on an old disk and on an empty one, while it reaches only an operator that has
// been wiped. The judge compares each transfer with those before it.
func (s *script) primaryOld() {
	forgetful := s.honestSeats(min(1, s.spare()))
	s.snapshot(s.primary)
	s.sleep(2 * staleLag)
	for _, harm := range []func(...*node){s.rollBack, s.wipe} {
		harm(s.primary)
		s.wipe(s.ofSeats(forgetful...)...)
		must(s.sever(append(forgetful, s.primary.host), append(allBut(forgetful...), hostsOf(s.mirrors)...)))
		s.start(s.all()...)
		s.owed = forgetfulOperatorsReturn
		s.note("the primary is started on an old or empty disk, and reaches only %v, whose disk is empty", forgetful)
		s.sleep(8 * time.Second)
		s.recover()
	}
}

// primaryServesAloneFor is how long docs/dns.md lets a primary serve a zone that nine operators have not confirmed, with its --interval.
const primaryServesAloneFor = 5*time.Minute + 2*time.Second

// primaryCutOff leaves the zone's primary with its secondary alone. If it went on answering, the secondary would never expire.
func (s *script) primaryCutOff() {
	code := func() int {
		asker := dns.Client{Net: "tcp", Timeout: lookupLimit, Dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(secondaryAddr)}}}
		reply, _, err := asker.Exchange(new(dns.Msg).SetQuestion("ark.", dns.TypeSOA), s.primary.addr())
		if err != nil {
			return -1
		}
		return reply.Rcode
	}
	demand := func(want int, when string) {
		got := code()
		_, err := fetchTransfer(s.primary.addr(), 0)
		s.rec.check(cutOffPrimariesStop, got == want && (err == nil) == (want == dns.RcodeSuccess), 0, "the primary answers with code %d, and a transfer with %v, %s", got, err, when)
	}
	must(s.sever([]int{s.primary.host}, hostsOf(s.all())))
	s.note("the primary reaches no other server")
	s.sleep(primaryServesAloneFor - prompt)
	demand(dns.RcodeSuccess, "shortly before its time is up")
	s.sleep(prompt + grace)
	demand(dns.RcodeServerFailure, "after its time is up")
	must(s.heal())
	s.until(stall, func() bool { return code() == dns.RcodeSuccess })
	demand(dns.RcodeSuccess, "a minute after the cut has healed")
}
