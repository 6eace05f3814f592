package read

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// A left-out write may name a manager or a name server in another name, which the rescue has left out too. Whoever claimed that name
// would then decide what this one resolves to. So such a write is put back only after the other name.

// checkOtherNames fails if a write would bring in such a name.
func (r *renewal) checkOtherNames(ctx context.Context, old *record.Record) error {
	include, includes := zone.IncludeOf(old.Name, old.Data)
	if !includes && len(zone.ServersInOtherNames(old.Name, old.Data)) == 0 {
		return nil
	}
	now, err := r.client.Lookup(ctx, old.Name)
	if err != nil {
		return errUnread(old, err)
	}
	present := cmp.Or(now.Record, new(record.Record)).Data
	if had, _ := zone.IncludeOf(old.Name, present); includes && had != include {
		if err := r.checkManager(ctx, old, include); err != nil {
			return err
		}
	}
	return r.checkServers(ctx, old, zone.NewServers(old.Name, present, old.Data), now.Record.Free())
}

func errUnread(old *record.Record, cause error) error {
	return exit.Errorf(exit.Unavailable, "%s version %d cannot be put back now: %w\nSee \"ark status\".", old.Name, old.Version, cause)
}

func (r *renewal) checkManager(ctx context.Context, old *record.Record, include zone.Include) error {
	manager, err := r.client.Lookup(ctx, include.Name)
	if err != nil {
		return errUnread(old, err)
	} else if manager.Record == nil || manager.Record.Version < include.Since {
		r.waits = true
		return exit.Errorf(exit.Unavailable, "%s version %d cannot be put back until version %d of %s is, which it includes. Renew it again once\n"+
			"the home that wrote that name has. If that is lost, use --give-up %[1]s.", old.Name, old.Version, include.Since, include.Name)
	}
	kept, err := r.app.KeptRecord(r.client.Verifier(), include.Name, include.Since)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err = r.client.Renew(ctx, kept); errors.Is(err, client.ErrLost) {
		return exit.Errorf(exit.Lost, "%s version %d is not put back, since it includes %s, which somebody else has written since the rescue.\n"+
			"Give it up with --give-up %[1]s, and make the change again.", old.Name, old.Version, include.Name)
	} else if err != nil {
		return errUnread(old, err)
	}
	return nil
}

// checkServers waits only for a name that has never been claimed, whose claim must have been left out. A released one may never have an
// owner again, and the write and all after it would be lost. It also passes over a server that the home's last version no longer has.
// A claim never waits, since anybody could take its whole name meanwhile.
func (r *renewal) checkServers(ctx context.Context, old *record.Record, servers []string, isClaim bool) error {
	v := r.client.Verifier()
	if versions, _ := r.app.KeptVersions(v, old.Name); len(versions) > 0 && slices.Max(versions) > old.Version {
		if last, _ := r.app.KeptRecord(v, old.Name, slices.Max(versions)); last != nil {
			lasting := zone.ServersInOtherNames(old.Name, last.Data)
			servers = slices.DeleteFunc(servers, func(server string) bool { return !slices.Contains(lasting, server) })
		}
	}
	for _, server := range servers {
		other := zone.Registered(server)
		if !record.WellSpelt(other) { // Nobody can claim it.
			continue
		}
		found, err := r.client.Lookup(ctx, other)
		if err != nil {
			return errUnread(old, err)
		} else if unowned := (&zone.UnownedError{Host: server}); found.Record == nil && !isClaim {
			r.waits = true
			return exit.Errorf(exit.Unavailable, "%s version %d is not put back yet: %v.\n"+
				"Renew it again once the owner of %s has. If that will not happen, claim that name yourself.", old.Name, old.Version, unowned, other)
		} else if found.Record == nil || found.Record.Released() {
			r.app.Notef("warning: in version %d of %s, %v. Replace that server, unless a later version has", old.Version, old.Name, unowned)
		}
	}
	return nil
}
