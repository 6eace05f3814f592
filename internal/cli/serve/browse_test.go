package serve

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/browse"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestOnlyARegistryOnThisMachineMayLeadHere(t *testing.T) {
	for addr, want := range map[string]bool{"127.0.0.1:2": true, "[::1]:2": true, "192.0.2.1:2": false, "10.0.0.1:2": false, "ark.example.org:2": false} {
		if isLocal(&roster.Roster{Operators: []roster.Operator{{Addrs: []string{"127.0.0.1:1"}}, {Addrs: []string{addr}}}}) != want {
			t.Errorf("with an operator at %s: want %v", addr, want)
		}
	}
}

func TestTheProxyKeepsItsSecrets(t *testing.T) {
	u := clitest.NewUser(t)
	if said := u.Want(exit.Usage, "browse", "--listen", ":0"); !strings.Contains(said, "only this machine") {
		t.Error(said)
	}
	served, err := privateRecords(u.Cluster.Client())(t.Context(), "my-idea.ark")
	if _, shown := u.Asked.Load(record.HashName("my-idea.ark")); served != nil || err != nil || shown {
		t.Errorf("a free name: served %v, shown to a server %v, error %v", served, shown, err)
	}
	if runtime.GOOS != "windows" {
		dir := filepath.Join(u.Dir, "browse")
		clitest.Must(browse.OpenAuthority(dir))
		clitest.Must(0, os.Chmod(browse.KeyPath(dir), 0o644))
		if said := u.Want(exit.Error, "browse", "--listen", "127.0.0.1:0"); !strings.Contains(said, "chmod 600") {
			t.Error(said)
		}
	}
}
