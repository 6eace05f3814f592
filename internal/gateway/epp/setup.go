package epp

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/ark-registry/ark/internal/store/files"
)

// The files that Init writes in a gateway's directory.
const (
	ServerCertificateFile, ServerKeyFile = "server.crt", "server.key"
	// The gateway lets in every certificate that is in ClientCertificateFile, or was issued by one there for an agreed name.
	// It never reads ClientKeyFile.
	ClientCertificateFile, ClientKeyFile = "client.crt", "client.key"
	AccountFile                          = "account.json"
)

var clientID = regexp.MustCompile(`^[!-~]{3,16}$`)

// ErrBadID means that a registrar's id is not one that EPP can carry.
var ErrBadID = errors.New("a registrar's id has 3 to 16 ASCII characters, and no space")

// Init writes whatever a gateway's directory lacks: a certificate for a server at some hosts, one for the registrar's software, and an
// account. It replaces none of those. It returns the password if the account is new.
func Init(dir, id string, hosts []string) (password string, err error) {
	if !clientID.MatchString(id) {
		return "", ErrBadID
	}
	if err := files.MakeDir(dir); err != nil {
		return "", err
	}
	server := &x509.Certificate{Subject: pkix.Name{CommonName: id + " EPP gateway"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			server.IPAddresses = append(server.IPAddresses, ip)
		} else {
			server.DNSNames = append(server.DNSNames, host)
		}
	}
	if err := selfSign(server, filepath.Join(dir, ServerCertificateFile), filepath.Join(dir, ServerKeyFile)); err != nil {
		return "", err
	}
	client := &x509.Certificate{Subject: pkix.Name{CommonName: id}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if err := selfSign(client, filepath.Join(dir, ClientCertificateFile), filepath.Join(dir, ClientKeyFile)); err != nil {
		return "", err
	}
	switch existing, err := readAccount(dir); {
	case err == nil && existing.ID != id:
		return "", fmt.Errorf("%s is the directory of the registrar %s: give %s one of its own", dir, existing.ID, id)
	case !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	password = rand.Text()[:maxPassword]
	fresh := &account{Format: accountFormat, ID: id, path: filepath.Join(dir, AccountFile), replace: files.Replace}
	return password, fresh.setPassword(password)
}

// selfSign writes a key and its certificate, unless the certificate is there. Each side pins the other's, so it lasts until it is replaced.
func selfSign(template *x509.Certificate, certificatePath, keyPath string) error {
	if _, err := os.Stat(certificatePath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(20, 0, 0)
	template.BasicConstraintsValid = true // and no authority, so that the key cannot issue further certificates
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := files.Create(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return files.Create(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
