package epp_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

func TestContactsAndMessagesOutliveEitherDisk(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	stores, backup := []string{filepath.Join(r.Dir, "objects"), filepath.Join(r.cfg.Copy, "objects")}, t.TempDir()
	r.restart(func() { must(0, os.CopyFS(backup, os.DirFS(stores[0]))) })
	r.want(1000, domain("create", "shop.ark", "<registrant>ada</registrant>"))
	must(r.reader.Set(t.Context(), r.record("shop.ark"), []byte("@ TXT elsewhere"), r.cfg.Key))
	r.want(1000, domain("info", "shop.ark", ""))
	message := r.want(1301, epptest.Command(`<poll op="req"/>`)).Get("msgQ@id")

	for i, email := range []string{"lost@example.org", "lost-copy@example.org", "old@example.org", "old-copy@example.org"} {
		r.want(1000, contact("update", "ada", chg("<email>"+email+"</email>")))
		r.restart(func() {
			if must(0, os.RemoveAll(stores[i%2])); strings.HasPrefix(email, "old") {
				must(0, os.CopyFS(stores[i%2], os.DirFS(backup)))
			}
		})
		r.want(1000, contact("info", "ada", ""), "email="+email)
		r.want(1000, domain("info", "shop.ark", ""), "registrant=ada")
		r.want(1301, epptest.Command(`<poll op="req"/>`), "msgQ@id="+message)
	}
}

func TestAnotherGatewaysCopyIsNeitherUsedNorReplaced(t *testing.T) {
	r := newRegistrar(t)
	other := join(t, r.cluster, "other")
	other.want(1000, epptest.NewContact("ada"))
	r.stop()
	other.stop()
	r.cfg.Copy = other.cfg.Copy
	if _, err := epp.Open(r.cfg); err == nil || !strings.Contains(err.Error(), "not copies of one store") {
		t.Fatalf("the gateway opens with %v", err)
	}
	must(0, os.RemoveAll(filepath.Join(other.Dir, "objects")))
	other.start()
	other.want(1000, contact("info", "ada", ""))
}
