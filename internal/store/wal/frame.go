package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A frame is a header and then its payload:
//
//	magic (1) | length (4) | mark (8) | CRC of the payload (4) | CRC of all that, seeded with the frame's offset (4)
//
// The header has a CRC of its own, so that a damaged length is not mistaken for a frame cut short.
const (
	magic      = 0xa7
	headerSize = 21
	maxPayload = 1 << 30
	sector     = 512
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
)

type frame struct {
	payload []byte
	mark    uint64
	end     int // where the header says that it ends; 0 if there is no sound header
}

func appendFrame(buf []byte, at int, payload []byte, mark uint64) []byte {
	start := len(buf)
	buf = order.AppendUint64(order.AppendUint32(append(buf, magic), uint32(len(payload))), mark)
	buf = order.AppendUint32(buf, crc32.Checksum(payload, castagnoli))
	buf = order.AppendUint32(buf, crc32.Update(uint32(at), castagnoli, buf[start:]))
	return append(buf, payload...)
}

// parse reads the frame at an offset of a segment, and reports whether it is whole and sound.
func parse(data []byte, at int) (f frame, ok bool) {
	h := data[at:]
	if len(h) < headerSize || h[0] != magic || order.Uint32(h[17:]) != crc32.Update(uint32(at), castagnoli, h[:17]) {
		return f, false
	}
	f.mark, f.end = order.Uint64(h[5:]), at+headerSize+int(order.Uint32(h[1:]))
	if f.end > len(data) {
		return f, false
	}
	f.payload = data[at+headerSize : f.end : f.end]
	return f, order.Uint32(h[13:]) == crc32.Checksum(f.payload, castagnoli)
}

// torn reports whether a crash explains the unsound frame at an offset. A crash spoils only the last frame, and does so
// by leaving it short or by leaving sectors unwritten.
func torn(data []byte, at int) bool {
	f, _ := parse(data, at)
	if len(data)-at < headerSize || f.end > len(data) {
		return true
	}
	for later := at + 1; later < len(data); later++ {
		if f, _ := parse(data, later); f.end > 0 {
			return false
		}
	}
	for at < len(data) {
		end := min(at-at%sector+sector, len(data))
		if !slices.ContainsFunc(data[at:end], func(b byte) bool { return b != 0 }) {
			return true
		}
		at = end
	}
	return false
}
