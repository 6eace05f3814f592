package packets

import "encoding/binary"

// A frame is what the TUN device reads and writes: a virtio-net header, and an IP packet. The packet may stand for a run of
// full-sized TCP packets that share their headers, which is what makes forwarding cheap. The kernel still counts its windows
// in single packets, and each of them is lost by a chance of its own.
type frame []byte

const (
	ipAt        = 10 // the size of the virtio-net header
	minIPHeader = 20
	maxFrame    = ipAt + 1<<16
)

func (f frame) isIPv4() bool         { return len(f) >= ipAt+minIPHeader && f[ipAt]>>4 == 4 }
func (f frame) source() [4]byte      { return [4]byte(f[ipAt+12:]) }
func (f frame) destination() [4]byte { return [4]byte(f[ipAt+16:]) }

// segmentSize is the payload of each packet of a run, or 0 if the frame is a single packet.
func (f frame) segmentSize() int {
	if isRun := f[1] != 0; !isRun {
		return 0
	}
	return int(binary.NativeEndian.Uint16(f[4:]))
}

func (f frame) tcpAt() int     { return ipAt + int(f[ipAt]&15)*4 }
func (f frame) payloadAt() int { return f.tcpAt() + int(f[f.tcpAt()+12]>>4)*4 }

// onWire returns how many packets the frame stands for, and their size with all their headers.
func (f frame) onWire() (packets, bytes int) {
	size := f.segmentSize()
	if size == 0 {
		return 1, len(f) - ipAt
	}
	payload := len(f) - f.payloadAt()
	packets = (payload + size - 1) / size
	return packets, payload + packets*(f.payloadAt()-ipAt)
}

// slice returns a frame of the packets from first up to end, which it builds in scratch unless they are all of f. The TCP
// checksum stays unfilled, as the kernel left it.
func (f frame) slice(first, end int, scratch *frame) frame {
	const fin, push = 0x01, 0x08
	count, _ := f.onWire()
	if first == 0 && end == count {
		return f
	}
	size, payload := f.segmentSize(), f[f.payloadAt():]
	part := append((*scratch)[:0], f[:f.payloadAt()]...)
	part = append(part, payload[first*size:min(end*size, len(payload))]...)
	*scratch = part

	tcp := part[f.tcpAt():]
	binary.BigEndian.PutUint32(tcp[4:], binary.BigEndian.Uint32(tcp[4:])+uint32(first*size))
	if end < count {
		tcp[13] &^= fin | push // which belong to the last packet of the run
	}
	ip := part[ipAt:f.tcpAt()]
	binary.BigEndian.PutUint16(ip[2:], uint16(len(part)-ipAt))
	binary.BigEndian.PutUint16(ip[10:], 0)
	binary.BigEndian.PutUint16(ip[10:], checksum(ip))
	return part
}

// checksum is that of RFC 1071, for an even number of bytes.
func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
