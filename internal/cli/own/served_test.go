package own

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A visitor sees what shop.ark serves.
type visitor struct {
	*testing.T
	*zone.Reader
}

func newShop(t *testing.T, lines ...string) (*clitest.User, visitor) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, append([]string{"claim", "shop"}, lines...)...)
	return u, visitor{t, zone.NewReader(u.Cluster.Client())}
}

func (v visitor) served() *zone.Served {
	v.Helper()
	_, served, err := v.Find(v.Context(), "shop.ark")
	if err != nil {
		v.Fatal(err)
	}
	return served
}

func (v visitor) wantRecords(want ...string) {
	v.Helper()
	var got []string
	for _, rr := range v.served().Written() {
		h := rr.Header()
		got = append(got, fmt.Sprint(zone.Relative(h.Name, "shop.ark."), " ", rrtext.TypeName(h.Rrtype), " ", rrtext.ValueOf(rr)))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		v.Errorf("shop.ark serves %q, and not %q", got, want)
	}
}

func (v visitor) wantKeys(host string, want ...*dnstest.Identity) {
	v.Helper()
	var got []string
	for _, pin := range clitest.Must(v.Keys(v.Context(), v.served(), host, 443)).Pins {
		got = append(got, pinValue(pin))
	}
	if !slices.EqualFunc(got, want, func(pin string, id *dnstest.Identity) bool { return pin == id.Pin }) {
		v.Errorf("%s has the keys %q", host, got)
	}
}

func TestAPinIsJudgedWithTheManagersRecords(t *testing.T) {
	u, v := newShop(t)
	site := dnstest.NewIdentity(t, "shop.ark", nil)
	u.Want(exit.OK, "claim", "plan", "@ NS ns.example.")
	u.Want(exit.OK, "appoint", "shop", "plan")
	wantSaid(t, u.Want(exit.Usage, "pin", "shop", site.CertPath), "is delegated", site.Pin)
	wantSaid(t, u.Want(exit.Usage, "add", "shop", "@ TXT hello"), "NS ns.example., which the manager has set", "--yes")
	v.wantRecords("@ NS ns.example.")

	u.Want(exit.OK, "set", "plan", "* A 192.0.2.1")
	wantSaid(t, u.Want(exit.Usage, "pin", "shop", site.CertPath, "--host", "www"), "would stop answering")
	wantSaid(t, u.Want(exit.Usage, "add", "shop", "www TXT hello"), "would lose its address")
	wantSaid(t, u.Want(exit.OK, "add", "shop", "www TXT hello", "--yes"), "would lose its address")
}

func TestTheNextPinKeepsTheKeysThatVisitorsAccept(t *testing.T) {
	u, v := newShop(t, "@ A 192.0.2.1", "www CNAME @", "blog CNAME host.ark.")
	old, next := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	u.Want(exit.OK, "pin", "shop", old.CertPath)
	u.Want(exit.OK, "claim", "host", "@ A 192.0.2.2", "_443._tcp TLSA "+old.Pin)
	u.Want(exit.OK, "claim", "plan", "app A 192.0.2.3", "_443._tcp.app TLSA "+old.Pin)
	u.Want(exit.OK, "appoint", "shop", "plan")
	u.Want(exit.OK, "pin", "shop", next.CertPath, "--next", "--host", "@,www,blog,app")
	for _, host := range []string{"shop.ark.", "www.shop.ark.", "blog.shop.ark.", "app.shop.ark."} {
		v.wantKeys(host, old, next)
	}
	wantSaid(t, u.Want(exit.Usage, "remove", "shop", "_443._tcp.blog"), "chosen by the owner of host.ark")
}

