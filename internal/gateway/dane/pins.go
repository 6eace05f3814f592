package dane

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// ErrWrongKey is the error of Check.
var ErrWrongKey = errors.New("the server does not have a key that the name's owner has published")

// Check returns nil if a server's certificates match a pin. If the server's own key is pinned, its certificate's names,
// dates and issuer are ignored. If an authority is pinned, they are checked, and the server must send that authority's
// certificate too.
func (s *Site) Check(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return ErrWrongKey
	} else if s.isPinned(zone.ServersKey, chain[0]) {
		return nil
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	for _, issuer := range chain[1:] {
		if s.isPinned(zone.OwnAuthority, issuer) {
			options.Roots.AddCert(issuer)
		} else {
			options.Intermediates.AddCert(issuer)
		}
	}
	for _, options.DNSName = range s.Names {
		if _, err := chain[0].Verify(options); err == nil {
			return nil
		}
	}
	return ErrWrongKey
}

func (s *Site) isPinned(usage uint8, c *x509.Certificate) bool {
	return slices.ContainsFunc(s.Pins, func(pin *dns.TLSA) bool {
		data, err := dns.CertificateToDANE(pin.Selector, pin.MatchingType, c)
		return pin.Usage == usage && err == nil && strings.EqualFold(data, pin.Certificate)
	})
}

// Pin returns the value of the TLSA record for the key in a file, as in "3 1 1 2bb1…". The file is a certificate in PEM or DER, or a
// signing request or a public key in PEM. Of a chain the server's certificate counts, in whatever order it stands.
func Pin(file []byte) (string, error) {
	key, err := publicKeyIn(file)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d 1 1 %x", zone.ServersKey, sha256.Sum256(key)), nil
}

func publicKeyIn(file []byte) ([]byte, error) {
	if c, err := x509.ParseCertificate(file); err == nil {
		return serversKeyIn([]*x509.Certificate{c})
	}
	var chain []*x509.Certificate
	// Decode each PEM block by itself. The library skips a damaged block, and the next one in a chain is the
	// authority's, which would be pinned by mistake.
	const begin = "-----BEGIN "
	problem := errors.New("it has no certificate. Give the file that your web server uses, which has the line -----BEGIN CERTIFICATE-----")
	for _, text := range strings.Split(string(file), begin)[1:] {
		block, _ := pem.Decode([]byte(begin + strings.Join(trimmedLines(text), "\n")))
		switch {
		case block == nil:
			return nil, errors.New("it is damaged or cut short after a line that begins with -----BEGIN")
		case strings.HasSuffix(block.Type, "CERTIFICATE"):
			c, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("its %s cannot be read: %w", strings.ToLower(block.Type), err)
			}
			chain = append(chain, c)
		case len(chain) > 0:
		case strings.HasSuffix(block.Type, "CERTIFICATE REQUEST"):
			request, err := x509.ParseCertificateRequest(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("its request cannot be read: %w", err)
			}
			return request.RawSubjectPublicKeyInfo, nil
		case block.Type == "PUBLIC KEY":
			_, err := x509.ParsePKIXPublicKey(block.Bytes)
			return block.Bytes, err
		case strings.HasSuffix(block.Type, "PRIVATE KEY"):
			problem = errors.New("it has a private key, and no certificate. Give the certificate that goes with that key")
		}
	}
	if len(chain) == 0 {
		return nil, problem
	}
	return serversKeyIn(chain)
}

// maxChain bounds the certificates of a file, each of which is checked against all the others.
const maxChain = 16

// serversKeyIn returns the key of the first certificate that has signed no other and is not an authority's. Some programs
// write a chain with the authority first, and no server can show that it has the authority's key.
func serversKeyIn(chain []*x509.Certificate) ([]byte, error) {
	if len(chain) > maxChain {
		return nil, fmt.Errorf("it has %d certificates. Give only your web server's", len(chain))
	}
	isAuthority := func(c *x509.Certificate) bool { return c.IsCA }
	for _, c := range append(slices.DeleteFunc(slices.Clone(chain), isAuthority), chain...) {
		hasSigned := func(other *x509.Certificate) bool {
			return !bytes.Equal(other.RawSubjectPublicKeyInfo, c.RawSubjectPublicKeyInfo) &&
				c.CheckSignature(other.SignatureAlgorithm, other.RawTBSCertificate, other.Signature) == nil
		}
		if !isOnlyForSigning(c) && !slices.ContainsFunc(chain, hasSigned) {
			return c.RawSubjectPublicKeyInfo, nil
		}
	}
	return nil, fmt.Errorf("it has only an authority's certificate, for %q. Give your web server's own", chain[0].Subject)
}

// isOnlyForSigning needs more than IsCA, which OpenSSL sets in a server's self-signed certificate too.
func isOnlyForSigning(c *x509.Certificate) bool {
	namesHost := len(c.DNSNames) > 0 || strings.HasSuffix(c.Subject.CommonName, ".ark")
	return c.IsCA && !namesHost && (c.KeyUsage&x509.KeyUsageCertSign != 0 || !bytes.Equal(c.RawIssuer, c.RawSubject))
}

// trimmedLines drops the blank lines and the spaces that pasting adds, whatever the line ends are.
func trimmedLines(text string) (lines []string) {
	for _, line := range strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}
