package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// smallPage is the size below which it is quicker to read through a page than to make another system call for the next
// header. Each checkpoint begins a page, so a ledger that has grown slowly has many small ones.
const smallPage = 8 << 10

var (
	errCutShort  = errors.New("the file ends within the page")
	errSenseless = errors.New("no page has such a header")
)

// readHeaders adds the pages that follow the last known one in the file, as far as their headers make sense. It does
// not read a segment for which one of the given tables exists.
func (g *log) readHeaders(tables map[uint64]*sealed) error {
	g.cutShort = false
	for headers := g.headers(); ; {
		if g.skipSegment(tables) {
			continue
		}
		page := g.len()
		length, hash, err := headers.read(position(g.start(page), page))
		switch {
		case err == errCutShort:
			g.cutShort = g.beyond() > 0
			return nil
		case err == errSenseless || disk.Unreadable(err):
			return nil
		case err != nil:
			return err
		}
		g.add(int(length), hash)
	}
}

// A headerReader reads one header after another.
type headerReader struct {
	log        *log
	size       int64 // of the file
	buf        []byte
	from, last int64 // the positions of buf, and of the header before
}

func (g *log) headers() *headerReader { return &headerReader{log: g, size: g.file.Size()} }

// read returns what the header says of the page whose rows begin at a position.
func (r *headerReader) read(rows int64) (length int64, hash record.Digest, _ error) {
	if rows > r.size {
		return 0, hash, errCutShort
	}
	header, err := r.header(rows - headerSize)
	if err != nil {
		return 0, hash, err
	}
	length = int64(binary.BigEndian.Uint32(header))
	switch {
	case length == 0 || length > MaxPage:
		return 0, hash, errSenseless
	case rows+length > r.size:
		return 0, hash, errCutShort
	}
	return length, record.Digest(header[4:]), nil
}

func (r *headerReader) header(at int64) ([]byte, error) {
	near := at-r.last <= smallPage
	if r.last = at; at+headerSize <= r.from+int64(len(r.buf)) {
		return r.buf[at-r.from:][:headerSize], nil
	}
	read := func(length int) error {
		r.from, r.buf = at, slices.Grow(r.buf[:0], length)[:length]
		return r.log.readAt(r.buf, at)
	}
	if near && read(int(min(r.size-at, 8*smallPage))) == nil {
		return r.buf[:headerSize], nil
	}
	err := read(headerSize) // A bad sector further on must not hide this header.
	return r.buf, err
}

// checkHeader notes page i as damaged if its header is. Only a log that has lost a table reads the headers of a sealed
// segment, so they could otherwise go bad unseen until they are needed.
func (g *log) checkHeader(i uint64) {
	offset, length, hash := g.entry(i)
	header := make([]byte, headerSize)
	err := g.readAt(header, position(offset, i)-headerSize)
	sound := binary.BigEndian.Uint32(header) == uint32(length) && record.Digest(header[4:]) == hash
	if errors.Is(err, ErrCorrupt) || err == nil && !sound {
		g.spoil(i)
	}
}
