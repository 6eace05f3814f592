package web_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func init() { clitest.Root = cli.Root }

// The command line has one key of three, and the page another.
func TestThePageSignsTheDraftsOfTheCommand(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	u := &clitest.User{T: t, Cluster: o.Cluster, Dir: t.TempDir()}
	must(0, os.WriteFile(u.File("genesis.json"), quote(o.Genesis), 0o600))
	first, third := must(keyfile.Generate(u.File("owner.key"))), must(keyfile.Generate(u.File("third.key")))
	keys := []record.PublicKey{first.Public(), o.key.Public(), third.Public()}
	saved(t)(o.other.Claim(t.Context(), "shop", record.Owner{Threshold: 3, Keys: keys}, []byte("@ A 192.0.2.1\n"), first, o.key, third))
	draft := func(file string, args ...string) (text, fingerprint string) {
		var shown struct{ Fingerprint string }
		u.Want(exit.OK, "lookup", "shop")
		said := u.Want(exit.OK, append(args, "--key", u.File("owner.key"), "--propose", u.File(file), "--json")...)
		must(0, json.NewDecoder(strings.NewReader(said[strings.Index(said, "{"):])).Decode(&shown))
		return string(must(os.ReadFile(u.File(file)))), shown.Fingerprint
	}

	t.Log("the page adds the second signature of three, and the command the last")
	change, fingerprint := draft("owners", "transfer", "shop", "--to", keys[0].Checksummed(), "--to", keys[1].Checksummed(), "--to", keys[2].Checksummed(), "--threshold", "2", "--unproven")
	stale, _ := draft("stale", "set", "shop", "@ A 203.0.113.6")
	o.offerDraft("\ufeff" + strings.ReplaceAll(change, "\n", "\r\n"))
	o.match("#review[open]", "(?s)"+fingerprint+".*Any 3 of.*Any 2 of.*changes the owner.*Sign itCancel")
	o.tap("#review[open] .primary")
	o.outcome("Signed.*needs 1 more signature")
	o.click("#outcome a")
	signed := o.downloaded("shop.ark.2.signed.json")
	u.Want(exit.OK, "sign", signed, "--key", u.File("third.key"), "--yes")
	u.Want(exit.OK, "submit", signed)
	o.offerDraft(change)
	o.outcome("Saved already")

	t.Log("what cannot be signed is refused, with its cause")
	edit, _ := draft("edit", "set", "shop", "@ A 192.0.2.2")
	swap := func(field, from string) string {
		var ours, theirs map[string]any
		must(0, json.Unmarshal([]byte(edit), &ours))
		must(0, json.Unmarshal([]byte(from), &theirs))
		ours[field] = theirs[field]
		return string(quote(ours))
	}
	for text, complaint := range map[string]string{
		stale:                                  "not the newest",
		edit[:len(edit)/2]:                     "cut short",
		swap("signatures", stale):              "signatures is false",
		swap("previous", stale):                "does not follow",
		swap("record", `{"record": "AAAA"}`):   "damaged",
		swap("registry", `{"registry": "00"}`): "another registry",
	} {
		o.offerDraft(text)
		o.outcome("Nothing was written.*" + complaint)
	}

	t.Log("the page saves a draft that it completes")
	o.offerDraft(edit)
	o.match("#review[open]", `- @ A 192.0.2.1\+ @ A 192.0.2.2.*Sign and save it`)
	o.tap("#review[open] .primary")
	o.outcome("Saved.*version 3")
	o.hasData("shop", "@ A 192.0.2.2\n")
	release, _ := draft("release", "release", "shop")
	o.offerDraft(release)
	o.expect("#review[open]", "anyone will be able to claim it")
	o.tap("#review[open] .primary")
	o.outcome("Saved.*version 4")
	if !o.newest("shop").Free() {
		t.Fatal("the name was not released")
	}
}

// offerDraft has the page open a draft's text, as a file.
func (o *owner) offerDraft(text string) {
	path := filepath.Join(o.t.TempDir(), "offered.draft")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	o.expect("#open-draft:enabled", "")
	o.eval(`document.getElementById('outcome').replaceChildren()`)
	o.upload("#open-draft", path)
}
