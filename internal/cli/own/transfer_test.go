package own

import (
	"os"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
)

func TestAnEncryptedKeyIsAtHandOnlyIfItOpensAndIsTheNewOwners(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "keygen", u.File("lost.key"))
	passphrase := func(text string) { clitest.Must(0, os.WriteFile(u.File("passphrase"), []byte(text), 0o600)) }
	t.Setenv(shell.PassphraseFile, u.File("passphrase"))
	passphrase("correct horse")
	u.Want(exit.OK, "keygen", "--encrypt", u.File("cold.key"))

	// Everybody's files have the same names, so a stranger's public key can come to lie beside an encrypted key of one's own.
	clitest.Must(0, os.WriteFile(u.File("lost.key"), clitest.Must(os.ReadFile(u.File("cold.key"))), 0o600))
	u.Want(exit.Usage, "transfer", "shop", "--yes", "--to", u.File("lost.pub"))
	passphrase("forgotten")
	u.Want(exit.Usage, "transfer", "shop", "--yes", "--to", u.File("cold.pub"))
	passphrase("correct horse")
	u.Want(exit.OK, "transfer", "shop", "--yes", "--to", u.File("cold.pub"))
}
