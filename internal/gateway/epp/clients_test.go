package epp_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

// issue returns a certificate for a name. It is an authority's own if there is no issuer.
func issue(name string, issuer *tls.Certificate) tls.Certificate {
	public, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: issuer == nil,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, // Public authorities grant no other.
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	raw := must(x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey))
	return tls.Certificate{Certificate: [][]byte{raw}, Leaf: must(x509.ParseCertificate(raw)), PrivateKey: key}
}

func TestAnAuthorityVouchesOnlyForAgreedNames(t *testing.T) {
	authority := issue("Authority", nil)
	r := newRegistrar(t, func(r *registrar) {
		file := must(os.OpenFile(filepath.Join(r.Dir, epp.ClientCertificateFile), os.O_APPEND|os.O_WRONLY, 0))
		defer file.Close()
		for _, listed := range []tls.Certificate{authority, issue("shop.acme.example", &authority)} {
			must(0, pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: listed.Leaf.Raw}))
		}
	})
	for name, isAgreed := range map[string]bool{"ACME": true, "shop.acme.example": true, "stranger.example": false, "Authority": false, "": false} {
		config := must(r.TLS())
		config.Certificates = []tls.Certificate{issue(name, &authority)}
		conn, err := tls.Dial("tcp", r.Addr, config)
		if err == nil {
			_, err = epptest.Session{Conn: conn}.Receive()
		}
		if (err == nil) != isAgreed {
			t.Errorf("a certificate for %q gets the error %v", name, err)
		}
	}
}

func TestAListedCertificateNeedsNoListedAuthority(t *testing.T) {
	listed := issue("shop.acme.example", new(issue("Authority", nil)))
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: listed.Leaf.Raw})
	r := newRegistrar(t)
	config, path := must(r.TLS()), filepath.Join(r.Dir, epp.ClientCertificateFile)
	own := must(os.ReadFile(path))
	r.restart(func() { must(0, os.WriteFile(path, append(own, text...), 0o600)) })
	config.Certificates = []tls.Certificate{listed}
	must(epptest.Session{Conn: must(tls.Dial("tcp", r.Addr, config))}.Receive())

	trusted := pem.EncodeToMemory(&pem.Block{Type: "TRUSTED CERTIFICATE", Bytes: listed.Leaf.Raw})
	r.restart(func() { must(0, os.WriteFile(path, append(own, trusted...), 0o600)) })
	must(epptest.Session{Conn: must(tls.Dial("tcp", r.Addr, config))}.Receive())

	r.stop()
	withUses := pem.EncodeToMemory(&pem.Block{Type: "TRUSTED CERTIFICATE", Bytes: append(listed.Leaf.Raw, 0x30, 0)})
	for _, unusable := range [][]byte{text[:len(text)/2], trusted[:len(text)/2], withUses, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("?")})} {
		must(0, os.WriteFile(path, append(own, unusable...), 0o600))
		if _, err := epp.Open(r.cfg); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with %q the gateway opens with %v", unusable, err)
		}
	}
}