func TestNoEditIsSavedForAServerThatHasLapsed(t *testing.T) {
	u, v := newShop(t)
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.53")
	u.Want(exit.OK, "add", "shop", "old NS ns.host.ark.")
	u.Want(exit.OK, "release", "host", "--yes")
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.54", "--from", "2")
	rows := u.File("rows.csv")
	clitest.Must(0, os.WriteFile(rows, []byte("name,data\nshop,\"old NS ns.host.ark.\nnew NS ns.host.ark.\"\n"), 0o600))
	for _, args := range [][]string{
		{"add", "shop", "new NS ns.host.ark.", "--yes"}, {"add", "shop", "old NS ns.host.ark."}, {"set", "shop", "new NS ns.host.ark."}, {"bulk", "set", rows},
	} {
		wantSaid(t, u.Want(exit.Usage, args...), "has lapsed")
	}
	wantSaid(t, u.Want(exit.OK, "add", "shop", "@ TXT hello"), "has lapsed")
	u.Want(exit.OK, "remove", "shop", "old")
	u.Want(exit.OK, "add", "shop", "new NS ns.host.ark.")
	v.wantRecords(`@ TXT "hello"`, "new NS ns.host.ark.")
}

func TestADismissedManagersWildcardGetsNoPortOfTheBuyersHost(t *testing.T) {
	site, managers := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	u, v := newShop(t, "@ A 192.0.2.1", "www CNAME @", "_443._tcp TLSA "+site.Pin)
	u.Want(exit.OK, "claim", "plan", "*.www TLSA "+managers.Pin)
	u.Want(exit.OK, "appoint", "shop", "plan")
	u.Want(exit.OK, "transfer", "shop", "--to", record.GenerateKey().Public().Checksummed(), "--unproven", "--yes")
	v.wantKeys("www.shop.ark.", site)
}

func TestAProtectedNameTakesEverydayEditsAndSurvivesATheft(t *testing.T) {
	recoveries := map[string]func(u *clitest.User){
		"by protect": func(*clitest.User) {},
		"by transfer": func(u *clitest.User) {
			u.Want(exit.OK, "transfer", "shop", "--to", u.File("new.pub")+","+u.File("office.pub")+","+u.File("safe.pub"), "--threshold", "2",
				"--key", u.File("office.key"), "--key", u.File("safe.key"), "--yes")
			if bytes := clitest.Must(u.Cluster.Client().Lookup(t.Context(), "shop.ark")).Record.Data; strings.Contains(string(bytes), "$INCLUDE") {
				t.Errorf("after the transfer the name has:\n%s", bytes)
			}
		},
		"by a program that keeps the manager": func(u *clitest.User) {
			c, key := u.Cluster.Client(), func(stem string) record.PrivateKey { return clitest.Must(keyfile.Read(u.File(stem + ".key"))) }
			from := clitest.Must(c.Lookup(t.Context(), "shop.ark")).Record
			clitest.Must(c.Transfer(t.Context(), from, record.Sole(key("new").Public()), key("office"), key("safe")))
		},
	}
	for how, begin := range recoveries {
		t.Run(how, func(t *testing.T) {
			u, v := newShop(t, "@ A 192.0.2.1", "www.shop.ark. CNAME @", "@ MX 10 mail.example.")
			site := dnstest.NewIdentity(t, "shop.ark", nil)
			u.Want(exit.OK, protectShop(u)...)
			v.wantRecords("@ A 192.0.2.1", "www CNAME shop.ark.", "@ MX 10 mail.example.")
			u.Want(exit.OK, "remove", "shop-records", "@ A")
			u.Want(exit.OK, "add", "shop-records", "@ A 192.0.2.2")
			u.Want(exit.OK, "pin", "shop-records", site.CertPath)
			v.wantKeys("www.shop.ark.", site)
			want := []string{"@ A 192.0.2.2", "www CNAME shop.ark.", "@ MX 10 mail.example.", "_443._tcp TLSA " + site.Pin}
			v.wantRecords(want...)
			wantSaid(t, u.Want(exit.Usage, "protect", "shop-records", "--yes"), "holds the records of shop.ark")
			wantSaid(t, u.Want(exit.Usage, "dismiss", "shop", "--key", u.File("office.key"), "--key", u.File("safe.key")), "would no longer be served")

			u.Want(exit.OK, "keygen", u.File("thief.key"))
			wantSaid(t, u.Want(exit.OK, "transfer", "shop-records", "--to", u.File("thief.pub"), "--yes"), "holds the records of shop.ark")
			u.Want(exit.OK, "keygen", u.File("new.key"))
			begin(u)
			v.wantRecords(want...)
			wantSaid(t, u.Want(exit.OK, protectShop(u, "--key", u.File("new.key"))...), "shop-records-2.ark")
			u.Want(exit.OK, "add", "shop-records", "login A 192.0.2.66", "--key", u.File("thief.key"))
			u.Want(exit.Refused, "dismiss", "shop", "--yes", "--key", u.File("owner.key"), "--key", u.File("safe.key"))
			u.Want(exit.OK, "add", "shop-records-2", "blog A 192.0.2.3", "--key", u.File("new.key"))
			v.wantRecords(append(want, "blog A 192.0.2.3")...)
		})
	}
}

