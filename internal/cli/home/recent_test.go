package home

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// large-home-hands-in-at-random. The command that hands in is seldom the one that has saved the writes.
func TestALaterRunKnowsWhichCertificatesWereStoredLast(t *testing.T) {
	const count = 4 * maxRecent
	v, writer := cert.NewVerifier(inproc.Start(t, inproc.Options{}).Genesis), &Home{Dir: t.TempDir()}
	if err := os.MkdirAll(writer.RegistryPath(v), 0o700); err != nil {
		t.Fatal(err)
	}
	nameOf := func(i int) string { return fmt.Sprintf("%s%06d.ark", strings.Repeat("a", 57), i) }
	for i := range count {
		writer.noteRecent(v, keptFile{nameOf(i), CertificateFile(1)})
	}
	recent := (&Home{Dir: writer.Dir}).recentFiles(v)
	if len(recent) != maxRecent || recent[0].name != nameOf(count-1) || recent[maxRecent-1].name != nameOf(count-maxRecent) {
		t.Fatalf("%d files are listed, from %v", len(recent), recent[:min(1, len(recent))])
	}
	lists, _ := os.ReadDir(writer.RegistryPath(v))
	for _, list := range lists {
		if info, _ := list.Info(); info.Size() > recentBytes+100 {
			t.Errorf("%s has %d bytes", list.Name(), info.Size())
		}
	}
}

// read-certificate-is-not-handed-in
func TestTheVersionThatAWriteFollowsIsAmongTheRecentCertificates(t *testing.T) {
	c, key := inproc.Start(t, inproc.Options{}).Client(), record.GenerateKey()
	claim, err := c.Claim(t.Context(), "shop.ark", record.Sole(key.Public()), nil, key)
	if err != nil {
		t.Fatal(err)
	}
	update, err := c.Set(t.Context(), claim.Certified.Record, []byte("; next"), key)
	if err != nil {
		t.Fatal(err)
	}
	h, v := &Home{Dir: t.TempDir()}, c.Verifier()
	readErr := h.KeepRead(v, claim.Certified)
	if _, err := h.KeepCertificate(v, update.Certified); err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	if recent := h.recentFiles(v); !slices.Equal(recent, []keptFile{{"shop.ark", CertificateFile(2)}, {"shop.ark", readFile(1)}}) {
		t.Errorf("the recent files are %v", recent)
	}
}

// healthy-shard-crowds-out-the-hand-in
func TestWritesToOneShardLeaveAnothersLastCertificateFirstInLine(t *testing.T) {
	v, h := cert.NewVerifier(inproc.Start(t, inproc.Options{Shards: 2}).Genesis), &Home{Dir: t.TempDir()}
	if err := os.MkdirAll(h.RegistryPath(v), 0o700); err != nil {
		t.Fatal(err)
	}
	atRisk := keptFile{"shop.ark", CertificateFile(1)}
	h.noteRecent(v, atRisk)
	for i := range 3 * maxRecent {
		if name := fmt.Sprintf("site%d.ark", i); record.HashName(name).Shard(2) != record.HashName(atRisk.name).Shard(2) {
			h.noteRecent(v, keptFile{name, CertificateFile(1)})
		}
	}
	if at := slices.Index(h.recentFiles(v), atRisk); at < 0 || at > 1 {
		t.Errorf("it is at place %d", at)
	}
}
