package sponsors

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// Version 1 ends after the accounts, and version 2 may end before the payments, the names or the records.
var quotasFormat = disk.Format{Kind: "quotas", Version: 2, Alike: 1, Dispensable: true}

// Saved is the list that was last in force, and the books.
type Saved struct {
	List  List
	Books desk.Books
}

// A quotasFile also has the totals that the last tabs to be paid have changed. It is written before their day's file, so a crash between the
// two neither loses those tabs nor leaves them to be billed again.
type quotasFile struct {
	Saved
	latest
}

// latest is some of the lines of a day.
type latest struct {
	day
	first bool // the day has no file without them
}

// Code is the layout of the file.
func (f *quotasFile) Code(c *codec.Codec) {
	f.List.code(c)
	c.Uint64(&f.Books.Filled)
	codec.List(c, &f.Books.Accounts, math.MaxInt32, func(a *desk.Account, c *codec.Codec) {
		c.Fixed(a.Sponsor[:])
		c.Uint64(&a.Owed)
	})
	if c.Reading() && !c.More() {
		return
	}
	for range 4 { // Stored files have numbers here that mean nothing.
		c.Uint64(new(uint64))
	}
	codec.List(c, &f.Books.Tabs, math.MaxInt32, codeTab)
	date := uint64(max(f.date.Unix(), 0))
	c.Uint64(&date)
	f.date = time.Unix(int64(date), 0).UTC()
	f.day.Code(c)
	if c.Bool(&f.first); c.Reading() && !c.More() {
		return
	}
	for seat := range f.Books.Payments {
		f.Books.Payments[seat].CodeBundles(c)
	}
	for i := range f.Books.Tabs {
		t := &f.Books.Tabs[i]
		t.Repeats.CodeFor(c, t.Bundle.Count)
		c.Uint64(&t.Waits)
	}
	if c.Reading() && !c.More() {
		return
	}
	names := map[desk.Sponsor]string{} // A tab may outlive its sponsor's place in the list.
	for _, t := range f.Books.Tabs {
		for _, charge := range t.Charges {
			if _, coded := names[charge.Payer]; !coded && charge.Payer != (desk.Sponsor{}) {
				name := f.Books.Names[charge.Payer]
				c.String(&name, MaxName)
				names[charge.Payer] = name
			}
		}
	}
	if f.Books.Names = names; c.Reading() && !c.More() {
		return
	}
	for _, t := range f.Books.Tabs {
		for i := range t.Charges {
			c.Fixed(t.Charges[i].Record[:])
		}
	}
	codeUndrawn(&f.Books.Undrawn, c)
	for seat := range f.Books.Payments {
		f.Books.Payments[seat].CodeRepeats(c)
	}
}

func codeUndrawn(undrawn *map[wire.BundleKey]desk.Wait, c *codec.Codec) {
	keys, coded := slices.Collect(maps.Keys(*undrawn)), map[wire.BundleKey]desk.Wait{}
	codec.List(c, &keys, math.MaxInt32, func(key *wire.BundleKey, c *codec.Codec) {
		wait := (*undrawn)[*key]
		key.Code(c)
		c.Uint64(&wait.Roster)
		c.Uint64(&wait.Until)
		coded[*key] = wait
	})
	if len(coded) > 0 {
		*undrawn = coded
	}
}

func codeTab(t *desk.Tab, c *codec.Codec) {
	t.Bundle.Code(c)
	c.Bool(&t.Paid)
	var payer desk.Sponsor // of the charge before
	codec.List(c, &t.Charges, wire.MaxBundle, func(charge *desk.Charge, c *codec.Codec) {
		own, another := *charge, charge.Payer != payer // The desk may be reading the charge.
		if c.Bool(&another); another {
			c.Fixed(own.Payer[:])
			payer = own.Payer
		}
		c.Int(&own.Price)
		c.Fixed(own.Envelope[:])
		if own.Payer = payer; c.Reading() {
			*charge = own
		}
	})
}

