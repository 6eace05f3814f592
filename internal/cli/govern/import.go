package govern

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (a *App) genesisImportCommand() *cobra.Command {
	var dir, out string
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Start the registry with names that their owners have signed for",
		Long: `Verify owners' claims, store them as each shard's checkpoint 0, and write the final genesis file,
which commits to them and so has a new id. Each FILE holds lines from "ark genesis enrol", or one
signed draft. A line that begins with # is a comment. The same files in the same
order give the same id.

Give the --ledger directory to "ark operator init --import".`,
		Example: "  ark genesis import claims.txt --genesis genesis.json --ledger imported --out final.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis, err := a.Genesis()
			if err != nil {
				return err
			}
			if _, err := os.Lstat(out); err == nil {
				return shell.ExplainExists(fmt.Errorf("%s: %w", out, os.ErrExist))
			}
			if err := serve.CheckNoOperatorIn(dir, genesis.Roster.Shards()); err != nil {
				return err
			}
			if err := checkNoDataIn(dir, genesis.Roster.Shards()); err != nil {
				return err
			}
			if len(genesis.Imported) > 0 {
				return exit.Errorf(exit.Usage, "this genesis file has an import already, whose names would be left out. Import all the files at once, with the genesis file from before that.")
			}
			im := importer{genesis: genesis}
			genesis.Imported, err = im.run(cmd.Context(), dir, args)
			if err != nil {
				return err
			}
			a.Notef("imported %d names into %s", im.names, dir)
			return a.writeGenesis(out, genesis)
		},
	}
	cmd.Flags().StringVar(&dir, "ledger", "", "a new `directory` for the imported names")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the final genesis to")
	return shell.Required(cmd, "ledger", "out")
}

// checkNoDataIn keeps an import from writing over a ledger that has lost its checkpoint. That looks just like what a killed import
// leaves, and a rescue may need its pages.
func checkNoDataIn(dir string, shards int) error {
	for shard := range shards {
		entries, err := os.ReadDir(serve.ShardDir(dir, shard))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if info, err := entry.Info(); err != nil || info.Size() > 0 {
				return exit.Errorf(exit.Usage, "%s holds data, and is never overwritten. Choose another directory, or remove %s if an earlier import left it.",
					filepath.Join(serve.ShardDir(dir, shard), entry.Name()), dir)
			}
		}
	}
	return nil
}

// An importer verifies claims in bulk and sorts them into shards.
type importer struct {
	genesis *roster.Genesis
	shards  []*ledger.Import
	waiting []*record.Record
	names   int
	servers sync.Map // for each name server in another .ark name, a name that is delegated to it
}

const (
	importChunk = 1024             // records verified in one batch
	importHeld  = 64 * importChunk // records held at once
)

