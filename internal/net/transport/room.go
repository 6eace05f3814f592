package transport

// A sender that can put its messages off should do so long before a Queue or a Pool overflows, since that ends
// connections. It asks IsBackedUp before each.

const (
	// roomShares is into how many parts the free room is divided, of which one connection may fill one.
	roomShares = 32
	// leastRoom is what may wait on a connection however full its Pool is, so that those who do not read stop nobody else.
	leastRoom = 4 << 10
)

// IsBackedUp reports whether a recipient should be sent nothing that can wait. That is never so of one that cannot
// tell, such as a connection that this package did not make. It does not block.
func IsBackedUp(recipient any) bool {
	r, canTell := recipient.(interface{ IsBackedUp() bool })
	return canTell && r.IsBackedUp()
}

// IsBackedUp reports whether more waits to be sent than the connection's share of the room. The room is half of its
// Pool, less what all its connections hold, or else half of its Queue. So the shares shrink as more connections take them.
func (c *conn) IsBackedUp() bool {
	room := int64(c.limits.Queue / 2)
	if p := c.limits.Pool; p != nil {
		room = min(room, p.limit/2-p.held.Load())
	}
	return c.queued.Load() > max(room/roomShares, leastRoom)
}
