package dns

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/store/files"
)

// selfSigned returns a certificate for a host, followed by its key.
func selfSigned(host string) []byte {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{host}, NotAfter: time.Now().Add(time.Hour)}
	template.Subject.CommonName = host
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...)
}

func TestTLSAndHTTPS(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const dot, doh = "127.0.0.1:853", "127.0.0.1:443"
		path := dnstest.File(t, "pem", string(selfSigned("gateway.test")))
		start(t, Config{Client: new(fake), TLSAddr: dot, HTTPSAddr: doh, Certificate: must(LoadCertificate(path, path))})
		pinned := " +tls-ca=" + path + " +tls-hostname=gateway.test "
		for option, addr := range map[string]string{"+tls": dot, "+https": doh, "+https-get": doh} {
			expect(t, "dig", addr, option+pinned+"www.example.ark", "192.0.2.1")
			expect(t, "dig", addr, option+pinned+"big.example.ark TXT", "xxxx")
			expect(t, "dig", addr, option+pinned+"+padding=128 example.ark", "rcvd: 468")
		}

		careless := &tls.Config{InsecureSkipVerify: true}
		client, url := http.Client{Transport: &http.Transport{TLSClientConfig: careless.Clone(), ForceAttemptHTTP2: true}}, "https://"+doh+dohPath
		get := func(name string) *http.Response {
			return must(client.Get(url + "?dns=" + base64.RawURLEncoding.EncodeToString(must(request(name, dns.TypeA).Pack()))))
		}
		for want, response := range map[string]*http.Response{
			"200 max-age=30": get("mail.example.ark."),
			"200 max-age=60": get("absent.ark."),
			"200 max-age=0":  get("unproven.ark."),
			"400 ":           must(client.Post(url, dohType, strings.NewReader("short"))),
			"415 ":           must(client.Post(url, "text/plain", strings.NewReader("example.ark, please"))),
		} {
			io.Copy(io.Discard, response.Body)
			if got := response.Status[:4] + response.Header.Get("Cache-Control"); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}

		var streams sync.WaitGroup
		for stream := range leastPipelined {
			streams.Go(func() {
				for i := range 50 {
					name := fmt.Sprintf("%d-%d.wild.example.ark.", stream, i)
					response, reply := get(name), new(dns.Msg)
					err := reply.Unpack(must(io.ReadAll(response.Body)))
					if err != nil || response.ProtoMajor != 2 || len(reply.Answer) != 1 || reply.Answer[0].Header().Name != name {
						t.Errorf("%s over %s: %v, %v", name, response.Proto, reply, err)
					}
				}
			})
		}
		streams.Wait()

		os.WriteFile(path, selfSigned("renewed.test"), 0o600)
		dnstest.Eventually(t, "the renewed certificate is served", func() bool {
			conn := must(tls.Dial("tcp", dot, careless))
			defer conn.Close()
			return conn.ConnectionState().PeerCertificates[0].DNSNames[0] == "renewed.test"
		})
	})
}

// dig reads no reply that lacks a Content-Length, which net/http adds by itself only up to 4 kB.
func TestALargeAnswerOverHTTPSHasItsLength(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const doh = "127.0.0.1:443"
		path, services := dnstest.File(t, "pem", string(selfSigned("gateway.test"))), ""
		for i := range 95 {
			services += fmt.Sprintf("@ SRV 1 1 1 server-with-a-long-name-%d\n", i)
		}
		start(t, Config{Client: &fake{more: map[string]string{"many.ark": services}}, HTTPSAddr: doh, Certificate: must(LoadCertificate(path, path))})
		expect(t, "dig", doh, "+https many.ark SRV", "ANSWER: 95")
	})
}

func TestAKeyFilePastItsLimitIsNotRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "image")
	must(0, os.WriteFile(path, make([]byte, files.MaxSmall+1), 0o600))
	_, ofKey := LoadKey(path)
	_, ofCertificate := LoadCertificate(path, path)
	for _, err := range []error{ofKey, ofCertificate} {
		if !errors.As(err, new(*files.TooLargeError)) {
			t.Error(err)
		}
	}
}
