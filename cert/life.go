package cert

// A Life is a stretch of one epoch during which a seat's operator remembers all that it has signed. Each rejoin begins
// the next life. The numbers of the seat's batches and reports have the life above their 36th bit, so a new life never
// reuses a number.
type Life uint32

// LastLife keeps those numbers below 2⁵². A seat that has reached it can rejoin only after a change of roster.
const LastLife Life = 1<<16 - 2

const lifeShift = 36

// LifeOf returns the life in the number of a batch or of a report.
func LifeOf(number uint64) Life { return Life(number >> lifeShift) }

// Start returns the lowest number of a life.
func (l Life) Start() uint64 { return uint64(l) << lifeShift }

// BeginsLife reports whether a number is the lowest of a life that a rejoin has begun.
func BeginsLife(number uint64) bool { return number != 0 && number == LifeOf(number).Start() }

// Life returns the life in which the header was signed.
func (h *Header) Life() Life { return LifeOf(h.Number) }
