package epp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// The store has only the domains that some command has named. The registrar's key may hold others, from "ark bulk" or from before the
// store was lost, and a delete must not give their name servers away. So the follower stores each server in another .ark name that it sees
// one of the key's names use. Such a sighting may be out of date, and is checked when it matters.

func (s *Server) addSightings(t *tx, r *record.Record) {
	for _, server := range s.serversElsewhere(r) {
		t.put(sightings.of(parentOf(server), server, r.Name), r.Version)
	}
}

// serversElsewhere returns the servers that a record has in other .ark names, if it is the registrar's. The record may be nil.
func (s *Server) serversElsewhere(r *record.Record) []string {
	if !isHeldBy(s.label.Key, r) {
		return nil
	}
	servers := each(zone.ServersInOtherNames(r.Name, r.Data), func(host string) string { return strings.TrimSuffix(host, ".") })
	return slices.DeleteFunc(append(servers, s.noteIn(r.Data).Servers...), func(server string) bool {
		return !isInArk(server) || parentOf(server) == r.Name || handover.IsPlanOf(r.Name, parentOf(server))
	})
}

// sightedUser returns a name of the registrar's that has a server in a domain, or "" if the feed has shown none. The words are the domain,
// and perhaps one host in it.
func (s *Server) sightedUser(ctx context.Context, words ...string) (user string, _ error) {
	for count := 1; user == ""; count = followedAtOnce { // The first will usually do.
		var seen []key
		var versions []*uint64
		err := s.store.do(func(t *tx) error {
			for k := range t.under(sightings.of(words...), "") {
				if seen, versions = append(seen, k), append(versions, get[uint64](t, k)); len(seen) == count {
					break
				}
			}
			return nil
		})
		if err != nil || len(seen) == 0 {
			return "", err
		}
		records, errs := s.cfg.Client.LookupAll(ctx, each(seen, key.lastWord), s.cfg.Timeout)
		if err := cmp.Or(errs...); err != nil {
			return "", fmt.Errorf("a name that has had a server in %s cannot be read: %w", words[0], err)
		}
		err = s.store.do(func(t *tx) error {
			for i, k := range seen {
				if slices.Contains(s.serversElsewhere(records[i]), k.words()[1]) {
					user = k.lastWord()
				} else if sameJSON(get[uint64](t, k), versions[i]) {
					t.remove(k)
				}
			}
			return nil
		})
		if err != nil {
			return "", err
		}
	}
	return user, nil
}
