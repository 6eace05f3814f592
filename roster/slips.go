package roster

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/ark-registry/ark/record"
)

// Nine parties can all overlook a typing error, and a correction can be certified only by a registry that still works.
// So a new roster is refused if its contents show that it could stop the registry. Readers do not make these checks,
// and only the fields that a change alters are judged, so that a roster which has been certified stays valid.

const (
	// mostBytes is the highest rate of a lane. It is most of a gigabit link, and a seat sends its lane to every peer.
	// Queues are sized by the rate, so a higher one would only let a liar fill the operators' memory.
	mostBytes = 100_000_000
	// mostRejoinCheckpoints is about ten minutes, which is far longer than any rejoin takes.
	mostRejoinCheckpoints = 600
)

var unicodeVersion = regexp.MustCompile(`^[1-9][0-9]*\.[0-9]+\.[0-9]+(\+[1-9][0-9]*)?$`)

// Admit is Successor for a change that has yet to be signed or certified. It also refuses what can only be a slip.
func (r *Roster) Admit(rec *record.Record) (*Roster, error) {
	next, err := r.Successor(rec)
	if err != nil {
		return nil, err
	}
	if err := next.Rules.checkAfter(r.Rules); err != nil {
		return nil, err
	}
	// Each seat whose keys or addresses change may fall silent by mistake. The registry can bear one, and mend it by the
	// next change.
	touched := 0
	for seat, o := range r.Operators {
		if p := next.Operators[seat]; !sameKeys(o, p) || !slices.Equal(o.Addrs, p.Addrs) {
			touched++
		}
	}
	if touched > 1 {
		return nil, fmt.Errorf("%w: seats move or change hands one at a time", ErrBadRoster)
	}
	return next, next.checkSeatsAfter(r)
}

// checkAfter reports whether rules that pass Check may newly take the place of others.
func (r Rules) checkAfter(before Rules) error {
	switch {
	case r.ClaimBytes > max(mostBytes, before.ClaimBytes), r.UpdateBytes > max(mostBytes, before.UpdateBytes):
		return fmt.Errorf("%w: no rate may be raised above %d bytes a second", ErrBadRoster, mostBytes)
	case r.RejoinCheckpoints > max(mostRejoinCheckpoints, before.RejoinCheckpoints):
		return fmt.Errorf("%w: rejoin_checkpoints may not be raised above %d", ErrBadRoster, mostRejoinCheckpoints)
	case r.Unicode != before.Unicode && !unicodeVersion.MatchString(r.Unicode):
		return fmt.Errorf("%w: %q is not a version of Unicode, such as %s", ErrBadRoster, r.Unicode, record.UnicodeVersion)
	case r.DailyMB != before.DailyMB && r.DailyMB != 0 && r.DailyMB < LeastDailyMB:
		return fmt.Errorf("%w: a seat's daily budget must be at least %d MB", ErrBadRoster, LeastDailyMB)
	case r.Revision < before.Revision:
		return fmt.Errorf("%w: revision %d of the rules cannot be undone", ErrBadRoster, before.Revision)
	}
	return nil
}

func (r *Roster) checkSeatsAfter(before *Roster) error {
	for seat, o := range r.Operators {
		if err := o.checkAfter(before.Operators[seat]); err != nil {
			return fmt.Errorf("%w: seat %d: %w", ErrBadRoster, seat, err)
		}
	}
	return nil
}

func (o Operator) checkAfter(before Operator) error {
	// New keys must be ones that somebody can sign with. Five unusable offline keys would end all changes of roster and
	// all rescues.
	for _, keys := range [][2]record.PublicKey{{before.Key, o.Key}, {before.OfflineKey, o.OfflineKey}} {
		if err := keys[1].Check(); err != nil && keys[0] != keys[1] {
			return err
		}
	}
	if (o.Key == before.Key) != (o.SealingKey == before.SealingKey) {
		return errors.New("its key and its sealing key come from one secret, so neither can change alone")
	}
	for _, addr := range o.Addrs {
		if !slices.Contains(before.Addrs, addr) && !isAddress(addr) {
			return fmt.Errorf("%q is not a host and a port", addr)
		}
	}
	return nil
}

func isAddress(addr string) bool {
	host, digits, err := net.SplitHostPort(addr)
	port, _ := strconv.ParseUint(digits, 10, 32)
	return err == nil && host != "" && port >= 1 && port <= 65535
}
