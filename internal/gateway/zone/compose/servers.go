package compose

import (
	"context"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// CheckServer returns an error if a name's data gives no way to find the address of a name server inside that name.
func CheckServer(name string, data []byte, host string) error {
	if _, includes := zone.IncludeOf(name, data); includes {
		return nil // The address may be among the included records.
	}
	records, _ := zone.Parse(name, data)
	if whyUnreachable(records, host, name+".", reachableCuts(records, name+".")) != "" {
		return fmt.Errorf("%s gives the name server %s no address", name, host)
	}
	return nil
}

// NewServers returns the name servers in other .ark names that data has and before does not.
func NewServers(name string, before, data []byte) []string {
	old := zone.ServersInOtherNames(name, before)
	return slices.DeleteFunc(zone.ServersInOtherNames(name, data), func(host string) bool { return slices.Contains(old, host) })
}

// An UnownedError means that a name server lies in a .ark name that has no owner. Whoever claimed that would answer for the delegation.
type UnownedError struct{ Host string }

func (e *UnownedError) Error() string {
	if other := zone.Registered(e.Host); record.WellSpelt(other) {
		return fmt.Sprintf("the name server %s is in %s, which has no owner, and whoever claims that could answer in its place", e.Host, other)
	}
	return fmt.Sprintf("the name server %s cannot exist, since nobody can claim %s", e.Host, zone.Registered(e.Host))
}

// CheckServerOwners returns an *UnownedError for the first of some hosts that nobody owns, and a warning for each that has no address.
// Any other error is that of a lookup.
func CheckServerOwners(ctx context.Context, registry zone.Registry, hosts []string) (warnings []string, _ error) {
	for _, host := range hosts {
		other := zone.Registered(host)
		if !record.WellSpelt(other) {
			return warnings, &UnownedError{host}
		}
		found, err := registry.Lookup(ctx, other)
		if err != nil {
			return warnings, fmt.Errorf("%s, which has the name server %s, cannot be read: %w", other, host, err)
		} else if found.Record.Free() {
			return warnings, &UnownedError{host}
		}
		if err := CheckServer(other, found.Record.Data, host); err != nil {
			warnings = append(warnings, err.Error()+", so it cannot be asked until it has one")
		}
	}
	return warnings, nil
}