// Load returns what a Keeper has left in a directory, or nil. It sets a damaged file aside, and stores the use that a crash has kept from its day's file.
func Load(dir disk.FS) (*Saved, error) {
	var f *quotasFile
	err := quotasFormat.ReadOrSetAside(dir, codec.Func(func(c *codec.Codec) {
		f = new(quotasFile)
		f.Code(c)
	}))
	if f == nil || err != nil {
		return nil, err
	}
	f.Books.Quotas = f.List.Quotas()
	return &f.Saved, f.complete(dir)
}

// complete brings a day's file up to some of its lines, unless a person has deleted it.
func (l *latest) complete(dir disk.FS) error {
	stored := &day{date: l.date}
	found, err := stored.format().Read(dir, stored)
	if errors.Is(err, disk.ErrDamaged) || err == nil && !found && !l.first {
		return nil
	}
	if err != nil || !stored.raiseTo(&l.day) {
		return err
	}
	return stored.format().Write(dir, stored)
}

// A Keeper stores the books of one run of an operator. It is safe for concurrent use.
type Keeper struct {
	dir disk.FS

	mu       sync.Mutex
	books    desk.Books                // the newest that it has been given
	saved    *Saved                    // nil until it has
	recorded map[desk.Sponsor]desk.Use // the part of this run's use that day has, or an earlier one
	day      *day
	unstored *latest // the lines in which day differs from its file, or nil
}

// NewKeeper returns a Keeper that writes to a directory.
func NewKeeper(dir disk.FS) *Keeper { return &Keeper{dir: dir, recorded: map[desk.Sponsor]desk.Use{}} }

// Record stores the quotas, and adds the use since the last call to the present hour. It writes nothing if nothing has changed.
// After an error, the next call makes up for it.
func (k *Keeper) Record(now time.Time, state Saved, nameOf func(desk.Sponsor) string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if state.Books.Serial < k.books.Serial {
		state.Books = k.books
	}
	k.books = state.Books
	state.Books.Names = map[desk.Sponsor]string{}
	turn := sync.OnceValue(func() error { return k.turnTo(now) })
	for _, a := range state.Books.Accounts {
		state.Books.Names[a.Sponsor] = nameOf(a.Sponsor)
		before := k.recorded[a.Sponsor]
		if a.Use == before {
			continue
		}
		if err := turn(); err != nil {
			return err
		}
		k.add(now.UTC().Hour(), Line{nameOf(a.Sponsor), record.PublicKey(a.Sponsor), a.Claims - before.Claims, a.Units - before.Units})
		k.recorded[a.Sponsor] = a.Use
	}
	state.Books.Accounts = slices.DeleteFunc(slices.Clone(state.Books.Accounts), func(a desk.Account) bool { return !a.Listed })
	if k.saved == nil || differs(*k.saved, state) {
		if err := quotasFormat.Write(k.dir, &quotasFile{state, *cmp.Or(k.unstored, new(latest))}); err != nil {
			return err
		}
		k.saved = &state
	}
	return k.storeDay()
}

func (k *Keeper) add(hour int, more Line) {
	if k.unstored == nil {
		k.unstored = &latest{day{date: k.day.date}, len(slices.Concat(k.day.hours[:]...)) == 0}
	}
	total := k.day.line(hour, more)
	*total = total.plus(more)
	*k.unstored.line(hour, more) = *total
}

// differs reports whether more has happened to the quotas than that time has filled them, which a restart works out again.
func differs(was, now Saved) bool {
	onlyFilled := func(was, now desk.Account) bool { return was.Use == now.Use && was.Owed >= now.Owed }
	return was.Books.Serial != now.Books.Serial || !was.List.Equal(now.List) || !slices.EqualFunc(was.Books.Accounts, now.Books.Accounts, onlyFilled)
}

// turnTo makes k.day the present one, with all that its file has. A person may have put a backup there since the file was last read.
func (k *Keeper) turnTo(now time.Time) error {
	d := &day{date: now.UTC().Truncate(24 * time.Hour)}
	if k.day != nil && k.day.date.Equal(d.date) {
		if _, err := d.format().Read(k.dir, d); err == nil { // A file that cannot be read is mended by the next write.
			k.day.raiseTo(d)
		}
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
func (k *Keeper) storeDay() error {
	if k.unstored == nil {
		return nil
	}
	err := k.day.format().Write(k.dir, k.day)
	if err == nil {
		k.unstored = nil
	}
	return err
}
