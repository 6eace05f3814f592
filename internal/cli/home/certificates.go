package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// CertificateFile returns the name of the file that has the certificate of a version.
func CertificateFile(version uint64) string { return fmt.Sprintf("%d.cert", version) }

// readSuffix ends the name of a certificate that KeepRead has stored.
const readSuffix = ".read.cert"

func readFile(version uint64) string { return fmt.Sprint(version, readSuffix) }

func setAsideFile(version uint64, digest record.Digest) string {
	return fmt.Sprintf("%d.%.16s.cert", version, digest)
}

var certificateName = regexp.MustCompile(`^[0-9]+(\.read|\.[0-9a-f]{16})?\.cert$`)

// IsCertificateFile reports whether a file of a name's has one of those three kinds of name, and so is no user's copy.
func IsCertificateFile(file string) bool { return certificateName.MatchString(file) }

// ReadCertificate reads one of a name's files of certificates, and verifies nothing in it.
func (h *Home) ReadCertificate(v *cert.Verifier, name, file string) (cert.File, error) {
	path := h.NamePath(v, name, file)
	if parsed, err := certfile.Parse(path); !errors.Is(err, fs.ErrNotExist) {
		return parsed, err
	}
	text, err := h.Files(v).Read(name, file)
	if err != nil {
		return cert.File{}, err
	}
	return certfile.ParseText(path, text)
}

// KeptRecord returns a version from the home's certificates, unverified.
func (h *Home) KeptRecord(v *cert.Verifier, name string, version uint64) (*record.Record, error) {
	file, err := h.ReadCertificate(v, name, CertificateFile(version))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = h.ReadCertificate(v, name, readFile(version))
	}
	if err != nil {
		return nil, err
	} else if len(file.Certificates) == 0 {
		return nil, fmt.Errorf("%s has no certificate", h.NamePath(v, name, CertificateFile(version)))
	}
	return file.Certificates[0].Record, nil
}

// WrittenVersions returns, in order, the versions of a name that have certificates, but for those of KeepRead.
func (h *Home) WrittenVersions(v *cert.Verifier, name string) (versions []uint64, _ error) {
	found, err := h.Files(v).Files(name, "*.cert")
	for _, file := range found {
		number, _, _ := strings.Cut(file, ".")
		if version, err := strconv.ParseUint(number, 10, 64); err == nil && file == CertificateFile(version) {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

// LastKept returns the last version of the first unbroken run of a name's certificates, or nil if there is none. The home knows nothing of
// the version after it.
func (h *Home) LastKept(v *cert.Verifier, name string) (*record.Record, error) {
	versions, err := h.WrittenVersions(v, name)
	if err != nil || len(versions) == 0 {
		return nil, err
	}
	for len(versions) > 1 && versions[1] == versions[0]+1 {
		versions = versions[1:]
	}
	return h.KeptRecord(v, name, versions[0])
}

// WriteCertificate replaces one of a name's files of certificates. A file that is loose stays loose, since its owner
// has been told its path. A packed one is only staged for the next commit, and leaves out the changes of roster, which
// the home has anyway. See package namefiles for the two forms.
func (h *Home) WriteCertificate(v *cert.Verifier, name, file string, contents cert.File) error {
	path := h.NamePath(v, name, file)
	if _, err := os.Lstat(path); err == nil || h.Files(v).Form() == namefiles.Loose {
		return certfile.Write(v, path, contents)
	}
	text, err := contents.MarshalText()
	if err != nil {
		return err
	}
	return h.Files(v).Stage(name, file, text)
}

// KeepCertificate stores the certificate of a version of a name, and returns the path that it has if it is loose.
func (h *Home) KeepCertificate(v *cert.Verifier, certified *cert.Certified) (path string, err error) {
	r := certified.Record
	file := CertificateFile(r.Version)
	// If the home has a certificate of another record for this version, a rescue has lost that record. Keep its
	// certificate under another name, since it may be the only copy of that write, and "ark renew" needs it to tell the
	// owner.
	if kept, err := h.ReadCertificate(v, r.Name, file); err == nil && len(kept.Certificates) > 0 {
		if rival := kept.Certificates[0].Record.Digest(); rival != r.Digest() {
			text, err := h.Files(v).Read(r.Name, file)
			if err == nil {
				err = h.Files(v).Stage(r.Name, setAsideFile(r.Version, rival), text)
			}
			if err != nil {
				return "", err
			}
		}
	} else if _, notLoose := os.Lstat(h.NamePath(v, r.Name, file)); err != nil && notLoose != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err // For a loose file, WriteCertificate gives a clearer error.
	}
	defer h.noteRecent(v, keptFile{r.Name, file})
	return h.NamePath(v, r.Name, file), h.WriteCertificate(v, r.Name, file, cert.File{Certificates: []*cert.Certified{certified}})
}

// KeepRead durably stores the certificate of a version that has only been read here, unless the home has it. Its file
// has a different suffix, which LastKept ignores, so that "ark watch" still reports the version as one that was not
// written here.
func (h *Home) KeepRead(v *cert.Verifier, certified *cert.Certified) (err error) {
	r := certified.Record
	has := func(file string) (isKept, isSame bool) {
		kept, _ := h.ReadCertificate(v, r.Name, file)
		return len(kept.Certificates) > 0, len(kept.Certificates) > 0 && kept.Certificates[0].Record.Digest() == r.Digest()
	}
	file := readFile(r.Version)
	if isKept, isSame := has(CertificateFile(r.Version)); isSame {
		return nil
	} else if isKept { // A rescue has lost the record that is kept for this version, so it has to be set aside.
		_, err = h.KeepCertificate(v, certified)
	} else if _, isSame := has(file); !isSame {
		defer h.noteRecent(v, keptFile{r.Name, file}) // A rescue cannot keep the next version without this one.
		err = h.WriteCertificate(v, r.Name, file, cert.File{Certificates: []*cert.Certified{certified}})
	}
	if err != nil {
		return err
	}
	return h.Files(v).Commit(r.Name)
}
