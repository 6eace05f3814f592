package ledger

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// Salvage gives visit the sound pages that another copy of the ledger has beyond this one's checkpoint. Nothing shows
// that any checkpoint holds them. Damage may have spoiled the lengths that lead from page to page, so after a bad page
// it looks for the next at each byte in turn. What it finds that way may be a record's data, which its owner has made
// to look like a page.
func (l *Ledger) Salvage(other disk.FS, visit func([]*record.Record)) error {
	files, err := segmentsIn(other)
	if err != nil {
		return err
	}
	defer files.Close()
	from := position(l.log.start(l.indexed), l.indexed) - headerSize
	for _, p := range files.pieces { // Each file is searched alone. No page spans two, and a liar's file names can put any gap between them.
		file, err := other.Open(p.name)
		if err != nil {
			return err
		}
		skip := min(max(0, from-p.start), file.Size())
		err = errors.Join(salvage(disk.Salvage(file, skip, file.Size()), visit), file.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

// salvage gives visit the sound pages among some bytes. It gives up after more zeros than a segment has bytes, since a
// liar's sparse file can have terabytes of them.
func salvage(contents io.Reader, visit func([]*record.Record)) error {
	const blankRun = 64 << 10
	ahead := bufio.NewReaderSize(contents, 4*MaxPage)
	for blanks := int64(0); blanks <= (headerSize+MaxPage)<<segmentBits; {
		run, _ := ahead.Peek(blankRun) // The next Peek meets any error again.
		if zeros := len(run) - len(bytes.TrimLeft(run, "\x00")); zeros > headerSize {
			skipped, _ := ahead.Discard(zeros - headerSize) // A header begins with zeros.
			blanks += int64(skipped)
			continue
		}
		header, err := ahead.Peek(headerSize)
		if err != nil {
			return unlessEOF(err)
		}
		length := int(min(binary.BigEndian.Uint32(header), MaxPage))
		whole, err := ahead.Peek(headerSize + length)
		if unlessEOF(err) != nil {
			return err
		}
		step := 1
		if records := soundRecords(record.Digest(whole[4:]), whole[headerSize:]); len(records) > 0 {
			step = len(whole)
			visit(records)
		}
		if _, err := ahead.Discard(step); err != nil {
			return err
		}
	}
	return nil
}

// SharesClaim reports whether another copy of the ledger has the first record of a name just where this one has it. A record that cannot be
// read, in either copy, is not shared.
func (l *Ledger) SharesClaim(other disk.FS, name record.NameHash) bool {
	entry, err := l.find(name)
	if err != nil {
		return false
	}
	for entry.Slot.Version > 1 {
		r, back, err := l.log.readRecord(entry.Place, entry.Digest)
		if err != nil {
			return false
		}
		entry.Slot.Version, entry.Digest, entry.Place = r.Version-1, r.Prev, back
	}
	file, err := segmentsIn(other)
	if err != nil {
		return false
	}
	defer file.Close()
	from, length := l.log.locate(entry.Place)
	buf := make([]byte, length)
	if n, _ := file.ReadAt(buf, from); n == 0 || n < length {
		return false
	}
	row, _, err := cutRow(buf)
	return err == nil && record.Sum(row.raw) == entry.Digest
}

func unlessEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

// soundRecords returns the records in some rows, or none unless those are a page with this hash. Parsing comes first, since it rules
// out nearly every false start at once.
func soundRecords(hash record.Digest, rows []byte) (records []*record.Record) {
	err := eachRow(rows, 0, func(row row, _ place) error {
		r, err := record.Parse(bytes.Clone(row.raw))
		records = append(records, r)
		return err
	})
	if err != nil || newPage(rows).hash != hash {
		return nil
	}
	return records
}
