package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
)

// A frame fills whole sectors, and each sector begins with a stamp: firstStamp in the first, and laterStamp in the others.
// Between the stamps come a header, the payload, and zeros to the end of the last sector. The header is
//
//	length (4) | mark (8) | CRC of the payload (4) | CRC of all that, seeded with the frame's offset (4)
//
// It has a CRC of its own, so that a damaged length is not mistaken for a frame cut short.
//
// Owners choose much of a payload. The stamps keep them from making a sector look blank, as if a crash had come before it was
// written, or look like the start of a frame. See journal/formats.md.
const (
	sector     = 512
	firstStamp = "HEAD"
	laterStamp = "more"
	stampSize  = len(firstStamp)
	sectorRoom = sector - stampSize
	headerSize = 20
	maxPayload = 1 << 30
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
)

type header struct {
	length int
	mark   uint64
	crc    uint32
}

// frameSize returns the bytes that a frame takes in a segment.
func (h header) frameSize() int {
	return (headerSize + h.length + sectorRoom - 1) / sectorRoom * sector
}

// appendFrame appends a frame that is to be written at an offset of a segment.
func appendFrame(buf []byte, at int, payload []byte, mark uint64) []byte {
	end := len(buf) + header{length: len(payload)}.frameSize()
	buf = append(buf, firstStamp...)
	start := len(buf)
	buf = order.AppendUint32(buf, uint32(len(payload)))
	buf = order.AppendUint64(buf, mark)
	buf = order.AppendUint32(buf, crc32.Checksum(payload, castagnoli))
	buf = order.AppendUint32(buf, crc32.Update(uint32(at), castagnoli, buf[start:]))

	first := min(len(payload), sectorRoom-headerSize)
	buf = append(buf, payload[:first]...)
	for part := range slices.Chunk(payload[first:], sectorRoom) {
		buf = append(append(buf, laterStamp...), part...)
	}
	return append(buf, make([]byte, end-len(buf))...)
}

// parseHeader reads the header of the frame at an offset of a segment, and reports whether it is sound.
func parseHeader(segment []byte, at int) (header, bool) {
	h, stamped := bytes.CutPrefix(segment[at:], []byte(firstStamp))
	if !stamped || len(h) < headerSize || order.Uint32(h[16:]) != crc32.Update(uint32(at), castagnoli, h[:16]) {
		return header{}, false
	}
	return header{length: int(order.Uint32(h)), mark: order.Uint64(h[4:]), crc: order.Uint32(h[12:])}, true
}

// parseFrame reads the frame at an offset of a segment, and reports whether it is whole and sound.
func parseFrame(segment []byte, at int) (h header, payload []byte, ok bool) {
	h, ok = parseHeader(segment, at)
	if !ok || at+h.frameSize() > len(segment) {
		return h, nil, false
	}
	content := make([]byte, 0, h.frameSize())
	stamp := firstStamp
	for s := range slices.Chunk(segment[at:at+h.frameSize()], sector) {
		if string(s[:stampSize]) != stamp {
			return h, nil, false
		}
		content = append(content, s[stampSize:]...)
		stamp = laterStamp
	}
	payload, padding := content[headerSize:][:h.length:h.length], content[headerSize+h.length:]
	return h, payload, crc32.Checksum(payload, castagnoli) == h.crc && disk.Blank(padding)
}

// torn reports whether a crash explains the unsound frame at an offset. A crash spoils only the last frame, and does so
// by leaving it short or by leaving sectors blank.
func torn(segment []byte, at int) bool {
	sectors := slices.Collect(slices.Chunk(segment[at:], sector))
	if slices.ContainsFunc(sectors[1:], startsFrame) {
		return false
	}
	h, sound := parseHeader(segment, at)
	switch written := len(segment) - at; {
	case !sound:
		return written < sector || disk.Blank(sectors[0])
	case written == h.frameSize():
		return slices.ContainsFunc(sectors, disk.Blank)
	default:
		return written < h.frameSize() // A frame is synced before anything is written after it.
	}
}

func startsFrame(sector []byte) bool { return bytes.HasPrefix(sector, []byte(firstStamp)) }