func TestAnEverydayEditThatTheNameItselfWouldHideIsRefused(t *testing.T) {
	u, v := newShop(t, "@ A 192.0.2.1")
	u.Want(exit.OK, "claim", "shop-records")
	u.Want(exit.OK, "appoint", "shop", "shop-records")
	wantSaid(t, u.Want(exit.OK, protectShop(u)...), "win over the manager's")
	wantSaid(t, u.Want(exit.Usage, "add", "shop-records", "@ A 192.0.2.2"), "the records in shop.ark itself win")
	wantSaid(t, u.Want(exit.Usage, "add", "shop-records", "www.shop-records.ark. A 192.0.2.2"), "is not shop.ark. or a name under it")
	u.Want(exit.OK, "claim", "plan")
	wantSaid(t, u.Want(exit.Usage, "appoint", "shop-records", "plan"), "does nothing")
	v.wantRecords("@ A 192.0.2.1")
}

func TestAProtectionWhoseLastWriteWasSavedUnseenIsFinished(t *testing.T) {
	u, _ := newShop(t)
	args := protectShop(u, "--no-manager")
	u.LeavePending(args...)
	u.Want(exit.Refused, "add", "shop", "@ TXT hello") // This settles the transfer.
	for range 2 {
		wantSaid(t, u.Want(exit.OK, args...), "now needs two of three keys", "two different places")
	}
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestAFullNameAndOneWithALapsedServerAreProtected(t *testing.T) {
	var lines []string
	for i := range zone.MaxEntries - 1 {
		lines = append(lines, fmt.Sprintf("h%d A 192.0.2.1", i))
	}
	u, v := newShop(t, lines...)
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.53")
	u.Want(exit.OK, "add", "shop", "old NS ns.host.ark.")
	u.Want(exit.OK, "release", "host", "--yes")
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.66", "--from", "2")
	u.Want(exit.OK, protectShop(u)...)
	v.wantRecords(lines...)
}

func TestAStrangerCannotPassForTheNameThatAnotherManages(t *testing.T) {
	u, stranger := clitest.NewUser(t), record.GenerateKey()
	own, next, theirs := dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil)
	u.Want(exit.OK, "claim", "shop-records", "@ A 192.0.2.1", "www CNAME @", "_443._tcp TLSA "+own.Pin)
	c := u.Cluster.Client()
	listing := record.Owner{Threshold: 1, Keys: []record.PublicKey{stranger.Public(), clitest.Must(keyfile.Public(u.File("owner.pub")))}}
	shop := clitest.Must(c.Claim(t.Context(), "shop", listing, []byte("$INCLUDE shop-records.ark 1\n_443._tcp TLSA "+theirs.Pin), stranger))
	if said := u.Want(exit.OK, "pin", "shop-records", next.CertPath, "--next", "--host", "www"); strings.Contains(said, theirs.Pin) {
		t.Errorf("the stranger's key is published:\n%s", said)
	}
	clitest.Must(c.Set(t.Context(), shop.Certified.Record, []byte("$INCLUDE shop-records.ark 1\n@ NS ns.example."), stranger))
	u.Want(exit.OK, "add", "shop-records", "mail A 192.0.2.2")
}

