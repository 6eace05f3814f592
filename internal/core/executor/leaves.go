package executor

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// An update has its name looked up about ten times on its way through the core, and in a large ledger each of those
// would miss the processor's caches, or wait for the disk. So the name's leaf is fetched once, off the loop, and
// remembered until the update has landed.

// A fetched is a name's leaf in the ledger, kept in memory.
type fetched struct {
	version uint64
	digest  record.Digest
	at      uint64 // the ledger's checkpoint when it was fetched
}

const (
	// fetchedLife is for how many checkpoints a leaf is kept in memory. An update reaches the ledger within that many.
	fetchedLife = 2
	// mostFetched bounds the leaves that are cached while no checkpoint lands. That many take about 30 MB.
	mostFetched = 1 << 18
)

// Prefetch reads these records' names from the ledger in the background, so that Newest and Stored are quick for them.
// It then calls then on the loop.
func (ex *Executor) Prefetch(records []*record.Record, then func()) {
	var leaves []cert.Leaf
	at := ex.certified
	ex.session.Background(func() error {
		leaves = ex.leavesOf(records)
		return nil
	}, func() {
		ex.Warm(len(records), func(i int) record.NameHash { return records[i].Slot().Name })
		// If a later checkpoint's winners have been forgotten meanwhile, a leaf that was read may be stale, and nothing
		// would correct it. So none is kept.
		for i := 0; i < len(records) && ex.forgotten <= at && ex.fetched.Len() < mostFetched; i++ {
			ex.fetched.Set(records[i].Slot().Name, fetched{leaves[i].Slot.Version, leaves[i].Digest, at})
		}
		then()
	})
}

// leavesOf returns the ledger's leaf for the name of each record. The result for a nil record is meaningless. It is
// safe for concurrent use.
func (ex *Executor) leavesOf(records []*record.Record) []cert.Leaf {
	names := make([]record.NameHash, len(records))
	for i, r := range records {
		if r != nil {
			names[i] = r.Slot().Name
		}
	}
	return ex.session.Ledger.NewestOf(names)
}

// Stored returns a name's leaf in the ledger, as of the last checkpoint that has landed or the next.
func (ex *Executor) Stored(name record.NameHash) cert.Leaf {
	w := ex.newest.Get(name)
	for ex.isUnfiled(w) {
		w = w.before
	}
	if w != nil {
		return w.leaf
	}
	return ex.fetchedLeaf(name)
}

// fetchedLeaf is Stored for a name that has no winner in memory which has already reached the ledger.
func (ex *Executor) fetchedLeaf(name record.NameHash) cert.Leaf {
	switch leaf, ok := ex.fetched.Lookup(name); {
	case !ok:
		return ex.session.Ledger.Newest(name)
	case leaf.version == 0:
		return cert.Leaf{}
	default:
		return cert.Leaf{Slot: record.Slot{Name: name, Version: leaf.version}, Digest: leaf.digest}
	}
}

// Warm prefetches the table entries of name(0) to name(n-1), so that calls of Newest and Stored which follow at once
// are quick.
func (ex *Executor) Warm(n int, name func(i int) record.NameHash) {
	ex.newest.Warm(n, name)
	ex.fetched.Warm(n, name)
}

// refresh updates a leaf that is kept in memory, with a winner that is about to be forgotten. The winners of one name
// must come in the order in which they won.
func (ex *Executor) refresh(landed cert.Leaf) {
	if leaf, ok := ex.fetched.Lookup(landed.Slot.Name); ok {
		ex.fetched.Set(landed.Slot.Name, fetched{landed.Slot.Version, landed.Digest, leaf.at})
	}
}
