package epp_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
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

// As it opens, Pebble moves its log into a table, and only then begins a new log. A kill in between leaves it none to replay.
func TestAStoreIsCopiedAfterAKillDuringItsStart(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	first := filepath.Join(r.Dir, "objects")
	r.restart(func() {
		must(0, must(pebble.Open(first, &pebble.Options{})).Close())
		for _, log := range must(filepath.Glob(filepath.Join(first, "*.log"))) {
			must(0, os.Remove(log))
		}
		must(0, os.RemoveAll(r.cfg.Copy))
	})
	r.restart(func() { must(0, os.RemoveAll(first)) })
	r.want(1000, contact("info", "ada", ""))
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

func TestACreateThatWasPendingWhenADiskWasLostIsToldThatItHasWon(t *testing.T) {
	t.Parallel()
	for _, cluster := range []*inproc.Cluster{inproc.Start(t, inproc.Options{}), unamended(t)} {
		saved := make(chan struct{})
		tell := sync.OnceFunc(func() { close(saved) })
		r := join(t, cluster, "acme", func(r *registrar) {
			r.cfg.Keep = func(*cert.Certified) error { tell(); return errors.New("the write stays pending") }
		})
		r.want(1000, epptest.NewContact("ada"))
		must(0, epp.WriteFrame(r.session, []byte(domain("create", "shop.ark", "<registrant>ada</registrant>"))))
		<-saved
		r.restart(func() {
			must(0, errors.Join(os.RemoveAll(filepath.Join(r.Dir, "objects")), os.RemoveAll(filepath.Join(r.Dir, "records"))))
			r.cfg.Keep = func(*cert.Certified) error { return nil }
		})
		r.wantMessage("successfully", "name@paResult=1")
		r.want(1000, domain("info", "shop.ark", ""), "registrant=ada")
	}
}
