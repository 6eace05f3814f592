package dnstest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// An Identity is a key with its certificate.
type Identity struct {
	tls.Certificate
	CertPath, KeyPath string
	Pin               string // the value of its TLSA record
}

// NewIdentity makes a certificate for a host, or that of an authority if host is "". It is self-signed if issuer is nil.
func NewIdentity(t testing.TB, host string, issuer *Identity) *Identity {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: host == "", BasicConstraintsValid: true,
	}
	if net.ParseIP(host) != nil {
		template.IPAddresses = []net.IP{net.ParseIP(host)}
	} else if host != "" {
		template.DNSNames = []string{host}
	}
	by := tls.Certificate{Leaf: template, PrivateKey: key}
	if issuer != nil {
		by = issuer.Certificate
	}
	der, err := x509.CreateCertificate(rand.Reader, template, by.Leaf, key.Public(), by.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	id := &Identity{Certificate: tls.Certificate{Certificate: append([][]byte{der}, by.Certificate...), PrivateKey: key}}
	id.Leaf, _ = x509.ParseCertificate(der)
	id.Pin = fmt.Sprintf("3 1 1 %x", sha256.Sum256(id.Leaf.RawSubjectPublicKeyInfo))
	var chain []byte
	for _, der := range id.Certificate.Certificate {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	id.CertPath = File(t, "cert.pem", string(chain))
	id.KeyPath = File(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})))
	return id
}

// NginxSettings returns the path of a new nginx.conf, whose http block has a recipe. Nginx then writes only beside that file.
func NginxSettings(t *testing.T, recipe string) string {
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		recipe += fmt.Sprintf("\n%s_temp_path %s;", kind, t.TempDir())
	}
	return File(t, "nginx.conf", fmt.Sprintf("user root; pid %s/pid; events {}\nhttp { access_log off;\n%s\n}\n", t.TempDir(), recipe))
}

// Nginx starts that server, and returns once it listens. It is for a test that is Isolated, whose end takes the server with it.
func Nginx(t *testing.T, settings string) {
	log := filepath.Join(filepath.Dir(settings), "log")
	if output, err := exec.Command(Need(t, "nginx"), "-e", log, "-c", settings).CombinedOutput(); err != nil {
		t.Fatalf("nginx: %v: %s", err, output)
	}
}
