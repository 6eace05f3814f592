package sponsors

import (
	"math"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

var quotasFormat = disk.Format{Kind: "quotas", Version: 1, Dispensable: true}

// Saved is the list that was last in force, and what each account then owed.
type Saved struct {
	List  List
	Books desk.Books
}

// Code is the layout of the file.
func (s *Saved) Code(c *codec.Codec) {
	s.List.code(c)
	c.Uint64(&s.Books.Filled)
	codec.List(c, &s.Books.Accounts, math.MaxInt32, func(a *desk.Account, c *codec.Codec) {
		c.Fixed(a.Sponsor[:])
		c.Uint64(&a.Owed)
	})
}

// Load returns what a Keeper has left in a directory, or nil. It sets a damaged file aside.
func Load(dir disk.FS) (*Saved, error) {
	var saved *Saved
	err := quotasFormat.ReadOrSetAside(dir, codec.Func(func(c *codec.Codec) {
		saved = new(Saved)
		saved.Code(c)
	}))
	return saved, err
}

// A Keeper stores the books of one run of an operator. It stores only what has been paid, and afterwards, so a crash can
// make a bill too low and never too high. It is for one goroutine.
type Keeper struct {
	dir      disk.FS
	saved    *Saved                    // nil until it has
	recorded map[desk.Sponsor]desk.Use // the part of this run's use that day has, or an earlier one
	day      *day
	unstored bool // day has more than its file
}

// NewKeeper returns a Keeper that writes to a directory.
func NewKeeper(dir disk.FS) *Keeper { return &Keeper{dir: dir, recorded: map[desk.Sponsor]desk.Use{}} }

// Record stores the quotas, and adds the use since the last call to the present hour. It writes nothing if nothing has changed.
// After an error, the next call makes up for it.
func (k *Keeper) Record(now time.Time, state Saved, nameOf func(desk.Sponsor) string) error {
	for _, a := range state.Books.Accounts {
		before := k.recorded[a.Sponsor]
		if a.Use == before {
			continue
		}
		if err := k.turnTo(now); err != nil {
			return err
		}
		k.day.add(now.UTC().Hour(), Line{nameOf(a.Sponsor), record.PublicKey(a.Sponsor), a.Claims - before.Claims, a.Units - before.Units})
		k.recorded[a.Sponsor], k.unstored = a.Use, true
	}
	state.Books.Accounts = slices.DeleteFunc(slices.Clone(state.Books.Accounts), func(a desk.Account) bool { return !a.Listed })
	if err := k.storeDay(); err != nil || k.saved != nil && !differs(*k.saved, state) {
		return err
	}
	if err := quotasFormat.Write(k.dir, &state); err != nil {
		return err
	}
	k.saved = &state
	return nil
}

// differs reports whether more has happened to the quotas than that time has filled them, which a restart works out again.
func differs(was, now Saved) bool {
	onlyFilled := func(was, now desk.Account) bool { return was.Use == now.Use && was.Owed >= now.Owed }
	return !was.List.Equal(now.List) || !slices.EqualFunc(was.Books.Accounts, now.Books.Accounts, onlyFilled)
}

func (k *Keeper) turnTo(now time.Time) error {
	d := &day{date: now.UTC().Truncate(24 * time.Hour)}
	if k.day != nil && k.day.date.Equal(d.date) {
		return nil
	}
	if err := k.storeDay(); err != nil {
		return err
	}
	if err := d.format().ReadOrSetAside(k.dir, d); err != nil {
		return err
	}
	k.day = d
	return nil
}

// storeDay replaces the whole file, so doing it again after a doubtful failure counts nothing twice.
func (k *Keeper) storeDay() (err error) {
	if k.unstored {
		err = k.day.format().Write(k.dir, k.day)
		k.unstored = err != nil
	}
	return err
}
