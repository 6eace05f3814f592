package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func TestEmptyInputDoesNotEraseANamesRecords(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	file := func(text string) string {
		clitest.Must(0, os.WriteFile(u.File("input"), []byte(text), 0o644))
		return u.File("input")
	}
	refused := func(args ...string) {
		t.Helper()
		if output := u.Want(exit.Usage, append([]string{"set", "shop"}, args...)...); !strings.Contains(output, "--empty") {
			t.Errorf("set %q does not name the flag:\n%s", args, output)
		}
	}
	for _, text := range []string{"", "\n", " \t\r\n", "; made by a generator that then failed\n$TTL 300\n"} {
		refused("--file", file(text))
		refused("--file", file(text), "--force")
		refused("--file", file(text), "www A 192.0.2.2", "; and\n; more")
		refused("--file", file(text), "--propose", u.File("draft.json"))
	}
	refused("--file", file(""), "--raw")
	refused("--import", file("$ORIGIN example.com.\n@ 300 SOA ns1.provider.net. hostmaster 1 7200 900 1209600 300\n"))
	refused("")
	refused()
	u.WantVersion(u.Cluster.Client(), 1)

	u.Want(exit.OK, "set", "shop", "--file", file("@ A 192.0.2.2"), "www CNAME @")
	u.Want(exit.OK, "set", "shop", "; only text, as it was typed")
	u.Want(exit.OK, "set", "shop", "--file", file("; other text, which erases no record\n"))
	u.Want(exit.OK, "set", "shop", "--empty")
	u.Want(exit.OK, "set", "shop", "--file", file("")) // There is nothing to erase.
	if now := clitest.Must(u.Cluster.Client().Lookup(t.Context(), "shop")).Record; now.Version != 5 || len(now.Data) > 0 {
		t.Errorf("version %d has %q", now.Version, now.Data)
	}
}

func TestDataThatIsTooLargeIsRefusedBeforeItIsShown(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "; "+strings.Repeat("x", 4090))
	if output := u.Want(exit.Usage, "add", "shop", "www A 192.0.2.1"); !strings.Contains(output, "4109") || strings.Contains(output, "changes") {
		t.Errorf("it should give the size, and no diff:\n%.300s", output)
	}
}

func TestANameIsNotTransferredToAKeyThatNobodyIsKnownToHold(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	for _, name := range []string{"bob", "lost", "replaced"} {
		u.Want(exit.OK, "keygen", u.File(name+".key"))
	}
	clitest.Must(0, os.Remove(u.File("lost.key")))
	clitest.Must(0, os.WriteFile(u.File("replaced.key"), clitest.Must(os.ReadFile(u.File("bob.key"))), 0o600))
	bob, lost := u.File("bob.pub"), u.File("lost.pub")

	for _, to := range [][]string{
		{"--to", lost}, {"--to", u.File("replaced.pub")}, {"--to", record.GenerateKey().Public().Checksummed()},
		{"--to", bob + "," + lost, "--threshold", "2"}, {"--to", lost, "--propose", u.File("draft.json")},
	} {
		if output := u.Want(exit.Usage, append([]string{"transfer", "shop", "--yes"}, to...)...); !strings.Contains(output, "ark request") {
			t.Errorf("%v does not say what to do:\n%s", to, output)
		}
	}
	u.WantVersion(u.Cluster.Client(), 1)

	mine := clitest.Must(keyfile.Public(u.File("owner.pub"))).Checksummed()
	u.Want(exit.OK, "transfer", "shop", "--yes", "--to", mine+","+lost, "--threshold", "1")
	u.Want(exit.OK, "transfer", "shop", "--yes", "--to", bob)
	u.Want(exit.OK, "transfer", "shop", "--key", u.File("bob.key"), "--to", u.File("owner.pub"), "--propose", u.File("draft.json"))
	u.Want(exit.OK, "transfer", "shop", "--key", u.File("bob.key"), "--yes", "--to", lost, "--unproven")
	u.WantVersion(u.Cluster.Client(), 4)
}
