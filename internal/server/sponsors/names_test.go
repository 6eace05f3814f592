package sponsors

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestATabKeepsTheNameOfASponsorThatIsNoLongerListed(t *testing.T) {
	dir, _ := newDir(t)
	key := desk.Sponsor(acme.Key)
	tab := desk.Tab{Bundle: wire.BundleKey{Count: 1, Price: 1}, Charges: []desk.Charge{{Payer: key, Price: 1}}}
	books := desk.Books{Accounts: []desk.Account{{Sponsor: key}}, Tabs: []desk.Tab{tab}}
	if err := NewKeeper(dir).Record(midnight, Saved{Books: books}, func(desk.Sponsor) string { return acme.Name }); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(dir); err != nil || saved.Books.Names[key] != acme.Name {
		t.Errorf("the books came back as %+v (%v)", saved, err)
	}
}
