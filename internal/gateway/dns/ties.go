package dns

import (
	"errors"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// targets is what a query has learnt of the other names that have the servers of a delegation.
type targets struct {
	wanted  string  // the one to look up next, or ""
	holding holding // of the last that was looked up
	tenures map[string]record.Tenure
}

var errNotLookedUp = errors.New("it has yet to be looked up")

// withoutLapsed returns the records less the lapsed servers of the delegation that q.name lies in. If it returns false, holdTarget
// has a name to look up first.
func (q *query) withoutLapsed(records zone.Records) (_ zone.Records, known bool) {
	var hosts []string
	for _, ns := range records.Set(records.Cut(q.name), dns.TypeNS) {
		if host := ns.(*dns.NS).Ns; zone.Within(host, zone.Apex) && !zone.Within(host, q.holding.name+".") {
			hosts = append(hosts, host)
		}
	}
	if len(hosts) == 0 || q.holding.record == nil {
		return records, true
	}
	q.memorable = false // The answer rests on more than the data that it would be remembered by.
	var manager *record.Record
	if q.included != nil {
		manager = q.manager.record
	}
	ties := slices.DeleteFunc(zonetext.Ties(q.holding.record, manager), func(t zonetext.Tie) bool {
		return !slices.Contains(hosts, t.Host)
	})
	lapsed, err := zone.Lapsed(ties, func(target string) (record.Tenure, error) {
		tenure, known := q.targets.tenures[target]
		if !known {
			q.targets.wanted = target
			return tenure, errNotLookedUp
		}
		return tenure, nil
	})
	return records.WithoutServers(lapsed), err == nil
}

// holdTarget looks up the name that withoutLapsed has asked for, if any. If it returns false, q is no longer the caller's.
func (s *server) holdTarget(q *query) bool {
	t := &q.targets
	if t.wanted == "" {
		return true
	}
	if !s.hold(q, t.wanted, &t.holding) {
		return false
	}
	if t.tenures == nil {
		t.tenures = map[string]record.Tenure{}
	}
	t.tenures[t.wanted], t.wanted = t.holding.record.HeldUnder(), ""
	return true
}
