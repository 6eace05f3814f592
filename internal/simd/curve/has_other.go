//go:build !amd64 || purego

package curve

// Available reports whether the processor has the instructions. This build has no assembly, so SelfTest keeps callers from the rest.
var Available bool

func feMul(_, _, _ *fe)                          { panic(ErrUnavailable) }
func feAdd(_, _, _ *fe)                          { panic(ErrUnavailable) }
func feSub(_, _, _ *fe)                          { panic(ErrUnavailable) }
func feSquares(_, _ *[2]fe, _ int)               { panic(ErrUnavailable) }
func pointAdd(*point, *addend)                   { panic(ErrUnavailable) }
func pointDoubles(*point, int)                   { panic(ErrUnavailable) }
func pick(*addend, *[9]addend, *[10]uint8)       { panic(ErrUnavailable) }
func transposeRows(*addend, *[lanes]*[16]uint64) { panic(ErrUnavailable) }
func ladderStep(*ladder, uint8)                  { panic(ErrUnavailable) }