func TestRecoveryReplacesAManagerThatTheOldKeyHasEverHeld(t *testing.T) {
	for _, thiefsChoice := range []string{"thief.pub", "office.pub", "new.pub"} {
		t.Run(thiefsChoice, func(t *testing.T) {
			u, v := newShop(t)
			for _, stem := range []string{"first", "thief", "new"} {
				u.Want(exit.OK, "keygen", u.File(stem+".key"))
			}
			u.Want(exit.OK, "claim", "host", "ns A 192.0.2.53")
			u.Want(exit.OK, "claim", "plan", "@ A 192.0.2.1", "--key", u.File("first.key"))
			u.Want(exit.OK, "appoint", "shop", "plan")
			u.Want(exit.OK, "add", "shop", "lab NS ns.host.ark.")
			u.Want(exit.OK, "transfer", "plan", "--to", u.File("owner.pub"), "--key", u.File("first.key"), "--yes")
			u.Want(exit.OK, protectShop(u)...)
			u.Want(exit.OK, "release", "host", "--yes")
			u.Want(exit.OK, "add", "plan", "login A 192.0.2.66")
			u.Want(exit.OK, "transfer", "plan", "--to", u.File(thiefsChoice), "--yes")
			wantSaid(t, u.Want(exit.OK, protectShop(u, "--key", u.File("new.key"))...), "dismiss", "login 300 A 192.0.2.66")
			u.Want(exit.OK, "remove", "shop-records", "login", "--key", u.File("new.key"))
			v.wantRecords("@ A 192.0.2.1")
		})
	}
}

func TestASaleGivesTheManagerNoKeyThroughAWildcardAlias(t *testing.T) {
	site, managers := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	u, v := newShop(t, "@ A 192.0.2.1", "blogs CNAME @", "*.blogs CNAME app", "_443._tcp TLSA "+site.Pin)
	u.Want(exit.OK, "claim", "plan", "app A 192.0.2.2", "app TLSA "+managers.Pin)
	u.Want(exit.OK, "appoint", "shop", "plan")
	u.Want(exit.OK, "transfer", "shop", "--to", record.GenerateKey().Public().Checksummed(), "--unproven", "--yes")
	v.wantKeys("blogs.shop.ark.", site)
}

func TestAManagerIsKnownForOneWhateverBecomesOfItsText(t *testing.T) {
	u, v := newShop(t, "@ A 192.0.2.1")
	first, second := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	spares := []string{"--key", u.File("office.key"), "--key", u.File("safe.key")}
	u.Want(exit.OK, protectShop(u, "--manager", "edits")...)
	u.Want(exit.OK, "set", "edits", "@ A 192.0.2.2", "_443._tcp TLSA "+first.Pin)
	wantSaid(t, u.Want(exit.Usage, append([]string{"dismiss", "shop"}, spares...)...), "would no longer be served")

	u.Want(exit.OK, append([]string{"pin", "shop", second.CertPath}, spares...)...)
	wantSaid(t, u.Want(exit.Usage, "pin", "edits", first.CertPath), "is not served", "itself win")
	wantSaid(t, u.Want(exit.Usage, "add", "edits", "_443._tcp TLSA "+first.Pin, "x TXT y"), "is not served")
	v.wantKeys("shop.ark.", second)

	u.Want(exit.OK, "claim", "café", "@ A 192.0.2.1")
	u.Want(exit.OK, "claim", "café-records")
	u.Want(exit.OK, "appoint", "café", "café-records")
	wantSaid(t, u.Want(exit.Usage, "add", "café-records", "@ A 192.0.2.2"), "itself win")
}

func TestAClaimHasNoPinThatNobodyCouldUse(t *testing.T) {
	u, site := clitest.NewUser(t), dnstest.NewIdentity(t, "shop.ark", nil)
	wantSaid(t, u.Want(exit.Usage, "claim", "shop", "@ A 192.0.2.1", "_443._tcp.ww TLSA "+site.Pin), "would have no address")
}

// protectAManager protects plan.ark, which a stranger's shop.ark includes.
func protectAManager(t *testing.T) {
	u, stranger := clitest.NewUser(t), record.GenerateKey()
	u.Want(exit.OK, "claim", "plan", "www A 192.0.2.1")
	c := u.Cluster.Client()
	shop := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(stranger.Public()), nil, stranger)).Certified.Record
	clitest.Must(c.Set(t.Context(), shop, []byte("$INCLUDE plan.ark 1"), stranger))
	u.Want(exit.OK, "protect", "plan", "--spare", u.File("office.key"), "--spare", u.File("safe.key"), "--yes")
	visitor{t, zone.NewReader(c)}.wantRecords("www A 192.0.2.1")
}

