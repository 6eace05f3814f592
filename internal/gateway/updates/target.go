package updates

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// A target is a name that the server serves, as fresh lookups have shown it.
type target struct {
	own      *record.Record
	included *record.Record // nil unless an $INCLUDE line is in force
	lapsed   []string       // the name servers that are left out
	managed  bool           // the server edits included, and not own
	found    *client.Result // the lookup of the edited record
	data     []byte         // of the edited record, with the updates that have been judged since the lookups
}

// edited returns the record whose text the server changes.
func (t target) edited() *record.Record {
	if t.managed {
		return t.included
	}
	return t.own
}

// servedWith returns what the name would serve if the edited record had some data.
func (t target) servedWith(data []byte) *zone.Served {
	own, included := data, []byte(nil)
	if t.managed {
		own, included = t.own.Data, data
	} else if t.included != nil {
		included = t.included.Data
	}
	return zone.Serve(t.own.Name, own, included, t.lapsed...)
}

// records returns what the name serves, but for the guards, which a tool would try to delete since it has not written them.
func (t target) records() zone.Records { return t.servedWith(t.data).Written() }

// written returns the records of the edited text alone, under the served name.
func (t target) written() zone.Records {
	records, _ := zone.Parse(t.own.Name, t.data)
	return records
}

// checkServed returns an error unless, with new data in the edited record, the name would serve the records in want
// instead of those in had, and visitors would notice nothing else. A tool must not hear that an update is saved if a
// lapse, or the text that it did not edit, keeps that from taking effect.
func (t target) checkServed(data []byte, had, want zone.Records) error {
	after := t.servedWith(data)
	if err := zone.Compare(t.servedWith(t.data), after, t.managed).Err(); err != nil {
		return err
	}
	got := after.Written()
	ttl := func(rr dns.RR) uint32 { return min(rr.Header().Ttl, zone.MaxIncludedTTL) }
	for _, rr := range want {
		if !slices.ContainsFunc(got, func(served dns.RR) bool { return zone.SameRecord(rr, served) && ttl(rr) == ttl(served) }) {
			return fmt.Errorf("%v would not be served as it is: %s", rr, after.WhyUnserved(rr))
		}
	}
	for _, rr := range got {
		// A DS record in the owner's text is served only once there is a delegation, so it may appear now.
		if !want.Has(rr) && (rr.Header().Rrtype != dns.TypeDS || had.Has(rr)) {
			return fmt.Errorf("%v would be served all the same, since this server edits only %s", rr, t.edited().Name)
		}
	}
	return nil
}

// An OwnersKeyError means that the server's keys could give a name away, and Config.AsOwner is not set.
type OwnersKeyError struct{ Name string }

func (e *OwnersKeyError) Error() string {
	return fmt.Sprintf("the key owns %s, so whoever broke into this server could take the name", e.Name)
}

// find looks a name up, and what it includes. It fails unless the server's keys can sign for one of the two.
func (s *Server) find(ctx context.Context, name string) (target, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookUpIncluded := s.lookAhead(ctx, s.queues[name])
	found, err := s.cfg.Registry.Lookup(ctx, name)
	if err != nil {
		return target{}, fmt.Errorf("%s cannot be read: %w", name, err)
	}
	own := found.Record
	if own.Free() {
		return target{}, authority.Refuse(dns.RcodeNotAuth, "%s has no owner", name)
	}
	t, keys := target{own: own, found: found}, record.PublicKeys(s.cfg.Keys)
	if own.Owner.CanSign(keys) && !s.cfg.AsOwner {
		return t, errors.Join(&OwnersKeyError{name}, authority.Refuse(dns.RcodeNotAuth, "run the server with a manager's key, or name the owner's with --key"))
	}
	if include, _ := zone.IncludeIn(own); include != (zone.Include{}) {
		found, err := lookUpIncluded(include.Name)
		if err != nil {
			return t, fmt.Errorf("%s, which %s includes, cannot be read: %w", include.Name, name, err)
		}
		inForce, err := s.reader.InForce(ctx, include, found.Record)
		if err != nil {
			return t, err
		} else if inForce {
			t.included, t.managed = found.Record, found.Record.Owner.CanSign(keys)
		}
		if t.managed {
			t.found = found
		}
	}
	if !t.edited().Owner.CanSign(keys) {
		return t, authority.Refuse(dns.RcodeNotAuth, "this server's keys cannot sign for %s, or for a name that it includes", name)
	}
	t.data = t.edited().Data
	t.lapsed, err = s.reader.Lapsed(ctx, own, t.included)
	return t, err
}

// lookAhead begins to look up the name that was last found to be included, which saves a round trip. It returns a function that
// gives a fresh lookup of the name which is included now.
func (s *Server) lookAhead(ctx context.Context, q *queue) func(included string) (*client.Result, error) {
	guess := q.included.Load()
	ahead := sync.OnceValues(func() (*client.Result, error) { return s.cfg.Registry.Lookup(ctx, *guess) })
	if guess != nil {
		go ahead()
	}
	return func(included string) (*client.Result, error) {
		if guess != nil && *guess == included {
			return ahead()
		}
		q.included.Store(&included)
		return s.cfg.Registry.Lookup(ctx, included)
	}
}

// dedicationLine matches the comment in an included name's text that says which name the server edits it for. An edit
// reaches every name that includes that text, so a secret with a grant for one name could change the others. The
// comment lets any server with the same key notice that.
var dedicationLine = regexp.MustCompile(`(?m)^; dynamic updates for (\S+)\r?(?:\n|\z)`)

func dedicated(data []byte, name string) []byte {
	return append(fmt.Appendf(nil, "; dynamic updates for %s\n", name), dedicationLine.ReplaceAll(data, nil)...)
}

// checkUnshared refuses to edit an included name that is known to serve a second one.
func (s *Server) checkUnshared(ctx context.Context, t target) error {
	others := slices.Clone(s.cfg.Names)
	if line := dedicationLine.FindSubmatch(t.included.Data); line != nil && string(line[1]) == t.own.Name {
		return nil
	} else if line != nil && record.WellSpelt(string(line[1])) {
		others = append(others, string(line[1]))
	}
	others = slices.DeleteFunc(others, func(other string) bool { return other == t.own.Name })
	records, errs := s.cfg.Registry.LookupAll(ctx, others, 0)
	for i, r := range records {
		if errs[i] != nil {
			return fmt.Errorf("%s cannot be read: %w", others[i], errs[i])
		} else if r == nil {
			continue
		}
		if include, _ := zone.IncludeOf(r.Name, r.Data); include.Name == t.included.Name {
			return authority.Refuse(dns.RcodeRefused, "%s includes %s too, and would be changed with %s: appoint another name for one of them", r.Name, include.Name, t.own.Name)
		}
	}
	return nil
}
