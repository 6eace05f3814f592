package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// serveForTool starts "ark updates" with the secret of the recipes in docs/dns.md.
func serveForTool(t *testing.T, tool string) (shell func(script string) string) {
	dnstest.Need(t, tool)
	shell = appointUpdater(t)
	shell("umask 077; tsig-keygen code > tsig.conf; echo 'grant code subdomain example.ark ANY;' >> tsig.conf")
	secret := strings.TrimSpace(shell(`awk -F'"' '/secret/ { print $2 }' tsig.conf`))
	t.Setenv("SECRET", secret)
	t.Setenv("TF_VAR_secret", secret)
	t.Setenv("HOME", t.TempDir())
	dnstest.Daemon(t, "127.0.0.1:5302", "ark", "updates", "example", "--key", "updates.key", "--listen", "127.0.0.1:5302", "--tsig", "tsig.conf")
	return shell
}

const hardResources = `
variable "exchange" { default = "ASPMX.L.EXAMPLE.COM." }
resource "dns_a_record_set" "many" {
  count     = 30
  zone      = "example.ark."
  name      = "h${count.index}"
  addresses = ["192.0.2.${count.index}"]
  ttl       = 86400
}
resource "dns_ns_record_set" "delegation" {
  zone        = "example.ark."
  name        = "lab"
  nameservers = ["a.ns.example.net.", "B.ns.example.net."]
}
resource "dns_cname_record" "capitals" {
  zone  = "example.ark."
  name  = "shop"
  cname = "Shops.Example.NET."
}
resource "dns_mx_record_set" "capitals" {
  zone = "example.ark."
  mx {
    preference = 1
    exchange   = var.exchange
  }
}
resource "dns_txt_record_set" "policy" {
  zone = "example.ark."
  txt  = ["v=spf1 mx -all", "a; b"]
}
`

func TestOpenTofuConverges(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		shell := serveForTool(t, "tofu")
		if err := os.WriteFile("main.tf", []byte(dnstest.Recipe(t, "Managing records with OpenTofu or Terraform")+hardResources), 0o600); err != nil {
			t.Fatal(err)
		}
		shell("tofu init; tofu apply -auto-approve; tofu plan -detailed-exitcode")
		if served := shell("ark lookup example"); !strings.Contains(served, "192.0.2.29") {
			t.Errorf("a record is missing:\n%s", served)
		}
		shell("export TF_VAR_exchange=Other.Example.com.; tofu apply -auto-approve; tofu plan -detailed-exitcode; tofu destroy -auto-approve")
		if served := shell("ark lookup example"); strings.Contains(served, "192.0.2.") {
			t.Errorf("a record is left:\n%s", served)
		}
	})
}

// No package has dnscontrol, and it takes minutes to build, so this runs only where somebody has installed it.
func TestDNSControlConverges(t *testing.T) {
	if _, err := exec.LookPath("dnscontrol"); err != nil {
		t.Skip("dnscontrol is not installed")
	}
	dnstest.Isolated(t, func(t *testing.T) {
		shell := serveForTool(t, "dnscontrol")
		const more = `CNAME("shop", "Shops.Example.NET."), NS("lab", "a.ns.example.net."), TXT("@", "v=spf1 mx -all"), CAA("@", "issue", "ca.example.org"), MX(`
		for _, records := range []string{"MX(", more, "MX("} {
			shell(dnstest.Recipe(t, "Managing records with dnscontrol", "MX(", records) + "dnscontrol preview --expect-no-changes")
			served := shell("ark lookup example")
			if !strings.Contains(served, "192.0.2.25") || strings.Contains(served, "spf1") != (records == more) {
				t.Errorf("with %s it serves:\n%s", records, served)
			}
		}
	})
}
