package bulk

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func command(u *clitest.User, verb, text string, flags ...string) []string {
	clitest.Must(0, os.WriteFile(u.File("in.csv"), []byte(text), 0o600))
	return append([]string{"bulk", verb, u.File("in.csv"), "--timeout", "2m"}, flags...)
}

func run(u *clitest.User, code exit.Code, verb, text string, flags ...string) string {
	u.Helper()
	return u.Want(code, command(u, verb, text, flags...)...)
}

func wantText(t *testing.T, output string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(output, part) {
			t.Errorf("%q is missing from:\n%s", part, output)
		}
	}
}

func TestEveryFaultyRowIsListedAndNothingIsWritten(t *testing.T) {
	u := clitest.NewUser(t)
	wantText(t, run(u, exit.Usage, "claim", "name,data\nshop,\nno name,\nb,@ A 999\nSHOP.ark,; other\n@roster,\n"), "row 3 ", "row 4 ", "row 5 (shop.ark): row 2 asks", "row 6 ", "4 of 5 rows")
	wantText(t, run(u, exit.Usage, "claim", "name,data\nshop,\na,@ NS ns.nobody.ark.\nb,@ NS ns.nobody.ark.\n"), "row 3 ", "row 4 ", "has no owner")
	wantText(t, run(u, exit.OK, "claim", "name,data\nshop,\nfull,@ A 192.0.2.1\nold,\nShop.ark.,\n"), "2,shop.ark,saved,1,", "5,shop.ark,saved,1,This repeats row 2.")

	u.Elsewhere().Want(exit.OK, "claim", "unseen", "@ A 192.0.2.1")
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	u.Want(exit.OK, "claim", "bobs", "--key", u.File("bob.key"))
	wantText(t, run(u, exit.Usage, "set", "name,data\nshop,; new\nfull,\nunseen,@ A 192.0.2.2\nbobs,; new\nfree,; new\n"),
		"--empty", "has not been seen here", "bobs.ark needs the signature", "free.ark has no owner", "4 of 5 rows")
	wantText(t, run(u, exit.Lost, "set", "name,data,from\nshop,; new,1\nold,; new,2\n"), "row 3 ")
	wantText(t, run(u, exit.Usage, "set", "name,data,from\nshop,; new,\n"), "is no version")
	u.WantVersion(u.Cluster.Client(), 1)
	run(u, exit.OK, "set", "name,data\nfull,\nunseen,@ A 192.0.2.2\n", "--empty", "--force")
	wantText(t, run(u, exit.Lost, "claim", "bobs\nshop\nunseen\nnew\n"), "bobs.ark,lost,,", "shop.ark,unchanged,1", "unseen.ark,refused,,", "new.ark,saved,1")
}

func TestNoFreeNameIsShownToAServer(t *testing.T) {
	u := clitest.NewUser(t)
	wantText(t, run(u, exit.NoOwner, "lookup", "shop\n"), "1,shop.ark,free,")
	run(u, exit.NoOwner, "set", "name,data\nshop,; x\n")
	u.LeavePending(command(u, "claim", "shop\n", "--job", "j")...)
	wantText(t, u.Want(exit.OK, "list"), "shop.ark  -        free (never claimed)")
	wantText(t, run(u, exit.OK, "claim", "shop\n", "--job", "j"), "shop.ark,saved,1")
	if _, asked := u.Asked.Load(record.HashName("shop.ark")); asked {
		t.Error("the name was looked up")
	}
}

func TestOnlyAJobTiesRunsTogether(t *testing.T) {
	u := clitest.NewUser(t)
	const file = "name,data\nshop,; bulk\nother,; bulk\n"
	run(u, exit.OK, "claim", "shop\nother\n")
	said := u.LeavePending(command(u, "set", file, "--force")...)
	job := regexp.MustCompile(`--resume (\w+)`).FindStringSubmatch(said)[1]
	run(u, exit.Usage, "set", file, "--force", "--resume", job+"x")
	wantText(t, run(u, exit.OK, "set", file, "--force", "--resume", job), "shop.ark,saved,2", "other.ark,saved,2")

	u.Want(exit.OK, "set", "shop", "; later")
	wantText(t, run(u, exit.OK, "set", file, "--force", "--resume", job), "shop.ark,superseded,2", "other.ark,saved,2")
	u.WantVersion(u.Cluster.Client(), 3)
	wantText(t, run(u, exit.OK, "set", file), "shop.ark,saved,4", "other.ark,unchanged,2")
}

func TestARowThatAnotherCommandHasSettledIsNotRepeated(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	set := command(u, "set", "name,data\nshop,; bulk\n", "--force", "--job", "j")
	wantText(t, u.LeavePending(set...), "shop.ark,unknown,")
	u.Want(exit.OK, "set", "shop", "; later")
	wantText(t, u.Want(exit.OK, set...), "shop.ark,superseded,2")
	u.WantVersion(u.Cluster.Client(), 3)

	u.LeavePending("set", "shop", "; single")
	wantText(t, run(u, exit.OK, "set", "name,data\nshop,; last\n"), "shop.ark,saved,5")
}

