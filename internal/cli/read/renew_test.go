package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestRenewingAHomeTakesRoomInProportionToItsVersions(t *testing.T) {
	u := newUser(t)
	const versions = maxLater + 10
	u.want(exitOK, "claim", "shop")
	for version := 2; version <= versions; version++ {
		u.want(exitOK, "set", "shop", fmt.Sprintf("@ TXT v%d", version))
	}
	u.rekey()
	certificate := func(version int) string {
		return must(filepath.Glob(u.file(fmt.Sprintf("*/shop.ark/%d.cert", version))))[0]
	}

	for _, want := range []string{fmt.Sprint(maxLater+1, " renewed"), "0 renewed"} {
		if output := u.want(exitOK, "renew"); !strings.Contains(output, want+",") || !strings.Contains(output, "\n9 of old versions are left") {
			t.Errorf("it should say %q, and that 9 are left:\n%s", want, output)
		}
	}
	for version := 1; version <= versions; version++ {
		if later := len(must(parseCertFile(certificate(version))).Certificates[0].Later); later > maxLater {
			t.Errorf("the certificate of version %d holds %d later versions", version, later)
		}
		if version+maxLater >= versions {
			u.want(exitOK, "verify", "--offline", certificate(version))
		}
	}

	u.want(exitRetired, "verify", certificate(1))
	u.want(exitOK, "renew", certificate(1))
	u.want(exitOK, "verify", certificate(1))
}

func TestTheNewestCertificateInAHomeIsRenewedHoweverOldItIs(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	for range maxLater + 1 {
		u.setElsewhere("")
	}
	u.rekey()
	u.want(exitOK, "renew")
	u.want(exitOK, "verify", must(filepath.Glob(u.file("*/shop.ark/1.cert")))[0])
}
