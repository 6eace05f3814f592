package browse

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/store/files"
)

// An Authority signs the certificates that the proxy shows to browsers. It is made on the reader's machine, and only
// that reader's browsers trust it.
//
// Whoever steals its key must be unable to pose as any other site, so its certificates are constrained to web servers
// under .ark. Some programs ignore the constraints of a root. So the key that is kept is that of an intermediate issuer
// with the same constraints, and the root's key is never stored.
type Authority struct {
	// RootPath is the file with the certificate for browsers to trust.
	RootPath string

	issuer  tls.Certificate
	siteKey *ecdsa.PrivateKey // of all the certificates that this process signs
}

// KeyPath returns the file in an authority's directory that must stay secret. It has the issuer's certificate, the root's, and the
// issuer's key, so that one write makes the whole authority.
func KeyPath(dir string) string { return filepath.Join(dir, "authority.key") }

func rootPath(dir string) string { return filepath.Join(dir, "root.pem") }

// RemoveAuthority deletes the authority in a directory, and the directory too unless it has other files.
func RemoveAuthority(dir string) error {
	for _, path := range []string{KeyPath(dir), rootPath(dir)} {
		if err := files.Remove(path); err != nil {
			return err
		}
	}
	_ = os.Remove(dir)
	return nil
}

// OpenAuthority reads the authority in a directory, and first makes one if there is none.
func OpenAuthority(dir string) (*Authority, error) {
	text, err := files.ReadText(KeyPath(dir), files.MaxSmall)
	if errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(dir); err != nil && !errors.Is(err, fs.ErrExist) { // Another process may have been first.
			return nil, err
		}
		text, err = files.ReadText(KeyPath(dir), files.MaxSmall)
	}
	if err != nil {
		return nil, err
	}
	const remedy = `Run "ark browse --uninstall" and "ark browse --install" to make another`
	issuer, err := tls.X509KeyPair(text, text)
	if err != nil || len(issuer.Certificate) != 2 {
		return nil, fmt.Errorf("the authority in %s is damaged. %s", KeyPath(dir), remedy)
	} else if time.Now().After(issuer.Leaf.NotAfter) {
		return nil, fmt.Errorf("the authority in %s has expired. %s", KeyPath(dir), remedy)
	}
	a := &Authority{RootPath: rootPath(dir), issuer: issuer}
	if a.siteKey, err = newKey(); err != nil {
		return nil, err
	}
	return a, files.Replace(a.RootPath, encode("CERTIFICATE", issuer.Certificate[1]), 0o644)
}

func createAuthority(dir string) error {
	rootKey, rootErr := newKey()
	issuerKey, issuerErr := newKey()
	if err := errors.Join(rootErr, issuerErr, files.MakeDir(dir)); err != nil {
		return err
	}
	// Give each authority a new name. A browser that had met an earlier one of the same name would take this one's
	// signatures for false.
	serial := rand.Text()[:8]
	template := confined(".ark sites on this machine "+serial, 1)
	root, err := x509.CreateCertificate(rand.Reader, template, template, rootKey.Public(), rootKey)
	if err != nil {
		return err
	}
	parent, err := x509.ParseCertificate(root)
	if err != nil {
		return err
	}
	issuer, err := x509.CreateCertificate(rand.Reader, confined("Proven by ark browse "+serial, 0), parent, issuerKey.Public(), rootKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(issuerKey)
	if err != nil {
		return err
	}
	return files.Create(KeyPath(dir), slices.Concat(encode("CERTIFICATE", issuer), encode("CERTIFICATE", root), encode("PRIVATE KEY", secret)), 0o600)
}

// confined returns the template of an authority that is constrained to .ark, and may have so many further authorities
// below it. X.509 allows any kind of name that has no constraint, so addresses, mailboxes and URIs each need their own.
func confined(title string, below int) *x509.Certificate {
	ark := []string{".ark"}
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: title},
		NotBefore: time.Now().AddDate(0, 0, -2), NotAfter: time.Now().AddDate(10, 0, 0),
		IsCA: true, BasicConstraintsValid: true, MaxPathLen: below, MaxPathLenZero: below == 0,
		KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},

		PermittedDNSDomainsCritical: true,
		PermittedDNSDomains:         []string{"ark"},
		PermittedEmailAddresses:     ark,
		PermittedURIDomains:         ark,
		ExcludedIPRanges: []*net.IPNet{
			{IP: make(net.IP, net.IPv4len), Mask: net.CIDRMask(0, 32)}, {IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)},
		},
	}
}

// certify returns a certificate for a single host. If the certificate had a second name, a browser would send that
// name's requests down the same connection, to a server that has been checked only for the first.
func (a *Authority) certify(host string) (tls.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		DNSNames: []string{host}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, a.issuer.Leaf, a.siteKey.Public(), a.issuer.PrivateKey)
	return tls.Certificate{Certificate: [][]byte{der, a.issuer.Certificate[0]}, PrivateKey: a.siteKey}, err
}

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}
