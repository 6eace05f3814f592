package dns

import (
	"errors"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// targets holds a query's lookups of the other .ark names in which a delegation's name servers lie.
type targets struct {
	wanted  string  // the one to look up next, or ""
	holding holding // of the last that was looked up
	tenures map[string]record.Tenure
}

var errNotLookedUp = errors.New("it has yet to be looked up")

// withoutLapsed returns the records without those name servers of q.name's delegation whose own names have since been
// released or changed hands. If it returns false, holdTarget must first look one of those names up.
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
	q.memorable = false // The answer depends on other names' data, which its basis would not cover.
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

// holdTarget looks up the name that withoutLapsed has asked for, if any. If it returns false, q is waiting and the
// caller must no longer touch it.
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
