package mirror

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A reply is an operator's statement, unverified, or its reason for giving none.
type reply struct {
	seat      int
	statement *cert.Statement
	behind    []record.NameHash // the names that its exceptions are for, by its own word
	reason    wire.Reason
}

// dropOutdated forgets the statements of a replaced roster, to be asked for again, and returns how many are left.
func (q *question) dropOutdated() int {
	current := q.Verifier.Roster().Version()
	q.statements = slices.DeleteFunc(q.statements, func(s *cert.Statement) bool {
		if s.Roster < current {
			q.sentOn[s.Seat], q.sought = nil, [2]int{}
		}
		return s.Roster < current
	})
	return len(q.statements)
}

// hasStated reports whether the question holds a statement of a seat's.
func (q *question) hasStated(seat int) bool {
	isOfSeat := func(s *cert.Statement) bool { return s.Seat == seat }
	return slices.ContainsFunc(q.statements, isOfSeat) || slices.ContainsFunc(q.unverified, isOfSeat)
}

// verify checks the signatures of the statements that have come, once they would make a quorum. Together they take half as long.
func (q *question) verify() {
	if len(q.statements)+len(q.unverified) < q.Verifier.Size().Quorum() {
		return
	}
	together := q.Verifier.Statements(q.unverified...) == nil
	for _, s := range q.unverified {
		if together || q.verifyAlone(s) {
			q.statements = append(q.statements, s)
		}
	}
	q.unverified = q.unverified[:0]
}

// verifyAlone reports whether a statement's signature is good.
func (q *question) verifyAlone(s *cert.Statement) bool {
	err := q.Verifier.Statements(s)
	if errors.Is(err, cert.ErrUnknownRoster) {
		q.sentOn[s.Seat] = nil
	} else if err != nil {
		q.links[s.Seat].hasForged.Store(true)
	}
	return err == nil
}

// hear takes an operator's reply. It starts to fetch the certificates for a statement's exceptions before the signature
// has been checked, since the connection already shows which operator sent them.
func (q *question) hear(r reply) {
	s := r.statement
	q.took[r.seat] = max(1, time.Since(q.began))
	if s == nil {
		q.sentOn[r.seat] = nil
		if r.reason == wire.Overloaded {
			q.insistent |= q.overloaded & roster.Set(0).With(r.seat)
			q.overloaded = q.overloaded.With(r.seat)
		}
		return
	}
	if s.Seat != r.seat || !q.fits(s) || q.hasStated(s.Seat) {
		return
	}
	if isDoubtful := q.links[s.Seat].hasForged.Load() || s.Roster > q.Verifier.Roster().Version(); isDoubtful && !q.verifyAlone(s) {
		return
	}
	q.unverified = append(q.unverified, s)
	q.overloaded, q.insistent = q.overloaded.Without(s.Seat), q.insistent.Without(s.Seat)
	var lacking []lack
	isTwin := twinsOf(r.behind)
	for _, x := range s.Exceptions {
		if x.Ask == len(q.asks) {
			continue
		}
		e := &q.byAsk[x.Ask][x.Position]
		if e.demands == nil {
			e.demands = new([roster.MaxSeats]uint64)
		}
		e.demands[s.Seat] = x.Version
		isNewer := !e.isHorizon() && x.Version > e.version() && x.Version > q.Ledger.Newest(e.name).Slot.Version
		if isNewer && !isTwin(e.name) {
			lacking = append(lacking, lack{record.Slot{Name: e.name, Version: x.Version}, q.asks[x.Ask].source})
		}
	}
	if len(lacking) > 0 {
		q.links[s.Seat].watch(q.recent.request(s.Seat, lacking), false)
	}
}

// twinsOf returns a test for hashes that share a prefix with one of some names, and are not that name. A reader can
// make up any number of those for a name that is being written. Each draws an exception, and the mirror would wait for
// a certificate that can never come.
func twinsOf(names []record.NameHash) (isTwin func(record.NameHash) bool) {
	prefixes, whole := map[cert.Prefix]bool{}, map[record.NameHash]bool{}
	for _, name := range names {
		prefixes[cert.PrefixOf(name)], whole[name] = true, true
	}
	return func(hash record.NameHash) bool { return prefixes[cert.PrefixOf(hash)] && !whole[hash] }
}

// fits reports whether s is about this question and nothing else.
func (q *question) fits(s *cert.Statement) bool {
	isStray := func(x cert.Exception) bool {
		if x.Ask == len(q.asks) { // It is one of the statement's cert.Holders.
			return x.Position >= roster.MaxSeats
		}
		return x.Ask > len(q.asks) || x.Position >= len(q.byAsk[x.Ask])
	}
	return s.Shard == q.Shard && s.Asks == len(q.asks) && s.Question == q.tree.Root() && !slices.ContainsFunc(s.Exceptions, isStray)
}
