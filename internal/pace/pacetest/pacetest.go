// Package pacetest lets a test set the machine's clock, in effect.
package pacetest

import (
	"time"
	"unsafe"
)

// Stepped returns what time.Now would have in place of t, had the machine's clock been set by some seconds. No call of package time moves the
// wall clock's reading and leaves the monotonic one.
func Stepped(t time.Time, seconds int64) time.Time {
	stepped := t
	*(*int64)(unsafe.Pointer(&stepped)) += seconds << 30
	if stepped.Unix()-t.Unix() != seconds || stepped.Sub(t) != 0 {
		panic("package time has another layout")
	}
	return stepped
}
