package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

// Lead is how far ahead of the clock the claims are signed, and so how long before the first phase Run must be called.
const Lead = time.Second

// newSecret draws what an uncontested name is made from. The liars know the workload and its seed, so it must come from neither.
func newSecret() uint64 { return rand.Uint64() }

func freshName(secret uint64) string {
	return "new-" + strconv.FormatUint(secret, 36) + record.Suffix
}

func claimants(p *workload.Phase) int { return max(p.ClaimantsPerName, 1) }

func races(p *workload.Phase) int {
	return (during(p, p.ContestedClaims) + claimants(p) - 1) / claimants(p)
}

// claimant returns the name and the holder of the i-th contested claim of a phase. The first claimant of each name is
// workload.Friend. Holders are far apart, since a transfer hands a name to the next.
func (l *Load) claimant(phase, i int) (name string, holder uint64) {
	n := claimants(&l.Workload.Phases[phase])
	return workload.Name(fmt.Sprintf("%s%s-%d-", workload.RacePrefix, l.Tag, phase), i/n), uint64(i%n) << 32
}

// raceOf returns the phase and the number of the race for a name, if this run has one.
func (l *Load) raceOf(name string) (phase, race int, ok bool) {
	rest, ok := strings.CutPrefix(strings.TrimSuffix(name, record.Suffix), workload.RacePrefix+l.Tag+"-")
	if !ok {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(rest, "%d-%d", &phase, &race)
	return phase, race, err == nil && phase < len(l.Workload.Phases)
}

func (l *Load) claimContent(name string, holder uint64, key record.PublicKey) record.Content {
	return record.Content{Name: name, Version: 1, Owner: record.Sole(key), Data: l.Workload.AppendData(nil, name, holder)}
}

// newClaim returns the write of a claim that is due at s.due, by a client in the city whose turn it is.
func (s *sender) newClaim(class report.Class, turn int, name string, holder uint64, signed signedClaim) *write {
	l, m := s.Load, s.manner()
	content := l.claimContent(name, holder, signed.key)
	claim, _ := content.With([]record.Share{{Signature: signed.signature}}) // it was well formed when it was signed
	w := &write{Load: l, caller: s.writer(turn, m), manner: m, record: claim, friend: class == report.ClaimLost && holder == workload.Friend}
	if m == doubleSigning {
		w.twin = l.twinOf(content, l.Workload.Key(name, holder))
	}
	w.ticket = w.caller.ticket(class, s.phase, s.due)
	w.settled = func(won *record.Record) {
		if won != nil && won.Owner.Equal(content.Owner) {
			l.names.add(owner{name: name, version: 1, digest: won.Digest(), holder: holder})
		} else if class == report.ClaimUncontested && m != garbling { // Garbage gives its name away, and is no claim.
			l.unsaved.Store(name, signed.key)
		}
	}
	return w
}

func (s *sender) claim(i int) {
	signed := s.freshClaim(s.phase, i)
	s.launch(s.newClaim(report.ClaimUncontested, s.anyCity(), freshName(signed.secret), 0, signed))
}

// race starts this part's claimants of one name together, each in the next city.
func (s *sender) race(race int) {
	first, turn := race*claimants(s.rates), s.anyCity()
	var writes []*write
	for i := first; i < min(first+claimants(s.rates), during(s.rates, s.rates.ContestedClaims)); i++ {
		if s.Part.owns(i) {
			name, holder := s.claimant(s.phase, i)
			writes = append(writes, s.newClaim(report.ClaimLost, turn+len(writes), name, holder, s.contestedClaim(s.phase, i)))
		}
	}
	// The liars' friend would otherwise always be the first to be sent.
	s.random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	if len(writes) > 0 {
		s.launch(writes...)
	}
}

// launch queues claims that are due together, to be sealed and sent on time.
func (s *sender) launch(writes ...*write) {
	s.sleepUntil(s.ctx, s.due-Lead)
	s.launched <- writes
}

// beginOnTime begins each group of claims when it is due.
func (l *Load) beginOnTime(ctx context.Context, launched <-chan []*write) {
	for writes := range launched {
		l.waitFor(ctx, writes[0].ticket.Due)
		for _, w := range writes {
			w.begin()
		}
	}
}
