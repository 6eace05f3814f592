package keyfile

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/windows"
)

// everybody lists the groups to which any user of a machine belongs.
var everybody = []windows.WELL_KNOWN_SID_TYPE{windows.WinWorldSid, windows.WinAuthenticatedUserSid, windows.WinBuiltinUsersSid, windows.WinInteractiveSid}

// CheckAccess fails if a file's access list lets every user read it. A file with no list passes, since a USB stick's
// FAT file system has no access lists.
func CheckAccess(path string) error {
	var list *windows.ACL
	if descriptor, _ := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION); descriptor != nil {
		list, _, _ = descriptor.DACL()
	}
	for i := uint32(0); list != nil && i < uint32(list.AceCount); i++ {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(list, i, &entry); err != nil {
			return fmt.Errorf("the access list of %s: %w", path, err)
		}
		const reading = windows.FILE_READ_DATA | windows.GENERIC_READ | windows.GENERIC_ALL
		group := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		if entry.Header.AceType == windows.ACCESS_ALLOWED_ACE_TYPE && entry.Mask&reading != 0 && slices.ContainsFunc(everybody, group.IsWellKnown) {
			return openToAll(path, group)
		}
	}
	return nil
}

func openToAll(path string, group *windows.SID) error {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	return fmt.Errorf(`%s is open to every user of this machine; run: icacls "%[1]s" /inheritance:r /remove *%s /grant *%s:F`, path, group, user.User.Sid)
}
