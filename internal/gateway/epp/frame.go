package epp

import (
	"encoding/binary"
	"io"
)

const (
	// MaxFrame bounds a command, with its header. The largest that has any use, a check of maxChecked long host names, needs half of it.
	MaxFrame = 64 << 10
	// headerBytes is the size of the length that begins a frame, and counts itself (RFC 5734, section 4).
	headerBytes = 4
)

// ReadFrame returns the XML of the next frame. It refuses one of more than limit bytes as soon as it has the header.
func ReadFrame(r io.Reader, limit uint32) ([]byte, error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length < headerBytes || length > limit {
		return nil, refuse(failedAndClosing, "the frame says that it has %d bytes, and it must have %d to %d", length, headerBytes, limit)
	}
	text := make([]byte, length-headerBytes)
	_, err := io.ReadFull(r, text)
	return text, err
}

// WriteFrame sends some XML as a frame, in one write.
func WriteFrame(w io.Writer, text []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(headerBytes+len(text))), text...))
	return err
}
