package serve

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestARevokedRelayMayBeGivenAsItsPubFileHasIt(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("relay.key"))
	line := strings.TrimSpace(string(clitest.Must(os.ReadFile(u.File("relay.pub")))))
	settings := "genesis = 'genesis.json'\nkey = 'relay.key'\ndata = 'data'\nlisten = ':7400'\nrevoked_relays = ['" + line + "']\n"
	clitest.Must(0, os.WriteFile(u.File("0.toml"), []byte(settings), 0o600))
	if s, err := ReadOperatorSetup(u.File("0.toml")); err != nil || s.revoked[0] != s.PrivateKey.Public() {
		t.Errorf("the key is not revoked: %v", err)
	}
}

func TestAStatementNeedsNoVariableOfTheKeysPath(t *testing.T) {
	u := clitest.NewUser(t)
	const settings = "genesis = 'genesis.json'\nkey = '$ARK_NEVER_SET/operator.key'\ndata = 'data'\nkeep = 'keep'\nlisten = ':7400'\n"
	clitest.Must(0, os.WriteFile(u.File("0.toml"), []byte(settings), 0o600))
	clitest.Must(0, os.MkdirAll(u.File("keep/"+u.Cluster.Genesis.ID().String()[:16]+"/shard-0"), 0o700))
	u.Want(exit.OK, "operator", "statement", "--config", u.File("0.toml"), "--month", "2030-01")
}
