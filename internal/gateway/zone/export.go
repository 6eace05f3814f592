package zone

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// Export writes the newest checkpoint of every shard as one zone file. It downloads the ledgers into a temporary
// directory and audits them before it writes anything. progress may be nil.
func Export(ctx context.Context, w io.Writer, v *cert.Verifier, progress audit.Progress) error {
	scratch, err := os.MkdirTemp("", "ark-zone-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	dirs, checkpoints := make([]disk.FS, v.Shards()), make([]*cert.CertifiedCheckpoint, v.Shards())
	for shard := range dirs {
		dir, err := disk.OpenDir(filepath.Join(scratch, strconv.Itoa(shard)))
		if err != nil {
			return err
		}
		defer dir.Close()
		k, err := audit.Fetch(ctx, dir, v, shard, nil, progress)
		if err == nil && k.Pages > 0 {
			_, err = audit.Directory(ctx, dir, v, progress)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		dirs[shard], checkpoints[shard] = dir, k
	}
	out := bufio.NewWriter(w) // it keeps the first error, for Flush
	writeTop(out, v.ID(), checkpoints)
	for shard, dir := range dirs {
		if err := writeShard(ctx, out, dir, v, checkpoints[shard]); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return out.Flush()
}

// writeTop gives the zone a serial that grows with any shard's checkpoint.
func writeTop(w io.Writer, registry record.Digest, checkpoints []*cert.CertifiedCheckpoint) {
	fmt.Fprintf(w, "; registry %v\n", registry)
	var serial uint32
	for _, k := range checkpoints {
		fmt.Fprintf(w, "; shard %d, checkpoint %d: %d names, root %v\n", k.Shard, k.Number, k.Names, k.Root)
		serial += uint32(k.Number)
	}
	for _, rr := range Top(serial, DefaultTTL) {
		fmt.Fprintln(w, rr)
	}
}

func writeShard(ctx context.Context, w io.Writer, dir disk.FS, v *cert.Verifier, k *cert.CertifiedCheckpoint) error {
	l, err := ledger.Open(dir, v, k.Shard)
	if err != nil {
		return err
	}
	defer l.Close()
	return ledger.Replay(dir, v, k, func(records, _ []*record.Record) error {
		for _, r := range records {
			if r.Name != record.RosterName && l.Newest(r.Slot().Name).Digest == r.Digest() {
				writeName(w, r.Name, r.Data)
			}
		}
		return ctx.Err()
	})
}

// writeName writes what it has parsed, and never the owner's own text.
func writeName(w io.Writer, name string, data []byte) {
	records, err := Parse(name, data)
	if err != nil {
		fmt.Fprintf(w, "; %s has data that is left out\n", name)
	}
	for _, rr := range records {
		fmt.Fprintln(w, line(rr))
	}
}

// line returns a record as a line of a zone file. Servers' parsers disagree about the text of HTTPS records, so those are
// written as bytes, in the form of RFC 3597.
func line(rr dns.RR) string {
	h := rr.Header()
	if h.Rrtype != dns.TypeHTTPS {
		return rr.String()
	}
	rdata := Rdata(rr)
	return fmt.Sprintf("%s\t%d\tIN\tTYPE%d\t\\# %d %x", h.Name, h.Ttl, h.Rrtype, len(rdata), rdata)
}
