package custody

import "github.com/ark-registry/ark/record"

// A Verdict says what a data directory is. Every command goes by it, so that no two can disagree.
type Verdict uint8

const (
	// Empty means that it has no write-ahead log.
	Empty Verdict = iota
	// Unfinished means that its preparation for the key's first start was interrupted, and may be repeated.
	Unfinished
	// Copied means that its log is not the one that was last written.
	Copied
	// Current means that nothing shows its log to be old. Trust says whether anything shows it to be the newest.
	Current
)

// A Finding is what the machine shows of a data directory.
type Finding struct {
	// Restored says what shows that the write-ahead log is not the one that was last written, or is empty if nothing does.
	Restored string
	HasLog   bool
	// Left is set from MoveOut until MoveIn, whatever the verdict.
	Left bool
	// RanUnder is the newest roster that the key knew when it last started with this rollback guard, or 0 if it never
	// has.
	RanUnder uint64
	// RanSinceBoot is set if the note in memory shows that the key has been trusted on this machine, whatever has become of its log.
	RanSinceBoot bool

	unfinished bool
}

// Verdict sums the finding up.
func (f Finding) Verdict() Verdict {
	switch {
	case f.Restored != "":
		return Copied
	case f.unfinished:
		return Unfinished
	case f.HasLog:
		return Current
	}
	return Empty
}

func (r *records) finding(key record.PublicKey) Finding {
	k := r.keys.find(key)
	return Finding{
		Restored: r.restored(key), HasLog: len(r.segments) > 0,
		Left: k.left || r.stamp.moving, RanUnder: k.ranUnder, RanSinceBoot: r.memo.trust == Intact, unfinished: r.unfinished(key),
	}
}

// unfinished reports whether Prepare has been called for this directory, and its log has yet to be begun or declared.
// A damaged log is left to the start, which sets it aside.
func (r *records) unfinished(key record.PublicKey) bool {
	if !r.awaitsFirstStart(key) || r.logIsDamaged() {
		return false
	}
	_, begun := readOpening(r.Data, 0)
	return !begun || r.memo.trust == Declared && r.memo.progress == progress{run: r.stamp.run}
}
