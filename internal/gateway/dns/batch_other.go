//go:build !linux

package dns

// Only Linux has calls for batches.
type headers struct{}

// read waits for a datagram.
func (s *socket) read(b *batch) []datagram {
	d := &b.datagrams[0]
	n, controlled, _, peer, err := s.conn.ReadMsgUDPAddrPort(d.packet[:cap(d.packet)], d.control[:cap(d.control)])
	if err != nil {
		return nil
	}
	d.packet, d.control, d.peer = d.packet[:n], d.control[:controlled], peer
	return b.datagrams[:1]
}

// write passes over any datagram that the system refuses.
func (s *socket) write(b *batch) {
	for _, d := range b.datagrams[:b.n] {
		s.conn.WriteMsgUDPAddrPort(d.packet, d.control, d.peer)
	}
}