func TestProtectingAManagerLeavesItsCustomersTheirRecords(t *testing.T) { protectAManager(t) }

// The ledger is too large for the search, which here has no time at all.
func TestProtectingAManagerInALargeRegistryLeavesItsCustomersTheirRecords(t *testing.T) {
	knownbug.Expect(t, "protect-misses-a-customer", "shop.ark serves []")
	includersPatience = 0 // The test has a process to itself.
	protectAManager(t)
}

func TestAStrangerGainsNothingByClaimingTheNameThatAManagerOnceHad(t *testing.T) {
	u, _ := newShop(t)
	own, next, theirs := dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil)
	u.Want(exit.OK, protectShop(u, "--manager", "studio")...)
	u.Want(exit.OK, "release", "shop", "--yes", "--key", u.File("office.key"), "--key", u.File("safe.key"))
	u.Want(exit.OK, "set", "studio", "@ A 192.0.2.1", "www CNAME @", "_443._tcp TLSA "+own.Pin)
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	shop := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(stranger.Public()), []byte("$INCLUDE studio.ark 1\n_443._tcp TLSA "+theirs.Pin), stranger))
	wantSaid(t, u.Want(exit.Usage, "pin", "studio", next.CertPath, "--next", "--host", "www"), "without --next")
	if said := u.Want(exit.OK, "pin", "studio", own.CertPath, next.CertPath, "--host", "www"); strings.Contains(said, theirs.Pin) {
		t.Errorf("the stranger's key is published:\n%s", said)
	}
	clitest.Must(c.Set(t.Context(), shop.Certified.Record, []byte("$INCLUDE studio.ark 1\n@ NS ns.example."), stranger))
	wantSaid(t, u.Want(exit.Usage, "add", "studio", "mail A 192.0.2.2"), "add --yes")
	u.Want(exit.OK, "add", "studio", "mail A 192.0.2.2", "--yes")
}

func TestAManagerWhoseKeyHasNotSignedForItsNameDoesThatNameNoHarmUnasked(t *testing.T) {
	now, next := dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil)
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1", "login A 192.0.2.5", "_443._tcp TLSA "+now.Pin)
	other := u.Elsewhere()
	other.Want(exit.OK, "keygen", other.File("other.key"))
	key := "--key=" + other.File("other.key")
	other.Want(exit.OK, "claim", "edits", "; records of shop.ark", "www CNAME @", key)
	u.Want(exit.OK, "appoint", "shop", "edits", "--yes")
	wantSaid(t, other.Want(exit.Usage, "pin", "edits", next.CertPath, "--next", "--host", "www", key), "www.shop.ark", "without --next")
	wantSaid(t, other.Want(exit.Usage, "add", "edits", "login A 192.0.2.6", key), "itself win", "--yes")
	other.Want(exit.OK, "pin", "edits", now.CertPath, next.CertPath, "--host", "www", key)
}

func TestNextNeitherDropsNorRevivesAKeyInAManagerWithAKeyOfItsOwn(t *testing.T) {
	old, now, next := dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil), dnstest.NewIdentity(t, "a.ark", nil)
	for manager, lines := range map[string][]string{
		"shop-records": {"www CNAME @"},
		"edits":        {"; records of shop.ark", "www CNAME @", "@ A 192.0.2.1", "_443._tcp TLSA " + old.Pin, "_443._tcp TLSA " + now.Pin},
	} {
		t.Run(manager, func(t *testing.T) {
			u, _ := newShop(t, "@ A 192.0.2.1", "_443._tcp TLSA "+now.Pin)
			u.Want(exit.OK, "keygen", u.File("other.key"))
			key := "--key=" + u.File("other.key")
			u.Want(exit.OK, append([]string{"claim", manager, key}, lines...)...)
			u.Want(exit.OK, "appoint", "shop", manager, "--yes")
			wantSaid(t, u.Want(exit.Usage, "pin", manager, next.CertPath, "--next", "--host", "www", key), "without --next")
		})
	}
}

