//go:build !linux

package porter

import (
	"errors"
	"net"
	"os"
	"time"
)

// Supported reports whether an operator can have a porter on this system.
const Supported = false

func lowerProcess() {}

func socketPair(bool) (*net.UnixConn, *os.File, error) { return nil, nil, errors.ErrUnsupported }

// Peek waits for the first bytes on a socket, and returns them without taking them.
func Peek(net.Conn, time.Duration) ([]byte, error) { return nil, errors.ErrUnsupported }

func sendCall(*net.UnixConn, net.Conn) error { return errors.ErrUnsupported }

type callListener struct{ *net.UnixConn }

func (l callListener) Addr() net.Addr { return l.LocalAddr() }

func (l callListener) Accept() (net.Conn, error) { return nil, errors.ErrUnsupported }
