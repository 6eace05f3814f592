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
	"sync"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/parallel"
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
which commits to them and so has a new id. Each FILE holds lines from "ark genesis enrol", "ark genesis
reserve" or "ark bulk enrol", or one signed draft. A line that begins with # is a comment. The same files in
the same order give the same id. Contested names and faulty lines are all listed, and nothing is then imported.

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
			im := importer{genesis: genesis, faults: faults{paths: args}, claimed: map[record.NameHash]origin{}}
			genesis.Imported, err = im.run(cmd.Context(), dir, args)
			if err != nil {
				return err
			}
			a.Notef("imported %d names into %s", len(im.claimed), dir)
			return a.writeGenesis(out, genesis)
		},
	}
	cmd.Flags().StringVar(&dir, "ledger", "", "a new `directory` for the imported names")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the final genesis to")
	return shell.Required(cmd, "ledger", "out")
}

// checkNoDataIn keeps an import from writing over a ledger that has lost its checkpoint. Such a ledger looks just like
// what a killed import leaves, and a rescue may need its pages.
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
	origins []origin // of those that are waiting
	claimed map[record.NameHash]origin
	faults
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
	for file, path := range paths {
		if err := im.read(ctx, origin{file: int32(file)}, path); err != nil {
			return nil, err
		}
		if err := im.flush(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	im.checkServers()
	if err := im.err(); err != nil {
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

// checkServers notes a fault if a claim delegates to a server in a .ark name that is not imported, and so would be anybody's to claim. An owner who
// enrols offline cannot know who else does, so this is the first moment at which that can be told.
func (im *importer) checkServers() {
	for host, name := range im.servers.Range {
		if _, claimed := im.claimed[record.HashName(zone.Registered(host.(string)))]; !claimed {
			im.note(im.claimed[record.HashName(name.(string))], "%s: %v. Import the server's name too, or have the claims that name that server enrolled again without it.",
				name, &compose.UnownedError{Host: host.(string)})
		}
	}
}

func (im *importer) read(ctx context.Context, at origin, path string) error {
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
			return im.readDraft(at, path)
		}
		if err := im.addLine(origin{at.file, int32(number)}, line); err != nil {
			return fmt.Errorf("%s, by line %d: %w", path, number, err)
		}
	}
	switch err := cmp.Or(lines.Err(), ctx.Err()); {
	case errors.Is(err, bufio.ErrTooLong):
		return exit.Errorf(exit.Invalid, "%s, line %d: too long for a line from \"ark genesis enrol\"", path, number)
	case err == nil && entries == 0: // A failed "enrol" leaves an empty file. Refuse it, since a name that misses the import can go to anybody.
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

func (im *importer) readDraft(at origin, path string) error {
	d, err := own.ReadDrafts(im.genesis.EnrolmentID(), path)
	if err != nil {
		return err
	}
	signed, err := d.Signed()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return im.add(at, signed)
}

func (im *importer) addLine(at origin, line []byte) error {
	if bytes.IndexByte(line, 0) >= 0 {
		return exit.Errorf(exit.Invalid, "this has zero bytes, so it is not text, or is UTF-16 with no byte-order mark: save it as UTF-8")
	}
	raw, decodeErr := base64.StdEncoding.AppendDecode(nil, line)
	signed, err := record.Parse(raw)
	if err := cmp.Or(decodeErr, err); err != nil {
		im.note(at, "not a line from \"ark genesis enrol\": %v", err)
		return nil
	}
	return im.add(at, signed)
}

func (im *importer) add(at origin, r *record.Record) error {
	if r.Name == record.RosterName || r.Version != 1 {
		im.note(at, "%s version %d is not a claim", r.Name, r.Version)
		return nil
	}
	im.waiting, im.origins = append(im.waiting, r), append(im.origins, at)
	if len(im.waiting) < importHeld {
		return nil
	}
	return im.flush()
}

// verify returns an error or nil for each claim that is waiting.
func (im *importer) verify() []error {
	errs, id := make([]error, len(im.waiting)), im.genesis.EnrolmentID()
	parallel.For((len(errs)+importChunk-1)/importChunk, true, func(i int) {
		chunk := im.waiting[i*importChunk : min((i+1)*importChunk, len(errs))]
		copy(errs[i*importChunk:], record.VerifyAll(id, chunk, make([]*record.Record, len(chunk))))
		for _, r := range chunk {
			for _, host := range zone.ServersInOtherNames(r.Name, r.Data) {
				im.servers.LoadOrStore(host, r.Name)
			}
		}
	})
	return errs
}

func (im *importer) flush() error {
	byShard := make([][]*record.Record, len(im.shards))
	for i, err := range im.verify() {
		r, at := im.waiting[i], im.origins[i]
		name := r.Slot().Name
		switch first, contested := im.claimed[name]; {
		case err != nil:
			im.note(at, "%s: %v", r.Name, err)
		case contested:
			im.note(at, "%s is claimed twice: here, and in %s", r.Name, im.describe(first))
		default:
			shard := name.Shard(len(im.shards))
			im.claimed[name], byShard[shard] = at, append(byShard[shard], r)
		}
	}
	im.waiting, im.origins = nil, nil
	for shard, records := range byShard {
		if err := im.shards[shard].Add(records...); err != nil {
			return err
		}
	}
	return nil
}
