package dnstest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// CheckZone checks the zone by itself. Without "-i local", named-checkzone would also look its hosts up on the Internet.
func CheckZone(t *testing.T, zone []byte) {
	t.Helper()
	if _, err := exec.LookPath("named-checkzone"); err != nil {
		Lacks(t, "named-checkzone")
	}
	path := filepath.Join(t.TempDir(), "ark.zone")
	if err := os.WriteFile(path, zone, 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("named-checkzone", "-i", "local", "ark", path).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
