package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func TestEmptyInputDoesNotEraseANamesRecords(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	file := func(text string) string {
		must(0, os.WriteFile(u.file("input"), []byte(text), 0o644))
		return u.file("input")
	}
	refused := func(args ...string) {
		t.Helper()
		if output := u.want(exitUsage, append([]string{"set", "shop"}, args...)...); !strings.Contains(output, "--empty") {
			t.Errorf("set %q does not name the flag:\n%s", args, output)
		}
	}
	for _, text := range []string{"", "\n", " \t\r\n", "; made by a generator that then failed\n$TTL 300\n"} {
		refused("--file", file(text))
		refused("--file", file(text), "--force")
		refused("--file", file(text), "www A 192.0.2.2", "; and\n; more")
		refused("--file", file(text), "--propose", u.file("draft.json"))
	}
	refused("--file", file(""), "--raw")
	refused("--import", file("$ORIGIN example.com.\n@ 300 SOA ns1.provider.net. hostmaster 1 7200 900 1209600 300\n"))
	refused("")
	refused()
	u.wantVersion(u.cluster.Client(), 1)

	u.want(exitOK, "set", "shop", "--file", file("@ A 192.0.2.2"), "www CNAME @")
	u.want(exitOK, "set", "shop", "; only text, as it was typed")
	u.want(exitOK, "set", "shop", "--file", file("; other text, which erases no record\n"))
	u.want(exitOK, "set", "shop", "--empty")
	u.want(exitOK, "set", "shop", "--file", file("")) // There is nothing to erase.
	if now := must(u.cluster.Client().Lookup(t.Context(), "shop")).Record; now.Version != 5 || len(now.Data) > 0 {
		t.Errorf("version %d has %q", now.Version, now.Data)
	}
}

func TestDataThatIsTooLargeIsRefusedBeforeItIsShown(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "; "+strings.Repeat("x", 4090))
	if output := u.want(exitUsage, "add", "shop", "www A 192.0.2.1"); !strings.Contains(output, "4109") || strings.Contains(output, "changes") {
		t.Errorf("it should give the size, and no diff:\n%.300s", output)
	}
}

func TestANameIsNotTransferredToAKeyThatNobodyIsKnownToHold(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	for _, name := range []string{"bob", "lost", "replaced"} {
		u.want(exitOK, "keygen", u.file(name+".key"))
	}
	must(0, os.Remove(u.file("lost.key")))
	must(0, os.WriteFile(u.file("replaced.key"), must(os.ReadFile(u.file("bob.key"))), 0o600))
	must(keyfile.GenerateEncrypted(u.file("locked.key"), func(string) (string, error) { return "secret", nil }))
	bob, lost := u.file("bob.pub"), u.file("lost.pub")

	for _, to := range [][]string{
		{"--to", lost}, {"--to", u.file("replaced.pub")}, {"--to", record.GenerateKey().Public().Checksummed()},
		{"--to", bob + "," + lost, "--threshold", "2"}, {"--to", lost, "--propose", u.file("draft.json")},
	} {
		if output := u.want(exitUsage, append([]string{"transfer", "shop", "--yes"}, to...)...); !strings.Contains(output, "ark request") {
			t.Errorf("%v does not say what to do:\n%s", to, output)
		}
	}
	u.wantVersion(u.cluster.Client(), 1)

	mine := must(keyfile.Public(u.file("owner.pub"))).Checksummed()
	u.want(exitOK, "transfer", "shop", "--yes", "--to", mine+","+lost, "--threshold", "1")
	u.want(exitOK, "transfer", "shop", "--yes", "--to", bob)
	u.want(exitOK, "transfer", "shop", "--key", u.file("bob.key"), "--to", u.file("locked.pub"), "--propose", u.file("draft.json"))
	u.want(exitOK, "transfer", "shop", "--key", u.file("bob.key"), "--yes", "--to", lost, "--unproven")
	u.wantVersion(u.cluster.Client(), 4)
}
