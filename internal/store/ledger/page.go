package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// MaxPage bounds a page.
const MaxPage = 256 << 10

// A page is a series of rows, and its hash as a leaf of the log's tree. If its checkpoint has a time, the first row is a stamp.
type page struct {
	rows []byte
	hash record.Digest
}

func newPage(rows []byte) page {
	h := sha256.New()
	h.Write([]byte{merkle.LeafPrefix})
	h.Write(rows)
	return page{rows, record.Digest(h.Sum(nil))}
}

// A row is one record in a page: the place of the name's version before (0 if there is none), the record's length, and
// the record. A stamp is a row with no record, and a time where the place would be.
type row struct {
	back place
	raw  []byte
}

func (r row) appendTo(buf []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(buf, r.back), uint64(len(r.raw))), r.raw...)
}

var errRow = fmt.Errorf("%w: malformed row", ErrCorrupt)

// cutRow reads the row that starts buf, and returns its size.
func cutRow(buf []byte) (row, int, error) {
	back, n := binary.Uvarint(buf)
	if n <= 0 {
		return row{}, 0, errRow
	}
	raw, rest, ok := cutBytes(buf[n:])
	if !ok || len(raw) > record.MaxSize {
		return row{}, 0, errRow
	}
	return row{back, raw}, len(buf) - len(rest), nil
}

func cutBytes(buf []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(buf)
	if n <= 0 || length > uint64(len(buf)-n) {
		return nil, nil, false
	}
	return buf[n:][:length:length], buf[n:][length:], true
}

// cutStamp returns a page's time and the size of its stamp, or zeros if it has none.
func cutStamp(rows []byte) (time uint64, size int) {
	if r, size, err := cutRow(rows); err == nil && len(r.raw) == 0 && r.back != 0 {
		return r.back, size
	}
	return 0, 0
}

// eachRow visits the rows that hold records, in a page that begins at offset.
func eachRow(rows []byte, offset int64, visit func(row, place) error) error {
	_, stamp := cutStamp(rows)
	rows, offset = rows[stamp:], offset+int64(stamp)
	for len(rows) > 0 {
		r, size, err := cutRow(rows)
		if err != nil {
			return err
		}
		if err := visit(r, placeAt(offset, size)); err != nil {
			return err
		}
		rows, offset = rows[size:], offset+int64(size)
	}
	return nil
}

// appendEntries appends a page's entries to buf. It reads only each record's name and version: the rest was checked by
// those who certified the page. Entries that t has no need of get no digest.
func (g *log) appendEntries(buf []tree.Entry, rows []byte, offset int64, t *tree.Tree) ([]tree.Entry, error) {
	err := g.eachRow(rows, offset, func(r row, at place) error {
		slot, err := record.SlotOf(r.raw)
		if errors.Is(err, record.ErrUnsupported) {
			return err
		} else if err != nil {
			return errRow
		}
		buf = append(buf, tree.Entry{Leaf: cert.Leaf{Slot: slot}, Place: at})
		if e := &buf[len(buf)-1]; !t.Covers(e) {
			e.Digest = record.Sum(r.raw)
		}
		return nil
	})
	return buf, err
}

func entryOf(r *record.Record, at place) tree.Entry {
	return tree.Entry{Leaf: cert.Leaf{Slot: r.Slot(), Digest: r.Digest()}, Place: at}
}

// follows checks that r is the version after prev, which is zero for a new name.
func follows(r *record.Record, prev cert.Leaf) error {
	if r.Version != prev.Slot.Version+1 || r.Prev != prev.Digest {
		return fmt.Errorf("%s, version %d: %w", r.Name, r.Version, record.ErrWrongParent)
	}
	return nil
}

// A binder puts rows into pages, filling each as far as it can.
type binder struct {
	start int64  // the offset of the open page
	time  uint64 // for every page's stamp, or 0 for none
	open  []byte
	pages []page
}

func (b *binder) add(r *record.Record, back place) tree.Entry {
	if len(b.open) == 0 && b.time != 0 {
		b.open = row{back: b.time}.appendTo(b.open)
	}
	used := len(b.open)
	b.open = row{back, r.Bytes()}.appendTo(b.open)
	if len(b.open) > MaxPage {
		b.open = b.open[:used]
		b.close()
		b.open = make([]byte, 0, MaxPage+record.MaxData)
		return b.add(r, back)
	}
	return entryOf(r, placeAt(b.start+int64(used), len(b.open)-used))
}

// close ends the open page, if there is one.
func (b *binder) close() {
	if len(b.open) > 0 {
		b.pages = append(b.pages, newPage(b.open))
		b.start, b.open = b.start+int64(len(b.open)), nil
	}
}
