package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
)

// TestUpdateRecipes runs the recipes for dynamic updates in docs/dns.md: nsupdate changes an address, and lego gets a
// certificate from Pebble, which checks the challenge through a gateway.
func TestUpdateRecipes(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		for _, program := range []string{"nsupdate", "lego", "dig"} {
			dnstest.Need(t, program)
		}
		shell := appointUpdater(t)
		shell("ark add example-dns www A 192.0.2.1 --key updates.key")
		dnstest.Daemon(t, "127.0.0.1:5300", "ark", "dns", "--timeout", "1m")
		dnstest.Daemon(t, "127.0.0.1:5302", "bash", "-e", "-c", dnstest.Recipe(t, "Taking updates", "ark updates", "exec ark updates"))

		shell(dnstest.Recipe(t, "Changing an address with nsupdate"))
		if got := shell("dig @127.0.0.1 -p 5300 +short www.example.ark"); got != "192.0.2.7\n" {
			t.Errorf("the address is %q", got)
		}

		shell(dnstest.Recipe(t, "Getting a certificate with lego", "ca.example.org", startPebble(t, "127.0.0.1:5300")))
		pair, err := tls.LoadX509KeyPair(".lego/certificates/www.example.ark.crt", ".lego/certificates/www.example.ark.key")
		if err != nil || pair.Leaf.VerifyHostname("www.example.ark") != nil {
			t.Errorf("lego has no certificate for the name: %v", err)
		}
		if history := shell("ark history example-dns"); !strings.Contains(history, "_acme-challenge.www") {
			t.Errorf("the challenge was never saved:\n%s", history)
		}
		if now := shell("ark lookup example"); strings.Contains(now, "_acme-challenge") {
			t.Errorf("the challenge is still there:\n%s", now)
		}
	})
}

// appointUpdater starts a registry in which example.ark includes example-dns.ark. It returns a way to run scripts that must succeed.
func appointUpdater(t *testing.T) (shell func(script string) string) {
	t.Setenv("PATH", os.Getenv("PATH")+":"+filepath.Dir(dnstest.Need(t, "tsig-keygen")))
	t.Chdir(t.TempDir())
	t.Setenv("ARK_HOME", ".")
	if err := files.WriteJSON(files.Create, "genesis.json", inproc.Start(t, inproc.Options{}).Genesis); err != nil {
		t.Fatal(err)
	}
	shell = func(script string) string {
		t.Helper()
		out, err := exec.Command("bash", "-e", "-c", script).CombinedOutput()
		if err != nil {
			t.Fatalf("%s\n%v\n%s", script, err, out)
		}
		return string(out)
	}
	shell("ark keygen; ark claim example")
	shell(dnstest.Recipe(t, "Giving the server a name of its own"))
	return shell
}

// startPebble runs Let's Encrypt's test authority until the test ends, has lego trust it, and returns its address.
func startPebble(t *testing.T, resolver string) string {
	const addr = "127.0.0.1:14000"
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	write := func(kind string, der []byte) string {
		return dnstest.File(t, "pem", string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	certificate := write("CERTIFICATE", lender.Certificate().Raw)
	t.Setenv("LEGO_CA_CERTIFICATES", certificate)
	config := fmt.Sprintf(`{"pebble": {"listenAddress": %q, "certificate": %q, "privateKey": %q}}`, addr, certificate, write("PRIVATE KEY", key))
	pebble := exec.CommandContext(t.Context(), dnstest.Need(t, "pebble"), "-config", dnstest.File(t, "config", config), "-dnsserver", resolver)
	pebble.Env = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"} // it would delay and fail requests at random
	pebble.Stdout, pebble.Stderr = t.Output(), t.Output()
	if err := pebble.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { pebble.Wait() })
	dnstest.Eventually(t, "Pebble listens", func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return addr
}
