package client

// HoldHistoryBudget takes all that walks through histories may hold, as other walks could, until release is called.
func (c *Client) HoldHistoryBudget() (release func()) {
	c.historyBytes.Add(maxHistoryBytes)
	return func() { c.historyBytes.Add(-maxHistoryBytes) }
}

// HistoryBytes returns what walks through histories hold.
func (c *Client) HistoryBytes() int64 { return c.historyBytes.Load() }
