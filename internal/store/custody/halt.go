package custody

import (
	"errors"

	"github.com/ark-registry/ark/internal/store/members"
)

// NoteHalt records that the operator has halted for a rescue, so that its key runs from no other directory. It must
// follow the halt of the data directory.
//
// A directory without a log may only stand in for a volume that is not mounted. That volume must not become an old
// copy, since the halt may be called off. So the rollback guard remembers the halt for it, until it returns or another
// run begins. So does the machine's memory, since the guard may be on that volume too.
func (d *Dir) NoteHalt() error {
	if d.Verdict() == Current {
		return d.Begin() // No copy from before the halt may pass for this directory.
	}
	return errors.Join(members.Halt(d.Guard, members.HaltNote{}), d.rememberHalt(true))
}

func (d *Dir) rememberHalt(halted bool) error {
	found := d.memo
	defer func() { d.memo = found }() // The note may be of a log that is not here.
	d.memo = d.records.memo
	return d.storeMemo(func(m *memo) { m.halted = halted })
}

// settleHalt deals with two cases as a directory is opened. It halts one that was absent when its key halted. And it
// voids the survey of a halted one that has been restored, since its key may have run since. Neither then has a survey
// that any plan was made from.
func (d *Dir) settleHalt() error {
	var halted error
	switch d.Verdict() {
	case Copied:
		halted = members.CheckNotHalted(d.Dir)
	case Current:
		if halted = members.CheckNotHalted(d.Guard); d.records.memo.halted || d.records.hasNews() {
			halted = members.ErrHalted
		}
	}
	if !errors.Is(halted, members.ErrHalted) {
		return halted
	}
	if err := members.Halt(d.Dir, members.HaltNote{}); err != nil {
		return err
	}
	d.memo.halted = false
	return errors.Join(d.forgetHalt(), d.rememberHalt(false))
}

func (d *Dir) forgetHalt() error {
	if err := d.heedNotice(); err != nil {
		return err
	}
	if err := members.CheckNotHalted(d.Guard); !errors.Is(err, members.ErrHalted) {
		return err
	}
	return members.Release(d.Guard)
}
