package epp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// The store has only the domains that some command has named. The registrar's key may hold others, from "ark bulk" or
// from before the store was lost, and a delete should not take their name servers away. So whenever the feed shows one
// of the key's names using a server in another .ark name, the follower stores that as a sighting. A sighting may be out
// of date, so it is checked before it blocks a delete. A missed one hands nothing to a stranger, since a server is
// pinned to the tenure of its name.

func (s *Server) addSightings(t *tx, r *record.Record) {
	servers := cmp.Or(s.noteIn(r), new(note)).Servers // The record may be a former key's.
	if s.signsFor(r) {
		servers = append(servers, publishedServers(r)...)
	}
	for _, server := range servers {
		if isInArk(server) && parentOf(server) != r.Name && !handover.IsPlanOf(r.Name, parentOf(server)) {
			t.put(sightings.of(parentOf(server), server, r.Name), r.Version)
		}
	}
}

func publishedServers(r *record.Record) []string {
	return each(zone.ServersInOtherNames(r.Name, r.Data), func(host string) string { return strings.TrimSuffix(host, ".") })
}

// hasServer reports whether a name's newest record, which may be nil, is the registrar's, and publishes a server or holds it back.
func (s *Server) hasServer(ctx context.Context, r *record.Record, server string) (bool, error) {
	if !s.signsFor(r) {
		return false, nil
	} else if slices.Contains(publishedServers(r), server) {
		return true, nil
	} else if publishesServers(r) {
		return false, nil
	}
	p, err := s.pastOf(ctx, r, mark{}, s.signsFor)
	return p.note != nil && !p.endsHold && slices.Contains(p.note.Servers, server), err
}

// sightedUser returns a name of the registrar's that has a server in a domain, or "" if the feeds show none. The words are the domain,
// and perhaps one host in it.
func (c *command) sightedUser(words ...string) (string, error) {
	if user, err := c.userSightedSoFar(words); user != "" || err != nil || c.hasFeeds {
		return user, err
	} else if err := c.awaitFeeds(); err != nil {
		return "", err
	}
	return c.userSightedSoFar(words)
}

func (c *command) userSightedSoFar(words []string) (user string, _ error) {
	for count := 1; user == ""; count = followedAtOnce { // The first will usually do.
		var seen []key
		versions, err := consult(c.store, func(t *tx) []*uint64 {
			seen = t.some(sightings.of(words...), "", count)
			return getAll[uint64](t, seen)
		})
		if err != nil || len(seen) == 0 {
			return "", err
		}
		records, errs := c.cfg.Client.LookupAll(c.ctx, each(seen, key.lastWord), c.cfg.Timeout)
		uses := make([]bool, len(seen))
		var walks sync.WaitGroup
		for i, k := range seen {
			if errs[i] == nil {
				walks.Go(func() { uses[i], errs[i] = c.hasServer(c.ctx, records[i], k.words()[1]) })
			}
		}
		walks.Wait()
		if err := cmp.Or(errs...); err != nil {
			return "", fmt.Errorf("whether another name has a server in %s cannot be told: %w", words[0], err)
		}
		err = c.store.do(func(t *tx) error {
			for i, k := range seen {
				if uses[i] {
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
