package home

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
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
