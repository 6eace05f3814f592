package ledger_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
)

// A rescue, or a forgery that comes to light, has much of a ledger copied aside. If that does not fit, the half of a copy must not keep
// the disk full, since the operator's other shards write to it too.
func TestACopyAsideThatDoesNotFitLeavesTheDiskAsItWas(t *testing.T) {
	d := newDamageable(t, 10)
	fs := d.disk.Clone()
	before := fs.Used()
	fs.SetCapacity(before * 3 / 2)
	if err := d.Open(fs).GiveUp(0); err == nil || fs.Used() > before {
		t.Errorf("%d of the disk's %d bytes are now in use, where %d were (%v)", fs.Used(), before*3/2, before, err)
	}
}

func TestRepairNeedsNoRoomForASecondLedger(t *testing.T) {
	d := newDamageable(t, 40)
	for name, damage := range map[string]func(*faultfs.Memory){
		"a byte":   func(fs *faultfs.Memory) { fs.Flip(pagesFile, 1000) },
		"a sector": func(fs *faultfs.Memory) { spoil(fs, 512, 1024, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := d.disk.Clone()
			fs.SetCapacity(fs.Used() * 5 / 4)
			damage(fs)
			d.mend(d.Open(fs), d.peer)
			d.wantWhole(t, fs)
		})
	}
}
