package zone

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// Export writes the newest checkpoint of every shard as one zone file. It downloads the ledgers into a temporary
// directory and audits them before it writes anything. progress may be nil.
func Export(ctx context.Context, w io.Writer, v *cert.Verifier, top Top, progress audit.Progress) error {
	scratch, err := os.MkdirTemp("", "ark-zone-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var followers []*audit.Follower
	for shard := range v.Shards() {
		dir, err := disk.OpenDir(filepath.Join(scratch, strconv.Itoa(shard)))
		if err != nil {
			return err
		}
		defer dir.Close()
		follower, err := audit.Follow(dir, v, shard)
		if err != nil {
			return err
		}
		defer follower.Close()
		followers = append(followers, follower)
	}
	checkpoints, err := audit.EachShard(v, func(shard int) (*cert.CertifiedCheckpoint, error) { return followers[shard].Advance(ctx, progress) })
	if err != nil {
		return err
	}
	if err := top.CheckServers(followers); err != nil {
		return err
	}
	out := bufio.NewWriter(w) // it keeps the first error, for Flush
	writeTop(out, v.ID(), top, checkpoints)
	for shard, follower := range followers {
		for r, err := range follower.Newest(0, checkpoints[shard].Pages) {
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			writeName(out, r.Name, r.Data)
		}
	}
	return out.Flush()
}

// writeTop gives the zone a serial that grows with any shard's checkpoint.
func writeTop(w io.Writer, registry record.Digest, top Top, checkpoints []*cert.CertifiedCheckpoint) {
	fmt.Fprintf(w, "; registry %v\n", registry)
	var serial uint32
	for _, k := range checkpoints {
		fmt.Fprintf(w, "; shard %d, checkpoint %d: %d names, root %v\n", k.Shard, k.Number, k.Names, k.Root)
		serial += uint32(k.Number)
	}
	for _, rr := range top.Records(serial, DefaultTTL) {
		fmt.Fprintln(w, rr)
	}
}

// Exported returns the records of a name that go to other servers, and whether those are all that its data says.
func Exported(name string, data []byte) (_ Records, whole bool) {
	if name == record.RosterName {
		return nil, true
	}
	records, err := Parse(name, data)
	all := len(records)
	records = slices.DeleteFunc(records, func(rr dns.RR) bool { return !portable(rr) })
	return records, err == nil && len(records) == all
}

// writeName writes what it has parsed, and never the owner's own text.
func writeName(w io.Writer, name string, data []byte) {
	records, whole := Exported(name, data)
	if !whole {
		fmt.Fprintf(w, "; %s has data that is left out\n", name)
	}
	for _, rr := range records {
		fmt.Fprintln(w, line(rr))
	}
}