func TestATransferHasTheProtectionsOfASingleOne(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "shop\nasked\ncold\n")
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	bob, cold := u.File("bob.pub"), record.GenerateKey().Public().Checksummed()
	wantText(t, run(u, exit.Usage, "transfer", "shop\n", "--to", bob), "no terminal")
	wantText(t, run(u, exit.Usage, "transfer", "shop\n", "--to", cold, "--yes"), "--unproven")
	wantText(t, run(u, exit.Usage, "transfer", "name,to\ncold,"+cold, "--yes"), "--unproven")
	run(u, exit.Usage, "transfer", "name,to\ncold,"+cold, "--yes", "--unproven", "--to", bob)
	run(u, exit.OK, "transfer", "name,to\ncold,"+cold, "--yes", "--unproven")

	u.Want(exit.OK, "request", "asked", "--key", u.File("bob.key"), "--out", u.File("asked.request"))
	run(u, exit.OK, "transfer", fmt.Sprintf("name,to,request\nshop,%s,\nasked,,%s\n", bob, u.File("asked.request")), "--yes")
	run(u, exit.OK, "transfer", "shop\nasked\n", "--to", u.File("owner.pub"), "--key", u.File("bob.key"), "--yes")
	wantText(t, run(u, exit.Lost, "transfer", "shop\n", "--to", bob, "--yes"), "may have made this change already", `column "from"`)
	wantText(t, run(u, exit.Duplicate, "transfer", "name,from\nshop,1\nasked,3\n", "--to", bob, "--yes"), "shop.ark,duplicate,2", "asked.ark,saved,4")
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestALookupCanBeEditedAndSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1", `@ TXT "a;b"`)
	u.Want(exit.OK, "claim", "formula", "--raw", "=cmd|calc")
	u.Want(exit.OK, "claim", "escape", "--raw", "\x1b[2J")
	wantText(t, run(u, exit.OK, "lookup", "formula\nescape\n"), ",'=cmd|calc,", ",,The data is not plain text")

	found, _, _ := strings.Cut(run(u, exit.OK, "lookup", "Name;Customer\nshop;Ann\n"), "1 row:")
	wantText(t, run(u.Elsewhere(), exit.OK, "set", found), "2;shop.ark;unchanged;1")
	run(u.Elsewhere(), exit.OK, "set", strings.Replace(found, "192.0.2.1", "192.0.2.2", 1))
	if data := clitest.Must(u.Cluster.Client().Lookup(t.Context(), "shop")).Record.Data; string(data) != "@ A 192.0.2.2\n@ TXT \"a;b\"\n" {
		t.Errorf("the name has %q", data)
	}
	run(u, exit.Lost, "set", strings.Replace(found, "192.0.2.1", "192.0.2.3", 1))
	u.Want(exit.Lost, "set", "shop", "@ A 192.0.2.3")
	run(u, exit.OK, "lookup", "shop\n")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.3")
}

func TestPackedNamesAreListedAndTheirCertificatesRenewed(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "a\nb\n")
	u.Want(exit.OK, "claim", "c")
	u.Rekey()
	if list := u.Want(exit.OK, "list", "--timeout", "2m"); strings.Count(list, " yours\n") != 3 {
		t.Error(list)
	}
	wantText(t, u.Want(exit.OK, "renew", "--timeout", "2m"), "3 renewed, and 0")
	wantText(t, u.Want(exit.OK, "renew", "--timeout", "2m"), "0 renewed, and 3")
}

func TestNoCommandShowsAServerTheReleasedNameThatItClaims(t *testing.T) {
	u := clitest.NewUser(t)
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	var last *record.Record
	for _, name := range []string{"one", "row", "drafted"} {
		first := clitest.Must(c.Claim(t.Context(), name, record.Sole(stranger.Public()), nil, stranger)).Certified.Record
		last = clitest.Must(c.Release(t.Context(), first, stranger)).Certified.Record
	}
	// Any operator may be the one to show a command its checkpoint.
	isBehind := func(s client.Status) bool { return s.Checkpoint == nil || s.Checkpoint.Number <= last.ReleasedIn }
	for slices.ContainsFunc(c.Status(t.Context()), isBehind) {
		time.Sleep(100 * time.Millisecond)
	}
	u.Want(exit.OK, "claim", "drafted", "--key", u.File("owner.key"), "--propose", u.File("draft.json"))
	wantText(t, u.Want(exit.OK, "claim", "one"), "one.ark version 3")
	wantText(t, run(u, exit.OK, "claim", "row\n"), "row.ark,saved,3")
	for _, name := range []string{"one.ark", "row.ark", "drafted.ark"} {
		if _, asked := u.Asked.Load(record.HashName(name)); asked {
			t.Errorf("a server has been asked for %s", name)
		}
	}
	wantText(t, u.Want(exit.OK, "submit", u.File("draft.json")), "drafted.ark version 3")
}
