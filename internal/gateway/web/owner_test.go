package web_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/web"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/record"
)

// TestOwning makes a key, claims, edits and transfers in Chromium, in a den of thieves. Set ARK_SCREENSHOTS to a folder to see it.
func TestOwning(t *testing.T) {
	b, dir := openBrowser(t), t.TempDir()
	d := openDen(t)
	b.navigate(d.gateway + "/#own")

	t.Log("a new key is of no use until it has been saved, and the command line can read its file")
	b.expect("#owner:enabled", "")
	b.photograph("start")
	b.fill("passphrase", "correct horse")
	b.click("#make-key")
	b.expect("#key-status", "Save it first")
	b.holds(`document.getElementById('claim').matches(':disabled')`)
	b.photograph("key")
	path := b.downloaded("*.key")
	must(0, os.Chmod(path, 0o600))
	alice := must(keyfile.Open(path, func(string) (string, error) { return "correct horse", nil }))
	b.openKey(path, "#key-status", "type the key’s passphrase first")
	b.fill("passphrase", "correct horse")
	b.openKey(path, "#keys", alice.Public().Checksummed())

	t.Log("the thieves fail to take a claim, and their certificates are thrown away")
	for _, member := range d.members {
		member.Start(t.Context())
	}
	b.fill("wanted", "Lighthouse")
	b.holds(`window.shown = '', new MutationObserver(() => shown += outcome.textContent).observe(outcome, {childList: true}), true`)
	b.click("#claim")
	b.photograph("claiming")
	b.outcome("Saved.*lighthouse.ark version 1 is certified by 9 of 13.*threw away [0-9]+ forged")
	b.holds(`/^Seal it, send it.*Saved/.test(shown) && !shown.includes('Check who holds')`)
	first := d.newest("lighthouse.ark")
	if !first.Owner.Equal(record.Sole(alice.Public())) {
		t.Fatal("the owner is", first.Owner)
	}
	if opened, _ := d.opened.Load("lighthouse.ark"); opened != first.Digest() {
		t.Fatal("the browser's envelope did not open to the claim that is saved")
	}
	var theft any
	await(t, "the thieves' attempt", func() (made bool) { theft, made = d.rivalled.Load("lighthouse.ark"); return made })
	if err, _ := theft.(error); !errors.Is(err, client.ErrLost) {
		t.Fatal("the thieves' claim ended in", err)
	}
	b.photograph("claimed")
	b.click("#outcome a")
	var file cert.File
	must(0, file.UnmarshalText(must(os.ReadFile(b.downloaded("lighthouse.ark.1.cert")))))
	if err := cert.NewVerifier(d.Genesis).File(&file); err != nil || file.Certificates[0].Record.Digest() != first.Digest() {
		t.Fatal("the saved certificate is not good:", err)
	}

	t.Log("a name that is taken is lost, whatever the thieves say")
	b.fill("wanted", "decoy")
	b.click("#claim")
	b.outcome("Not yours.*" + liar.OwnerKey(d.Genesis).Public().Checksummed())
	b.fill("wanted", "lighthouse")
	b.click("#open-name")
	b.outcome("Yours")

	t.Log("an edit overwrites no other unseen")
	saved(t)(d.client.Set(t.Context(), first, []byte("@ A 192.0.2.1\nmail A 192.0.2.25\n"), alice))
	const edited = "@ A 192.0.2.1\nblog CNAME pages.example.net\n"
	b.click("#switch-view")
	b.fill("data", edited)
	b.agree("#review-edit", `\+ @ A 192.0.2.1\+ blog CNAME pages.example.net\.Final dots.*Sign and save`)
	b.outcome("Nothing was written.*moved on to version 2")
	b.agree("#review-edit", `  @ A 192.0.2.1  mail A 192.0.2.25\+ blog CNAME`)
	b.outcome("Saved.*version 3")

	t.Log("a transfer needs a sound key, and a yes")
	bobsFile := filepath.Join(dir, "bob")
	bob := must(keyfile.Generate(bobsFile)).Public()
	for typed, complaint := range map[string]string{
		bob.String():                        "starts with ark1",
		bob.Checksummed()[:60] + "aaaaaaaa": "checksum fails",
		record.PublicKey{2}.Checksummed():   "No private key belongs",
	} {
		b.fill("recipient", typed)
		b.click("#review-transfer")
		b.outcome(complaint)
	}
	b.fill("recipient", record.GenerateKey().Public().Checksummed())
	b.click("#review-transfer")
	b.click("#review[open] .cancel")
	b.fill("recipient", bob.Checksummed())
	b.agree("#review-transfer", "From"+alice.Public().Checksummed()+"To"+bob.Checksummed()+"(?s:.*)Nobody can undo")
	b.outcome("Transferred to" + bob.Checksummed() + ".*version 4")
	b.holds(`document.getElementById('mine').hidden`)
	if last := d.newest("lighthouse.ark"); last.Version != 4 || !last.Owner.Equal(record.Sole(bob)) || string(last.Data) != "@ A 192.0.2.1\nmail A 192.0.2.25\nblog CNAME pages.example.net.\n" {
		t.Fatalf("the name is %+v", last.Content)
	}

	t.Log("the page as a file, with a key of the command line's, and a gateway that hides the honest mirror")
	d.hidesHonest.Store(true)
	b.navigate(pageFile(t, web.Settings{Gateway: d.gateway, Genesis: string(quote(d.Genesis))}) + "#own")
	b.expect("#trusting", "Your own copy")
	b.openKey(bobsFile, "#keys", bob.Checksummed())
	b.fill("wanted", "lighthouse")
	b.tap("#open-name")
	b.outcome("Yours")
	b.click("#switch-view")
	b.fill("data", "")
	b.agree("#review-edit", "- blog")
	b.outcome("Not known.*a certificate did not verify") // the thieves may well pass it on, but they show no proof of that
	b.fill("wanted", "harbour")
	b.agree("#claim", "Drop your changes")
	b.outcome("Not known.*a certificate did not verify")
	b.expect("#names", "harbour.arkclaim not confirmed")

	t.Log("a claim with no outcome is sent again and not looked up, and one gateway that passes it on is enough")
	d.passesClaimsOn.Store(true)
	b.agree("#names .choose", "Send the claim of harbour.ark again")
	b.outcome("Saved.*harbour.ark version 1")
	if owner := d.newest("harbour.ark").Owner; !owner.Equal(record.Sole(bob)) {
		t.Fatal("the owner is", owner)
	}
}