func TestARecordIsNotCalledRemovedWhileTheOtherHalfOfAProtectedNameHasIt(t *testing.T) {
	u, v := newShop(t, "old A 192.0.2.5")
	u.Want(exit.OK, protectShop(u)...)
	two := []string{"--key", u.File("office.key"), "--key", u.File("safe.key")}
	u.Want(exit.OK, append([]string{"add", "shop", "login A 192.0.2.6"}, two...)...)
	wantSaid(t, u.Want(exit.Usage, append([]string{"remove", "shop", "old"}, two...)...), "is in shop-records.ark")
	wantSaid(t, u.Want(exit.Usage, "remove", "shop-records", "login"), "is in shop.ark")
	for range 2 {
		u.Want(exit.OK, "remove", "shop-records", "old")
	}
	v.wantRecords("login A 192.0.2.6")
}

func TestAManagerMayBeClaimedWithOnlyPins(t *testing.T) {
	pin := "_443._tcp TLSA " + dnstest.NewIdentity(t, "a.ark", nil).Pin
	u := clitest.NewUser(t)
	u.Want(exit.Usage, "claim", "edits", pin)
	u.Want(exit.OK, "claim", "edits", "; records of shop.ark", pin)
}

func TestAManagerIsKnownForOneAfterItsCommentAndItsKeyHaveGone(t *testing.T) {
	u, _ := newShop(t, "login A 192.0.2.5")
	u.Want(exit.OK, "claim", "edits", "; records of shop.ark")
	u.Want(exit.OK, "appoint", "shop", "edits")
	u.Want(exit.OK, "set", "edits", "@ A 192.0.2.2")
	wantSaid(t, u.Want(exit.Usage, "add", "edits", "login A 192.0.2.6", "--yes"), "itself win")

	u.Want(exit.OK, "keygen", u.File("new.key"))
	u.Want(exit.OK, "transfer", "edits", "--to", u.File("new.pub"), "--yes")
	wantSaid(t, u.Want(exit.Usage, "dismiss", "shop"), "would no longer be served")
	wantSaid(t, u.Want(exit.Usage, "add", "edits", "login A 192.0.2.6", "--key", u.File("new.key")), "itself win", "--yes")
	u.Want(exit.OK, "add", "edits", "login A 192.0.2.6", "--key", u.File("new.key"), "--yes")
}

func TestAShardThatIsDownOnlyLeavesTheSearchForIncludersUnfinished(t *testing.T) {
	t.Parallel()
	const customer = "example.ark" // in shard 0
	cluster, key := inproc.Start(t, inproc.Options{Shards: 2}), record.GenerateKey()
	c := cluster.Client()
	plan := clitest.Must(c.Claim(t.Context(), "plan", record.Sole(key.Public()), nil, key)).Certified.Record
	clitest.Must(c.Claim(t.Context(), customer, record.Sole(key.Public()), []byte("$INCLUDE plan.ark 1"), key))
	cutOff := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if slices.ContainsFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[1] == addr }) {
			return nil, net.ErrClosed
		}
		return cluster.Dial(ctx, addr)
	}})
	if includer, isWhole := findIncluder(t.Context(), cutOff, plan); includer != customer || isWhole {
		t.Errorf("the search finds %q, and is whole: %t", includer, isWhole)
	}
}

// protectBesideAStranger protects shop.ark, which a stranger's name includes, and makes an everyday edit.
func protectBesideAStranger(t *testing.T, flags ...string) {
	u, _ := newShop(t, "@ A 192.0.2.1")
	stranger := record.GenerateKey()
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "other", record.Sole(stranger.Public()), []byte("$INCLUDE shop.ark 1"), stranger))
	u.Want(exit.OK, protectShop(u, flags...)...)
	u.Want(exit.OK, "set", "shop-records", "@ A 192.0.2.2")
}

func TestAnOwnerCanMoveTheRecordsThatAStrangerIncludes(t *testing.T) {
	protectBesideAStranger(t, "--move")
}

func TestAStrangerDoesNotKeepProtectionFromMovingTheRecords(t *testing.T) {
	knownbug.Expect(t, "stranger-keeps-protect-from-moving", "itself win")
	protectBesideAStranger(t)
}
