package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

func TestARegistrarKeepsNoSayInANameThatIsRedeemed(t *testing.T) {
	const code = "Vq7!mZ2@xK9#pL4$wR8^"
	u, registrar, plan := clitest.NewUser(t), record.GenerateKey(), handover.NewPlan("shop.ark")
	c, holders := u.Cluster.Client(), record.Sole(registrar.Public())
	holders.Keys = append(holders.Keys, clitest.Must(handover.CodeKey(u.Cluster.Genesis.ID(), "shop.ark", code)).Public())
	clitest.Must(c.Claim(t.Context(), plan, record.Sole(registrar.Public()), []byte("www A 192.0.2.1\n"), registrar))
	clitest.Must(c.Claim(t.Context(), "shop", holders, zone.WithInclude([]byte("@ TXT own\n"), zone.Include{Name: plan, Since: 1}), registrar))
	clitest.Must(0, os.WriteFile(u.File("code"), []byte(code), 0o600))
	for range 2 {
		u.Want(exit.OK, "redeem", "shop", u.File("code"))
	}
	u.WantVersion(c, 2)
	if data := dataOf(u, "shop.ark"); strings.Contains(data, plan) || !strings.Contains(data, "192.0.2.1") || !strings.Contains(data, "TXT own") {
		t.Errorf("the name has the data %q", data)
	}
}

func TestARedeemedNameKeepsNoIncludeThatDoesNotCountYet(t *testing.T) {
	const code = "Vq7!mZ2@xK9#pL4$wR8^"
	u, registrar := clitest.NewUser(t), record.GenerateKey()
	holders := record.Sole(registrar.Public())
	holders.Keys = append(holders.Keys, clitest.Must(handover.CodeKey(u.Cluster.Genesis.ID(), "shop.ark", code)).Public())
	counted := "@ TXT own\n" + strings.Repeat("$TTL 300\n", 99)
	unpinned := clitest.Must(client.DraftClaim("shop", nil, holders, []byte(counted+"$INCLUDE backdoor.ark 1\n")))
	clitest.Must(u.Cluster.Client().Save(t.Context(), clitest.Must(unpinned.Sign(u.Cluster.Genesis.ID(), nil, registrar))))
	clitest.Must(0, os.WriteFile(u.File("code"), []byte(code), 0o600))
	u.Want(exit.OK, "redeem", "shop", u.File("code"))
	if data := dataOf(u, "shop.ark"); data != counted {
		t.Errorf("the name has the data %q", data)
	}
}

func TestAPlanThatHasLapsedDoesNotCountAsEntrusted(t *testing.T) {
	u, registrar, plan := clitest.NewUser(t), record.GenerateKey(), handover.NewPlan("shop.ark")
	c, theirs := u.Cluster.Client(), record.Sole(registrar.Public())
	first := clitest.Must(c.Claim(t.Context(), plan, theirs, nil, registrar)).Certified.Record
	u.Want(exit.OK, "claim", "shop", "$INCLUDE "+plan+" 1")
	clitest.Must(c.Release(t.Context(), first, registrar))
	clitest.Must(c.Claim(t.Context(), plan, theirs, nil, registrar))
	u.Want(exit.Refused, "entrust", "shop", registrar.Public().Checksummed())
}
