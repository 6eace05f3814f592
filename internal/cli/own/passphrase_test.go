package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
)

func textOf(path string) string { return string(clitest.Must(os.ReadFile(path))) }

func writeText(path, text string) string {
	clitest.Must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAPassphraseCostsAFileNoneOfItsKeys(t *testing.T) {
	d := clitest.NewDesk(t)
	t.Setenv(shell.PassphraseFile, writeText("secret", "a passphrase\n"))
	clitest.Must(d.Ark("keygen", "a.key"))
	clitest.Must(d.Ark("keygen", "b.key"))
	backup := "for the shop\n" + textOf("a.key") + textOf("b.key")
	clitest.Must(d.Ark("passphrase", writeText("backup.key", backup)))
	encrypted := textOf("backup.key")
	clitest.Must(d.Ark("passphrase", "backup.key", "--remove"))
	if strings.Contains(encrypted, "PRIVATE KEY") || textOf("backup.key") != backup {
		t.Errorf("the backup was encrypted as\n%sand came back as\n%s", encrypted, textOf("backup.key"))
	}
	for _, joined := range []string{encrypted + encrypted, encrypted + textOf("b.key"), "a note\n" + encrypted} {
		if _, err := d.Ark("passphrase", writeText("joined.key", joined), "--remove"); err == nil || textOf("joined.key") != joined {
			t.Errorf("a file of several parts has been rewritten: %v", err)
		}
	}
}

func TestAPassphraseIsNotChangedToItself(t *testing.T) {
	d := clitest.NewDesk(t)
	t.Setenv(shell.PassphraseFile, writeText("old", "leaked\n"))
	clitest.Must(d.Ark("keygen", "a.key", "--encrypt"))
	for _, command := range []string{"passphrase a.key", "passphrase a.key --new-from old"} {
		if output, err := d.Ark(strings.Fields(command)...); exit.Of(err) != exit.Usage {
			t.Fatalf("ark %s: %s%v", command, output, err)
		}
	}
	clitest.Must(d.Ark("passphrase", "a.key", "--new-from", writeText("new", "another\n")))
	t.Setenv(shell.PassphraseFile, "new")
	clitest.Must(d.Ark("pubkey", "a.key"))
}
