package transport

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type linuxSocket struct{ raw syscall.RawConn }

func systemSocket(raw syscall.RawConn) socket { return linuxSocket{raw} }

// control runs a system call on the socket, and reports whether it succeeded.
func (s linuxSocket) control(call func(fd int) error) bool {
	var failure error
	err := s.raw.Control(func(fd uintptr) { failure = call(int(fd)) })
	return err == nil && failure == nil
}

func (s linuxSocket) window() (w window, ok bool) {
	ok = s.control(func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			packet := int(info.Snd_mss)
			w = window{int(info.Snd_cwnd) * packet, int(info.Unacked) * packet, int(info.Notsent_bytes), time.Duration(info.Min_rtt) * time.Microsecond}
		}
		return err
	})
	return w, ok
}

func chooseControl(name string) func(fd int) error {
	return func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) }
}

func (s linuxSocket) useBBR() bool { return s.control(chooseControl("bbr")) }

// restartBBR switches to Reno and back, because choosing the control that is already in use does nothing. Every Linux
// allows Reno.
func (s linuxSocket) restartBBR() {
	s.control(chooseControl("reno"))
	s.useBBR()
}

func (s linuxSocket) limitUnsent(bytes int) {
	s.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

func (s linuxSocket) giveUpAfter(d time.Duration) {
	s.control(func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
	})
}

// delayAcks has acknowledgements wait for the reply and travel with it. Linux would send one for each of a connection's
// first packets, and a client that makes one request has no other packets.
func (s linuxSocket) delayAcks() {
	s.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// Advice returns what in this system's settings would hold a server back in a rush. deploy/sysctl.conf mends all of it.
func Advice() []string {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	return advise(chooseControl("bbr")(fd) == nil, func(setting string) string {
		text, _ := os.ReadFile("/proc/sys/" + strings.ReplaceAll(setting, ".", "/"))
		return string(text)
	})
}

// floors are the least that the last number of each of these settings should be.
var floors = []struct {
	setting   string
	least     int
	otherwise string
}{
	{"net.ipv4.tcp_wmem", 16 << 20, "a far reader or a catch-up is sent its answers slowly"},
	{"net.ipv4.tcp_rmem", 16 << 20, "catching up from far peers is slow"},
	{"net.core.somaxconn", 4096, "some of a crowd that connects at once wait a second longer"},
}

func advise(hasBBR bool, read func(setting string) string) (advice []string) {
	if !hasBBR {
		advice = append(advice, "BBR is not allowed, so a few lost packets can delay writes by seconds in a rush: set net.ipv4.tcp_congestion_control to bbr")
	}
	for _, floor := range floors {
		numbers := strings.Fields(read(floor.setting))
		if len(numbers) == 0 {
			continue // A container may hide it.
		}
		if have, _ := strconv.Atoi(numbers[len(numbers)-1]); have < floor.least {
			advice = append(advice, fmt.Sprintf("%s allows only %d, so %s: raise it to %d", floor.setting, have, floor.otherwise, floor.least))
		}
	}
	return advice
}
