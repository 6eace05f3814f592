package govern

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/disk"
)

func (a *App) rescueCertificatesCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "certificates --out DIRECTORY",
		Short: "Copy an owner's certificates out of its home, to hand them in",
		Long: `Copy all the certificates in --home to a new directory. An owner sends that to the parties, so that their plan
keeps its last writes. It needs no network and no key, and copies nothing secret.`,
		Example: "  ark rescue certificates --out acme-certificates",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return a.copyCertificates(out) },
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `directory` to make")
	return shell.Required(cmd, "out")
}

// certificatesInAFile keeps each file far below the size that a plan reads.
const certificatesInAFile = 1000

func (a *App) copyCertificates(out string) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	found, unread := a.Files(v).Scan("*.cert") // One bad file does not keep the others from being copied.
	var all [][2]string                        // a name, and a file of it
	for _, name := range slices.Sorted(maps.Keys(found)) {
		byVersion := func(a, b string) int { return cmp.Or(strings.Index(a, ".")-strings.Index(b, "."), cmp.Compare(a, b)) }
		for _, file := range slices.SortedFunc(slices.Values(found[name]), byVersion) {
			all = append(all, [2]string{name, file})
		}
	}
	if len(all) == 0 && unread == nil {
		return exit.Errorf(exit.Usage, "%s has no certificates. Give the --home with which the names were written.", a.RegistryPath(v))
	}
	if err := cmp.Or(os.Mkdir(out, 0o755), disk.SyncDir(filepath.Dir(filepath.Clean(out)))); err != nil {
		return shell.ExplainExists(err)
	}
	copied := 0
	for i, some := range slices.Collect(slices.Chunk(all, certificatesInAFile)) {
		var joined cert.File
		for _, at := range some {
			file, err := a.ReadCertificate(v, at[0], at[1])
			joined.Certificates, unread = append(joined.Certificates, file.Certificates...), errors.Join(unread, err)
		}
		if err := certfile.Write(v, filepath.Join(out, fmt.Sprint(i+1, ".cert")), joined); err != nil {
			return err
		}
		copied += len(joined.Certificates)
	}
	a.Report(map[string]any{"directory": out, "certificates": copied}, func() { a.Printf("Copied %d certificates to %s.", copied, out) })
	return unread
}

// filesIn replaces each directory among some paths by what is in it.
func filesIn(paths []string) (files []string) {
	for _, path := range paths {
		var entries []os.DirEntry
		info, err := os.Stat(path) // A pipe can be opened only once.
		if err == nil && info.IsDir() {
			entries, err = os.ReadDir(path)
		}
		if err != nil || len(entries) == 0 { // Its reader says what is wrong, if it is no file.
			files = append(files, path)
		}
		for _, entry := range entries {
			files = append(files, filepath.Join(path, entry.Name()))
		}
	}
	return files
}
