package epp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// A server in another .ark name is pinned to the tenure that this name had when a command added the server. That holds
// however much later the record is signed, or a hold ends. Notes from before there were tenures list none, so a name
// that is not listed has the tenure of format 1.

// serverNames returns the other .ark names in which some of a domain's servers lie.
func (d *domain) serverNames(servers []string) []string {
	names := slices.DeleteFunc(each(servers, parentOf), func(name string) bool { return name == d.Name || !isInArk(name) })
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// setTenures gives the domain a tenure for each name that it has a server in.
func (d *domain) setTenures(tenureOf func(name string) record.Tenure) {
	tenures := map[string]record.Tenure{}
	for _, name := range d.serverNames(d.Servers) {
		if tenure := tenureOf(name); tenure != record.Format1Tenure() {
			tenures[name] = tenure
		}
	}
	d.Tenures = tenures
}

func (d *domain) tenureOf(name string) record.Tenure {
	if tenure, isListed := d.Tenures[name]; isListed {
		return tenure
	}
	return record.Format1Tenure()
}

// learnTenures takes the tenures of the domain's servers from its record and the included one, which may be nil. Call
// it after learn.
func (d *domain) learnTenures(own, included *record.Record) {
	if d.has(clientHold) {
		return
	}
	pinned := map[string]record.Tenure{}
	for _, tie := range zonetext.Ties(own, included) {
		pinned[tie.Target] = cmp.Or(pinned[tie.Target], tie.Tenure)
	}
	if included != nil && pinned[included.Name].IsZero() { // Its own servers have no ties, since they lapse with the $INCLUDE line.
		pinned[included.Name] = included.HeldUnder()
	}
	d.setTenures(func(name string) record.Tenure { return pinned[name] })
}

// pin gives a change the pins of a domain's servers.
func (c *command) pin(ch *change, d *domain) error {
	var from *record.Record
	if ch.current != nil {
		from = ch.current.Record
	}
	next := record.After(ch.Name, from, c.cfg.Client.Verifier().Roster().Rules.RecordFormat())
	next.Data = ch.Data
	err := zonetext.Pin(&next, from, func(name string) (*record.Record, error) {
		if slices.Contains(d.serverNames(d.Servers), name) && !d.tenureOf(name).IsZero() { // Zero would stand for a claim's own tenure.
			asItWas := record.Content{Format: record.Format2, Owner: record.Sole(c.label.Key), Tenure: d.tenureOf(name)}
			return &record.Record{Content: asItWas}, nil
		}
		found, err := c.Lookup(c.ctx, name) // A transfer brings a manager's other references along.
		if err != nil {
			return nil, err
		}
		return found.Record, nil
	})
	if errors.As(err, new(*zonetext.UnownedError)) || errors.Is(err, record.ErrTooLarge) {
		return refuse(againstPolicy, "%v", err)
	}
	ch.Extensions = next.Extensions
	return err
}

// findTenures looks up the names of a domain's new servers, and refuses one whose name anybody could claim.
func (c *command) findTenures(d *domain, added []string) error {
	names := d.serverNames(added)
	records, err := c.lookUpServerNames(names)
	if err != nil {
		return fmt.Errorf("the names of the servers cannot be read: %w", err)
	}
	found, kept := map[string]record.Tenure{}, d.serverNames(without(d.Servers, added))
	for i, name := range names {
		if found[name] = records[i].HeldUnder(); records[i].Free() {
			return refuse(againstPolicy, "a name server lies in %s, which has no owner, and anybody could claim", name)
		}
		// A record has one pin for each name. To pin the new server would bring the lapsed ones back, under that name's
		// new owner.
		if old := d.tenureOf(name); slices.Contains(kept, name) && !old.IsZero() && old != found[name] {
			return refuse(againstPolicy, "%s has been released since %s got its servers there: remove those first", name, d.Name)
		}
	}
	d.setTenures(func(name string) record.Tenure { return cmp.Or(found[name], d.tenureOf(name)) })
	return nil
}

// lookUpServerNames returns the newest record of each name, or nil. While claims are being made a private lookup waits for the
// next checkpoint, and most of a registrar's domains share their servers. So names that serve its domains already, which
// the ledger shows to all, are not hidden.
func (c *command) lookUpServerNames(names []string) ([]*record.Record, error) {
	hasNew, err := consult(c.store, func(t *tx) bool {
		return slices.ContainsFunc(names, func(name string) bool { return t.otherUser(hostUses.of(name), name) == "" })
	})
	if err != nil {
		return nil, err
	} else if hasNew {
		return c.lookUpPrivately(c.ctx, names)
	}
	records, errs := c.cfg.Client.LookupAll(c.ctx, names, c.cfg.Timeout)
	return records, cmp.Or(errs...)
}

// lapsedAmong returns those of a domain's servers that are no longer served, since their names have been released.
func (s *Server) lapsedAmong(ctx context.Context, d *domain, servers []string) ([]string, error) {
	names := slices.DeleteFunc(d.serverNames(servers), func(name string) bool { return d.tenureOf(name).IsZero() })
	records, errs := s.cfg.Client.LookupAll(ctx, names, s.cfg.Timeout) // They have been claimed, so they are public.
	if err := cmp.Or(errs...); err != nil {
		return nil, fmt.Errorf("the names of the servers cannot be read: %w", err)
	}
	return slices.DeleteFunc(slices.Clone(servers), func(server string) bool {
		i := slices.Index(names, parentOf(server))
		return i < 0 || records[i].HeldUnder() == d.tenureOf(names[i])
	}), nil
}

// refuseLapsed refuses an update that adds again a server which has lapsed. The record's text would not change, so
// neither would its pin, and the server would stay lapsed.
func (c *command) refuseLapsed(d *domain, added []string) error {
	lapsed, err := c.lapsedAmong(c.ctx, d, without(added, without(added, d.Servers)))
	if len(lapsed) > 0 {
		return refuse(againstPolicy, "%s: remove it first, in a command of its own", whyLapsed(lapsed))
	}
	return err
}

// lapsePatience bounds how long an <info> waits to learn whether servers have lapsed. The reply is useful without that.
const lapsePatience = 3 * time.Second

// lapseNotice says which of a domain's servers have lapsed, with a status if all have. Both are empty if none has.
func (c *command) lapseNotice(d *domain) (detail string, status *node) {
	ctx, cancel := context.WithTimeout(c.ctx, lapsePatience)
	defer cancel()
	switch lapsed, err := c.lapsedAmong(ctx, d, d.Servers); {
	case err != nil:
		return err.Error(), nil
	case len(lapsed) == 0:
		return "", nil
	case len(lapsed) < len(d.Servers):
		return whyLapsed(lapsed), nil
	default:
		return whyLapsed(lapsed), statusNode("serverHold", "The names of all its name servers have been released.")
	}
}

func whyLapsed(servers []string) string {
	return fmt.Sprintf("the name server %s is not served, since %s has been released", servers[0], parentOf(servers[0]))
}
