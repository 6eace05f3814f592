//go:build !linux

package packets

import (
	"errors"
	"os/exec"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

var errNotLinux = errors.New("it needs Linux")

// Isolate fails, because only Linux has network namespaces.
func Isolate(*exec.Cmd) (*child.Process, error) { return nil, errNotLinux }

type queue struct{}

func createDevice(int) ([]queue, error) { return nil, errNotLinux }
func (queue) read([]byte) (int, error)  { return 0, errNotLinux }
func (queue) write(frame)               {}
func hurry()                            {}
func sleep(time.Duration)               {}
func congestionControl() string         { return "" }
func droppedByDevice() uint64           { return 0 }
