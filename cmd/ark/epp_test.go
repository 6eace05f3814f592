package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

// A party is a registrar or a customer, with a home directory and a key.
type party struct {
	testing.TB
	home string
}

func newParty(t testing.TB, genesis *roster.Genesis) party {
	p := party{t, t.TempDir()}
	clitest.Must(0, files.WriteJSON(files.Create, filepath.Join(p.home, "genesis.json"), genesis))
	p.ark(exit.OK, "keygen")
	return p
}

func (p party) command(args ...string) *exec.Cmd {
	return exec.Command("ark", append([]string{"--home", p.home, "--timeout", "1m"}, args...)...)
}

func (p party) ark(want exit.Code, args ...string) []byte {
	p.Helper()
	cmd := p.command(args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != int(want) {
		p.Fatalf("ark %v: %v\n%s", args, err, out)
	}
	return out
}

func (p party) initGateway(id string) epptest.Gateway {
	g := epptest.Gateway{Dir: filepath.Join(p.home, "epp")}
	clitest.Must(0, json.Unmarshal(p.ark(exit.OK, "epp", "init", id, "--json"), &g))
	return g
}

// startGateway runs "ark epp" until kill is called, or the test ends.
func (p party) startGateway(flags ...string) (addr string, kill func()) {
	cmd := p.command(append([]string{"epp", "--listen", "127.0.0.1:0", "--json"}, flags...)...)
	cmd.Stderr = p.Output()
	stdout := clitest.Must(cmd.StdoutPipe())
	clitest.Must(0, cmd.Start())
	kill = sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
	p.Cleanup(kill)
	var started struct{ EPP string }
	if err := json.NewDecoder(stdout).Decode(&started); err != nil {
		p.Fatal("the gateway has not started: ", err)
	}
	return started.EPP, kill
}

func TestNetEPP(t *testing.T) {
	t.Parallel()
	if exec.Command(dnstest.Need(t, "perl"), "-MNet::EPP::Simple", "-MIO::Socket::SSL", "-e1").Run() != nil {
		dnstest.Lacks(t, "Net::EPP")
	}
	cluster, args := inproc.Start(t, inproc.Options{}), []string{"testdata/registrar.pl"}
	for _, id := range []string{"acme", "zenith"} {
		p := newParty(t, cluster.Genesis)
		g := p.initGateway(id)
		addr, _ := p.startGateway("--random-codes")
		_, port, _ := net.SplitHostPort(addr)
		args = append(args, port, g.Dir, g.ID, g.Password)
	}
	if out, err := exec.Command("perl", args...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestCustomerTakesANameWithItsCode(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	registrar, customer, reader := newParty(t, cluster.Genesis), newParty(t, cluster.Genesis), cluster.Client()
	if said := string(registrar.ark(exit.Usage, "epp", "--listen", "127.0.0.1:0")); !strings.Contains(said, "ark epp init") {
		t.Errorf("a gateway with no account says %q", said)
	}
	g := registrar.initGateway("acme")
	g.Addr, _ = registrar.startGateway()
	session := clitest.Must(g.LogIn())
	send := func(code int, frame string) *epptest.Reply {
		t.Helper()
		reply, err := session.Want(code, frame)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	code := strings.TrimSpace(string(registrar.ark(exit.OK, "epp", "code")))
	send(1000, epptest.NewContact("ada"))
	for _, name := range []string{"shop.ark", "blog.ark"} {
		send(1000, epptest.Domain("create", name, epptest.Servers("a.example.net")+"<registrant>ada</registrant><authInfo><pw>"+code+"</pw></authInfo>"))
	}
	codeFile := dnstest.File(t, "code.txt", "\ufeff"+code+"\r\n")
	addServer := func(name string) string {
		return epptest.Domain("update", name, "<add>"+epptest.Servers("b.example.net")+"</add>")
	}

	customer.ark(exit.Refused, "redeem", "shop", os.DevNull)
	for range 2 {
		customer.ark(exit.OK, "redeem", "shop", codeFile, "--keep-registrar")
		customer.ark(exit.OK, "redeem", "blog", codeFile)
	}
	registrar.ark(exit.Refused, "redeem", "shop", codeFile)
	registrar.ark(exit.Refused, "release", "shop", "--yes")
	if info := send(1000, epptest.Domain("info", "shop.ark", "")); info.Get("registrant") != "ada" || info.Get("status@s") != "serverTransferProhibited" {
		t.Errorf("the registrar sees %s", info.XML)
	}
	send(2201, addServer("blog.ark"))
	for range 2 {
		customer.ark(exit.OK, "entrust", "blog", filepath.Join(registrar.home, "owner.pub"))
	}
	for _, name := range []string{"shop.ark", "blog.ark"} {
		send(1000, addServer(name))
		served := clitest.Must(zone.NewReader(reader).Records(t.Context(), clitest.Must(reader.Lookup(t.Context(), name)).Record))
		if got := fmt.Sprint(served); !strings.Contains(got, "a.example.net") || !strings.Contains(got, "b.example.net") {
			t.Errorf("%s serves %s", name, got)
		}
		customer.ark(exit.OK, "dismiss", name)
		send(2201, addServer(name))
	}
}
