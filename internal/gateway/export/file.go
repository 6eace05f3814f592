package export

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
)

// File writes the newest checkpoint of every shard as one zone file. It downloads the ledgers into a temporary
// directory and audits them before it writes anything. If notes is not "", files that begin with that path spare
// the next export the signatures that this one has checked, and make it fail on a second history. progress may be nil.
func File(ctx context.Context, w io.Writer, v *cert.Verifier, top zone.Top, notes string, progress audit.Progress) error {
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
		follower.Once()
		if notes != "" {
			follower.NoteIn(notes + strconv.Itoa(shard))
			follower.RememberIn(notes + strconv.Itoa(shard) + "-last")
		}
		followers = append(followers, follower)
	}
	checkpoints, index, err := auditAll(ctx, v, followers, progress)
	if err != nil {
		return err
	}
	newest := Snapshot{Pages: index.pages}
	if err := index.CheckServers(ctx, top, newest); err != nil {
		return err
	}
	write := func(text []byte) error {
		_, err := w.Write(text)
		return err
	}
	if err := write(top.Text(v.ID(), checkpoints)); err != nil {
		return err
	}
	return written(ctx, index, index.Start(), newest, func(text []byte, n Name) []byte {
		return zone.AppendName(text, n.Name, n.Data, n.Included, n.Lapsed...)
	}, write)
}

// auditAll advances each follower, and indexes their pages. A shard that turns out to be behind another is advanced
// once more.
func auditAll(
	ctx context.Context, v *cert.Verifier, followers []*audit.Follower, progress audit.Progress,
) ([]*cert.CertifiedCheckpoint, *Index, error) {
	kept, repeated := make([]*cert.CertifiedCheckpoint, len(followers)), make([]bool, len(followers))
	for {
		checkpoints, err := audit.EachShard(v, func(shard int) (*cert.CertifiedCheckpoint, error) {
			if k := kept[shard]; k != nil && v.Checkpoint(k, shard) == nil {
				return k, nil
			}
			return followers[shard].Advance(ctx, progress)
		})
		if err != nil {
			return nil, nil, err
		}
		var pages []uint64
		for _, k := range checkpoints {
			pages = append(pages, k.Pages)
		}
		index := NewIndex(followers)
		if err := index.Extend(ctx, pages); err != nil {
			return nil, nil, err
		}
		kept = slices.Clone(checkpoints)
		for shard, isBehind := range index.Behind() {
			if isBehind && !repeated[shard] {
				kept[shard], repeated[shard] = nil, true
			}
		}
		if !slices.Contains(kept, nil) {
			return checkpoints, index, nil
		} else if !pace.Sleep(ctx, CatchUpTime) {
			return nil, nil, ctx.Err()
		}
	}
}
