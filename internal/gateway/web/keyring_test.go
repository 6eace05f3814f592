package web_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestASparesFileIsNamedAsOne(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.claimElsewhere("shop", "")
	o.open("shop")
	for _, pattern := range []string{"spare-1-ark1*.key", "spare-2-ark1*.key"} {
		o.tap("#add-spare")
		o.tap("#make-key")
		path := o.downloaded(pattern)
		o.openKey(path, "#spares", filepath.Base(path))
	}
}

func TestAKeyThatCannotBeCheckedSaysSo(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.holds(`!document.querySelector('#key-status .warn')`)
	block, _, _ := bytes.Cut(must(os.ReadFile(o.keyPath)), []byte("Public key:"))
	must(0, os.WriteFile(o.keyPath, block, 0o600))
	o.openKey(o.keyPath, "#key-status", "a changed character in it would open another key")
}

func TestANameThatHasGoneLooksSoAfterAReloadInAnOutage(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.claimElsewhere("bakery", "")
	o.choose("bakery", "Yours")
	buyer := record.GenerateKey()
	sold := saved(t)(o.other.Transfer(t.Context(), o.newest("bakery"), record.Sole(buyer.Public()), o.key))
	o.restartWith(o.keyPath)
	o.expect("#names", "no longer yours")
	o.isDown.Store(true)
	o.restartWith(o.keyPath)
	o.says(o.eval(`names.textContent`), "no longer yours")

	t.Log("it comes back")
	saved(t)(o.other.Transfer(t.Context(), &sold, record.Sole(o.key.Public()), buyer))
	o.isDown.Store(false)
	o.restartWith(o.keyPath)
	o.expect("#names", "bakery.arkversion 3")
}