// run returns the digest of each shard's checkpoint 0.
func (im *importer) run(ctx context.Context, dir string, paths []string) (digests []record.Digest, err error) {
	for shard := range im.genesis.Roster.Shards() {
		fs, err := disk.OpenDir(serve.ShardDir(dir, shard))
		if err != nil {
			return nil, err
		}
		defer fs.Close()
		building := ledger.NewImport(fs, shard)
		defer func() { err = errors.Join(err, building.Abandon()) }()
		im.shards = append(im.shards, building)
	}
	for _, path := range paths {
		if err := im.read(ctx, path); err != nil {
			return nil, err
		}
		if err := im.flush(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := im.checkServers(); err != nil {
		return nil, err
	}
	for _, shard := range im.shards {
		checkpoint, err := shard.Finish()
		if err != nil {
			return nil, err
		}
		digests = append(digests, checkpoint.Digest())
	}
	return digests, nil
}

// checkServers fails if a claim delegates to a server in a .ark name that is not imported, and so would be anybody's to claim. An owner who
// enrols offline cannot know who else does, so this is the first moment at which that can be told.
func (im *importer) checkServers() error {
	var faults []string
	for host, name := range im.servers.Range {
		hash := record.HashName(zone.Registered(host.(string)))
		if !im.shards[hash.Shard(len(im.shards))].Has(hash) {
			faults = append(faults, fmt.Sprintf("%s: %v", name, &zone.UnownedError{Host: host.(string)}))
		}
	}
	if len(faults) == 0 {
		return nil
	}
	slices.Sort(faults)
	return exit.Errorf(exit.Invalid, "%s\nImport the server's name too, or have the claims that name that server enrolled again without it.", strings.Join(faults, "\n"))
}

func (im *importer) read(ctx context.Context, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewScanner(own.AsText(f))
	lines.Split(scanLines)
	entries, number := 0, 1
	for ; lines.Scan() && ctx.Err() == nil; number++ {
		// Files that are joined into one keep their byte-order marks.
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(line) == 0 || line[0] == '#' {
			continue
		}
		if entries++; entries == 1 && bytes.HasPrefix(line, []byte("{")) {
			return im.readDraft(path)
		}
		if err := im.addLine(line); err != nil {
			return fmt.Errorf("%s, by line %d: %w", path, number, err)
		}
	}
	switch err := cmp.Or(lines.Err(), ctx.Err()); {
	case errors.Is(err, bufio.ErrTooLong):
		return exit.Errorf(exit.Invalid, "%s, line %d: too long for a line from \"ark genesis enrol\"", path, number)
	case err == nil && entries == 0: // An "enrol" that has failed leaves such a file, and a name that misses the import can go to anybody.
		return exit.Errorf(exit.Invalid, "%s holds no claims: make it again with \"ark genesis enrol\", or leave it out", path)
	default:
		return err
	}
}

// scanLines is bufio.ScanLines for lines that may also end in a lone "\r".
func scanLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if at := bytes.IndexAny(data, "\r\n"); at >= 0 && data[at] == '\r' && at+1 < len(data) && data[at+1] != '\n' {
		return at + 1, data[:at], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func (im *importer) readDraft(path string) error {
	d, err := own.ReadDrafts(im.genesis.EnrolmentID(), path)
	if err != nil {
		return err
	}
	signed, err := d.Signed()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return im.add(signed)
}

func (im *importer) addLine(line []byte) error {
	if bytes.IndexByte(line, 0) >= 0 {
		return exit.Errorf(exit.Invalid, "this has zero bytes, so it is not text, or is UTF-16 with no byte-order mark: save it as UTF-8")
	}
	raw, decodeErr := base64.StdEncoding.AppendDecode(nil, line)
	signed, err := record.Parse(raw)
	if err := cmp.Or(decodeErr, err); err != nil {
		return exit.Errorf(exit.Invalid, "not a line from \"ark genesis enrol\": %w", err)
	}
	return im.add(signed)
}

func (im *importer) add(r *record.Record) error {
	if r.Name == record.RosterName || r.Version != 1 {
		return exit.Errorf(exit.Invalid, "%s version %d is not a claim", r.Name, r.Version)
	}
	im.waiting = append(im.waiting, r)
	if len(im.waiting) < importHeld {
		return nil
	}
	return im.flush()
}

func (im *importer) flush() error {
	var verifiers errgroup.Group
	verifiers.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(im.waiting, importChunk) {
		verifiers.Go(func() error {
			for i, err := range record.VerifyAll(im.genesis.EnrolmentID(), chunk, make([]*record.Record, len(chunk))) {
				if err != nil {
					return exit.Errorf(exit.Invalid, "%s: %w", chunk[i].Name, err)
				}
				for _, host := range zone.ServersInOtherNames(chunk[i].Name, chunk[i].Data) {
					im.servers.LoadOrStore(host, chunk[i].Name)
				}
			}
			return nil
		})
	}
	if err := verifiers.Wait(); err != nil {
		return err
	}
	byShard := make([][]*record.Record, len(im.shards))
	for _, r := range im.waiting {
		shard := r.Slot().Name.Shard(len(im.shards))
		byShard[shard] = append(byShard[shard], r)
	}
	for shard, records := range byShard {
		if err := im.shards[shard].Add(records...); errors.Is(err, record.ErrWrongParent) {
			return exit.Errorf(exit.Invalid, "a name is claimed twice; decide whose it is, and remove the other claim: %w", err)
		} else if err != nil {
			return err
		}
	}
	im.names, im.waiting = im.names+len(im.waiting), nil
	return nil
}
