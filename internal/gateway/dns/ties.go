package dns

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// targetsAtOnce bounds the lookups that one query has under way. It is enough for any usual delegation.
const targetsAtOnce = 16

// targets holds a query's lookups of the other .ark names in which name servers lie.
type targets struct {
	wanted  []string                 // to be looked up next
	tenures map[string]record.Tenure // by cacheKey
}

// lapsedServers returns the name servers that bear on q's answer, and whose own names have since been released. If it
// returns false, holdTargets must first look some of those names up.
func (q *query) lapsedServers(records zone.Records) (lapsed []string, known bool) {
	hosts := records.ServersBearingOn(q.name, q.holding.name+".")
	if len(hosts) == 0 || q.holding.record == nil {
		return nil, true
	}
	q.memorable = false // The answer depends on other names' data, which its basis would not cover.
	var manager *record.Record
	if q.included != nil {
		manager = q.manager.record
	}
	t, referrer := &q.targets, q.referrer()
	ties := slices.DeleteFunc(zonetext.Ties(q.holding.record, manager), func(tie zonetext.Tie) bool {
		return !slices.Contains(hosts, tie.Host)
	})
	lapsed, _ = zone.Lapsed(ties, func(target string) (record.Tenure, error) { // It has no error of its own.
		tenure, known := t.tenures[cacheKey(target, referrer)]
		if !known && len(t.wanted) < targetsAtOnce {
			t.wanted = append(t.wanted, target)
		}
		return tenure, nil
	})
	return lapsed, len(t.wanted) == 0
}

// holdTargets looks up the names that lapsedServers has asked for, all at once. If it returns false, q is waiting and
// the caller must no longer touch it.
func (s *server) holdTargets(q *query) bool {
	t := &q.targets
	if len(t.wanted) == 0 {
		return true
	} else if t.tenures == nil {
		t.tenures = map[string]record.Tenure{}
	}
	referrer := q.referrer()
	unknown := slices.DeleteFunc(t.wanted, func(name string) bool {
		var h holding
		known := s.holdKnown(q, name, referrer, &h)
		if known {
			t.tenures[cacheKey(name, referrer)] = h.record.HeldUnder()
		}
		return known
	})
	switch t.wanted = nil; {
	case len(unknown) == 0:
		return true
	case q.holding.isCached:
		s.lookUp(q, q.holding.name, record.Digest{}, &q.holding)
		return false
	case q.included != nil && q.manager.isCached:
		s.lookUp(q, q.manager.name, q.manager.referrer, &q.manager)
		return false
	}
	s.charge(q, len(unknown))
	var mu sync.Mutex
	left, deadline := len(unknown), q.arrived.Add(s.Timeout)
	for _, name := range unknown {
		entry := s.newEntry()
		s.Client.LookupAsync(name, deadline, func(result *client.Result, err error) {
			h, err := s.learn(name, referrer, entry, result, err)
			mu.Lock()
			t.tenures[cacheKey(name, referrer)], q.err = h.record.HeldUnder(), cmp.Or(q.err, err)
			left--
			isLast := left == 0
			if mu.Unlock(); isLast {
				s.work <- q
			}
		})
	}
	return false
}

// referrer returns a digest of the one or two records whose name servers q has to judge.
func (q *query) referrer() record.Digest {
	own := q.holding.record.Digest()
	if q.included == nil {
		return own
	}
	managers := q.manager.record.Digest()
	return sha256.Sum256(append(own[:], managers[:]...))
}
