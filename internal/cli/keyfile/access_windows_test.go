package keyfile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/windows"

	"github.com/ark-registry/ark/internal/store/files"
)

func TestAKeyThatEveryoneMayReadIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	if _, err := Generate(path); err != nil {
		t.Fatal(err)
	}
	const everyone = "*S-1-1-0"
	if output, err := exec.Command("icacls", path, "/grant", everyone+":R").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if _, err := Read(path); err == nil {
		t.Error("a key that everyone may read is used all the same")
	}
}

// letRead adds a group to an access list. It needs no icacls, which does nothing under Wine.
func letRead(t *testing.T, path string, group windows.WELL_KNOWN_SID_TYPE, inheritance uint32) {
	t.Helper()
	sid, unknown := windows.CreateWellKnownSid(group)
	descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err := errors.Join(unknown, err); err != nil {
		t.Fatal(err)
	}
	list, _, err := descriptor.DACL()
	if err == nil {
		trustee := windows.TRUSTEE{TrusteeValue: windows.TrusteeValueFromSID(sid)}
		list, err = windows.ACLFromEntries([]windows.EXPLICIT_ACCESS{{AccessPermissions: windows.FILE_GENERIC_READ, AccessMode: windows.GRANT_ACCESS, Inheritance: inheritance, Trustee: trustee}}, list)
	}
	if err == nil {
		err = windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, list, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestANewKeyInASharedFolderIsPrivateUntilItIsOpenedToAll(t *testing.T) {
	dir := t.TempDir()
	letRead(t, dir, windows.WinWorldSid, windows.SUB_CONTAINERS_AND_OBJECTS_INHERIT)
	path := filepath.Join(dir, "a.key")
	key, err := Generate(path)
	if err == nil {
		err = ChangePassphrase(path, noPrompt, func(string) (string, error) { return "", nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := files.Create(path, nil, 0o600); !errors.Is(err, os.ErrExist) {
		t.Error("creating the file again:", err)
	}
	if read, err := Read(path); err != nil || read.Public() != key.Public() {
		t.Fatal("the new key does not open:", err)
	}
	letRead(t, path, windows.WinWorldSid, windows.NO_INHERITANCE)
	if _, err := Read(path); err == nil || !strings.Contains(err.Error(), "icacls") {
		t.Error("a key that everyone may read gives:", err)
	}
}
