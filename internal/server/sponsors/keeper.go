package sponsors

import (
	"maps"
	"math"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

var savedFormat = disk.Format{Kind: "sponsors", Version: 1, Dispensable: true}

// Saved is what an operator knows of its sponsors from one run to the next.
type Saved struct {
	List  List // the list that was last in force
	Books admission.Books
	// Names has the last name of each key that was ever listed, since a sponsor is billed after it has been dropped.
	Names map[record.PublicKey]string
}

// Code reads or writes the layout of the file.
func (s *Saved) Code(c *codec.Codec) {
	s.List.code(c)
	c.Uint64(&s.Books.Filled)
	c.Uint64(&s.Books.Rescue)
	codec.List(c, &s.Books.Accounts, math.MaxInt32, func(a *admission.Account, c *codec.Codec) {
		c.Fixed(a.Sponsor[:])
		c.Int(&a.PerDay)
		c.Int(&a.Size)
		c.Uint64(&a.Owed)
		c.Uint64(&a.Recent)
	})
	keys, names := slices.Collect(maps.Keys(s.Names)), map[record.PublicKey]string{}
	codec.List(c, &keys, math.MaxInt32, func(key *record.PublicKey, c *codec.Codec) {
		name := s.Names[*key]
		c.Fixed(key[:])
		c.String(&name, MaxName)
		names[*key] = name
	})
	s.Names = names
}

// Load returns what a Keeper has left in a directory, or an earlier release has, or else nil. It sets a damaged file
// aside.
func Load(dir disk.FS) (*Saved, error) {
	var saved *Saved
	err := savedFormat.ReadOrSetAside(dir, codec.Func(func(c *codec.Codec) {
		saved = new(Saved)
		saved.Code(c)
	}))
	if saved != nil || err != nil {
		return saved, err
	}
	return loadEarlier(dir)
}

// A Keeper stores the quotas of one run of an operator, and a copy of the shard's bills.
type Keeper struct {
	dir    disk.FS
	names  map[record.PublicKey]string
	saved  *Saved // what it has last stored, or nil
	copied *head  // the head that it has last written, or nil
	// lastSheet is the newest record that the volumes had then, or nil. It shows whether the ledger has given any of them up since.
	lastSheet *record.Record
}

// NewKeeper returns a Keeper that writes to a directory, and goes on from what was loaded there.
func NewKeeper(dir disk.FS, loaded Saved) *Keeper {
	k := &Keeper{dir: dir, names: map[record.PublicKey]string{}}
	maps.Copy(k.names, loaded.Names)
	return k
}

// StoreQuotas writes nothing if nothing has changed. After an error, the next call makes up for it.
func (k *Keeper) StoreQuotas(list List, books admission.Books) error {
	list.nameIn(k.names)
	books.Accounts = slices.DeleteFunc(slices.Clone(books.Accounts), func(a admission.Account) bool { return a.Size == 0 })
	now := &Saved{list, books, k.names}
	if k.saved != nil && !differs(k.saved, now) {
		return nil
	}
	err := savedFormat.Write(k.dir, now)
	if err == nil {
		k.saved = now
	}
	return err
}

// differs reports whether the quotas have changed by more than being refilled with time, which a restart works out
// again.
func differs(was, now *Saved) bool {
	onlyFilled := func(was, now admission.Account) bool {
		return was.Sponsor == now.Sponsor && was.Size == now.Size && was.PerDay == now.PerDay &&
			was.Units == now.Units && was.Recent == now.Recent && was.Owed >= now.Owed
	}
	return was.Books.Rescue != now.Books.Rescue || !was.List.Equal(now.List) ||
		!slices.EqualFunc(was.Books.Accounts, now.Books.Accounts, onlyFilled)
}
