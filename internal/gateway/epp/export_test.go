package epp

// SetRoom lowers the number of writes of one class that may wait, so that a test need not make ten thousand.
func (s *Server) SetRoom(room int) {
	s.backlog.mu.Lock()
	defer s.backlog.mu.Unlock()
	s.backlog.room = room
}
