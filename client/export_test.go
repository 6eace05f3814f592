package client

// HoldHistoryBudget takes all that walks through histories may hold, as other walks could, until release is called.
func (c *Client) HoldHistoryBudget() (release func()) {
	c.historyBytes.Add(maxHistoryBytes)
	return func() { c.historyBytes.Add(-maxHistoryBytes) }
}

// HistoryBytes returns what walks through histories hold.
func (c *Client) HistoryBytes() int64 { return c.historyBytes.Load() }

// LetTimePass does for each connection what ten seconds would, and returns how many there are.
func (c *Client) LetTimePass() (connections int) {
	for _, s := range c.allOperators() {
		if conn, _ := s.state(); conn != nil {
			s.tick(conn)
			connections++
		}
	}
	return connections
}
