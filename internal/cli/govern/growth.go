package govern

import (
	"net/netip"
	"slices"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/roster"
)

// demandRates has the founders choose the lanes' rates. No default can both carry a landrush and keep lying seats from filling the disks:
// see journal/bugs/liar-fills-the-ledger.md. A registry within one private network has no strangers among its operators, and is spared the choice.
func (f *ruleFlags) demandRates(first *roster.Roster) error {
	isOnInternet := func(o roster.Operator) bool { return slices.ContainsFunc(o.Addrs, mayBePublic) }
	if f.flags.Changed("claim-bytes") && f.flags.Changed("update-bytes") || !slices.ContainsFunc(first.Operators, isOnInternet) {
		return nil
	}
	const secondsInAWeek, quietBytes = 7 * 86_400, 100_000
	gigabytes := func(perSecond int) int64 {
		return int64(first.Size().Liars()) * int64(perSecond) * secondsInAWeek / 1e9
	}
	rush := roster.DefaultRules()
	return exit.Errorf(exit.Usage, `choose how fast each seat may add to the ledger. That never shrinks, and an operator whose disk is full stops.
For a landrush:  --claim-bytes %d --update-bytes %d, at which %d lying seats can send %d GB to each shard in a week
For quiet use:   --claim-bytes %d --update-bytes %[5]d, at which they can send %d GB
Every operator needs room for over twice what they can send until the parties have replaced them. "ark roster amend" changes the rates later.`,
		rush.ClaimBytes, rush.UpdateBytes, first.Size().Liars(), gigabytes(rush.ClaimBytes+rush.UpdateBytes), quietBytes, gigabytes(2*quietBytes))
}

func mayBePublic(addr string) bool {
	literal, err := netip.ParseAddrPort(addr)
	return err != nil || !literal.Addr().IsLoopback() && !literal.Addr().IsPrivate()
}
