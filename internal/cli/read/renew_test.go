package read

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestRenewingAHomeTakesRoomInProportionToItsVersions(t *testing.T) {
	u := clitest.NewUser(t)
	const versions = maxLater + 10
	u.Want(exit.OK, "claim", "shop")
	for version := 2; version <= versions; version++ {
		u.Want(exit.OK, "set", "shop", fmt.Sprintf("@ TXT v%d", version))
	}
	u.Rekey()
	certificate := func(version int) string {
		return clitest.Must(filepath.Glob(u.File(fmt.Sprintf("*/shop.ark/%d.cert", version))))[0]
	}

	for _, want := range []string{fmt.Sprint(maxLater+1, " renewed"), "0 renewed"} {
		if output := u.Want(exit.OK, "renew"); !strings.Contains(output, want+",") || !strings.Contains(output, "\n9 of old versions are left") {
			t.Errorf("it should say %q, and that 9 are left:\n%s", want, output)
		}
	}
	for version := 1; version <= versions; version++ {
		if later := len(clitest.Must(certfile.Parse(certificate(version))).Certificates[0].Later); later > maxLater {
			t.Errorf("the certificate of version %d holds %d later versions", version, later)
		}
		if version+maxLater >= versions {
			u.Want(exit.OK, "verify", "--offline", certificate(version))
		}
	}

	u.Want(exit.Retired, "verify", "--offline", certificate(1))
	u.Want(exit.OK, "renew", certificate(1))
	u.Want(exit.OK, "verify", "--offline", certificate(1))
}

func TestTheNewestCertificateInAHomeIsRenewedHoweverOldItIs(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	for range maxLater + 1 {
		u.SetElsewhere("")
	}
	u.Rekey()
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "verify", clitest.Must(filepath.Glob(u.File("*/shop.ark/1.cert")))[0])
}
