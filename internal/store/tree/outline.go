package tree

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// Hashing every name would make a start slow. So beside a large image lies its part's outline: a file with the forks
// and the hash of each bucket, as of a mark that is no older than the image's. Rehash takes from it the hashes of the
// buckets that have not changed since.
//
// A certified root shows that those hashes are true, but not that the image has the entries behind them. unproven.go
// checks that.

const (
	// outlineShare sets how often an outline is written: when the part has taken one new version for every outlineShare
	// of its names. A start then hashes at most a third of the buckets, and each version costs about 140 bytes of
	// writing.
	outlineShare = 32
	// In an outline, forkTag is followed by the fork's two children, and bucketTag by the bucket's hash.
	forkTag, bucketTag = 1, 0
)

// An outline's file holds this line, an outlineHead, the forks and buckets, and the CRC-32C of all those.
var outlineLine = disk.Format{Kind: "ledger-outline", Version: 1}.Line()

type outlineHead struct {
	Mark  Mark
	Names uint64
}

func (h outlineHead) bytes() []byte {
	head, _ := binary.Append(bytes.Clone(outlineLine), binary.LittleEndian, h)
	return head
}

func outlineName(part int) string { return imageName(part) + ".outline" }

// An Outline is a part's new outline, which is ready to be written.
type Outline struct {
	config Config
	part   int
	data   []byte
}

// Outline returns a new outline for the part that needs one most, or nil if none is due. The tree must hold exactly the
// entries before the mark now. Others may be reading the tree, but not changing it.
func (t *Tree) Outline(now Mark) *Outline {
	number, most := 0, uint64(0)
	for i := range t.parts {
		if late := t.parts[i].outlineOverdue(t.config); late > most {
			number, most = i, late
		}
	}
	if most == 0 {
		return nil
	}
	p := &t.parts[number]
	p.outline, p.sinceOutline = outlineHead{now, p.names}, growth{}
	return &Outline{t.config, number, p.trace(p.outline.bytes(), p.root, &p.hash)}
}

// outlineOverdue returns by how many versions a part's next outline is late. A part that is small enough to do without an image is
// quick to hash, and gets none.
func (p *part) outlineOverdue(c Config) uint64 {
	switch {
	case p.root <= 0 || uint64(p.image.len()) <= c.Unsaved/parts:
		return 0
	case !p.hasOutline():
		return math.MaxUint64
	}
	return p.sinceOutline.versions - min(p.sinceOutline.versions, p.names/outlineShare)
}

// hasOutline reports whether the part's outline can be used. That needs every change since the outline to be among the
// entries in memory.
func (p *part) hasOutline() bool {
	return p.image != nil && p.outline.Mark.Place >= max(1, p.image.Mark.Place)
}

// trace appends the outline of a subtree to buf.
func (p *part) trace(buf []byte, r ref, hash *record.Digest) []byte {
	if r <= 0 {
		return append(append(buf, bucketTag), hash[:]...)
	}
	return p.trace(p.trace(append(buf, forkTag), p.fork(r)[0], &p.below(r)[0]), p.fork(r)[1], &p.below(r)[1])
}

// Write replaces the part's outline on disk. A failure only slows the next start.
func (o *Outline) Write() {
	if disk.Room(o.config.FS)-int64(len(o.data)) >= o.config.Reserve {
		_ = disk.WriteFile(o.config.FS, outlineName(o.part), binary.BigEndian.AppendUint32(o.data, crc32.Checksum(o.data, castagnoli)))
	}
}

// A growth counts the versions and the new names that a part has taken since its outline.
type growth struct{ versions, names uint64 }

var rosterName = record.HashName(record.RosterName)

func (g *growth) add(e *Entry) {
	g.versions++
	if e.Slot.Version == 1 || e.Slot == (record.Slot{Name: rosterName, Version: 2}) { // The roster's version 1 is in no ledger, so version 2 is what adds that name.
		g.names++
	}
}

// readOutlineHead returns zeros if a part's outline cannot be read.
func readOutlineHead(fs disk.FS, part int) (head outlineHead) {
	if file, err := fs.Open(outlineName(part)); err == nil {
		defer file.Close()
		_ = binary.Read(io.NewSectionReader(file, int64(len(outlineLine)), file.Size()), binary.LittleEndian, &head)
	}
	return head
}

// readOutline returns the forks and buckets of a part's outline, or nil if it has none that is sound and of use.
func (p *part) readOutline(fs disk.FS, with *reader) []byte {
	names := p.outline.Names + p.sinceOutline.names
	if !p.hasOutline() || names < 2 || names > uint64(p.image.len()+p.leaves.len) {
		return nil
	}
	file, err := fs.Open(outlineName(p.image.part))
	if err != nil {
		return nil
	}
	defer file.Close()
	with.outline.Reset()
	_, err = with.outline.ReadFrom(io.NewSectionReader(file, 0, min(file.Size(), p.image.file.Size())))
	data, head := with.outline.Bytes(), p.outline.bytes()
	end := len(data) - crc32.Size
	if err != nil || end <= len(head) || !bytes.HasPrefix(data, head) || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil
	}
	// An outline must have a fork at its top. Otherwise a forged one could pass off one name's hash as that of several.
	if rest, ok := skipSubtree(data[len(head):end], partBits); !ok || len(rest) > 0 || data[len(head)] != forkTag {
		return nil
	}
	return data[len(head):end]
}

// skipSubtree reports whether an outline begins with a well-formed subtree, and returns what follows that.
func skipSubtree(outline []byte, depth int) (rest []byte, ok bool) {
	const hashSize = len(record.Digest{})
	switch {
	case len(outline) > hashSize && outline[0] == bucketTag:
		return outline[1+hashSize:], true
	case len(outline) == 0 || outline[0] != forkTag || depth == 8*len(record.NameHash{}):
		return nil, false
	}
	rest, _ = skipSubtree(outline[1:], depth+1)
	return skipSubtree(rest, depth+1)
}

// recall is like refresh, but takes the hashes of unchanged buckets from the outline. The subtree must come next in the
// outline.
func (h *rehasher) recall(r ref, b branch) (ref, record.Digest) {
	tag := h.outline[0]
	if h.outline = h.outline[1:]; tag == bucketTag {
		hash := record.Digest(h.outline)
		if h.outline = h.outline[len(hash):]; h.isAsOutlined(r) {
			return r, hash
		}
		return h.refresh(r, record.Digest{}, b)
	}
	if r <= 0 {
		r = h.split(r, b.depth)
	}
	for side := range 2 {
		to, hash := h.recall(h.fork(r)[side], b.child(side))
		h.fork(r)[side], h.below(r)[side] = to, hash
	}
	return r, merkle.Parent(&h.below(r)[0], &h.below(r)[1])
}

// isAsOutlined reports whether r is a bucket that has not changed since the part's outline.
func (p *part) isAsOutlined(r ref) bool {
	for r < 0 && p.leaf(r).place() < p.outline.Mark.Place {
		r = p.leaf(r).next
	}
	return r == 0
}
