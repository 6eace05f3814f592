package packets

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/wan"
)

const (
	tunPath = "/dev/net/tun"
	device  = "world"
)

// Isolate starts cmd in a new network namespace, or says what this machine lacks for a network of packets.
func Isolate(cmd *exec.Cmd) (*child.Process, error) {
	if _, err := exec.LookPath("ip"); err != nil {
		return nil, errors.New("it needs the ip command, from iproute2")
	}
	tun, err := os.OpenFile(tunPath, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("it needs root and a TUN device (%w)", err)
	}
	tun.Close()
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	p, err := child.Start(cmd, "")
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("it needs root, to make a network namespace (%w)", err)
	}
	return p, err
}

// routing is the input for "ip" that sends the namespace's traffic through the forwarder. It makes every address of the
// network local, and yet routes what this namespace's own sockets send to them ("iif lo") out of the TUN device. It
// does so by consulting table 1 before the table of local addresses. A socket that is bound to no address sends from
// the given one.
const routing = `link set lo up
link set %[1]s mtu 1500 txqueuelen 10000 up
route add local %[2]d.0.0.0/8 dev lo
address add %[3]v/32 dev lo
route add %[2]d.0.0.0/8 dev %[1]s src %[3]v table 1
rule add priority 1 iif lo lookup 1
rule add priority 2 lookup local
rule delete priority 0
`

// createDevice makes the TUN device and routes the network through it. It refuses a namespace that is in use.
func createDevice(count int) (queues []queue, err error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		return nil, errors.New("this is not a new network namespace, so its routes must not be changed")
	}
	for range count {
		q, err := openQueue()
		if err != nil {
			return nil, fmt.Errorf("making a TUN device: %w", err)
		}
		queues = append(queues, q)
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(routing, device, wan.PacketNetwork, wan.Host{Kind: wan.Client}.Addr(wan.PacketNetwork)))
	said, err := ip.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("setting the routes: %w: %s", err, said)
	}
	return queues, nil
}

// A queue is a file descriptor of the device.
type queue int

func openQueue() (queue, error) {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	fd, err := unix.Open(tunPath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	return queue(fd), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

// The next three calls bypass Go's scheduler, for each worker has a processor of its own. The scheduler would otherwise hand
// that processor to another thread at every sleep, which costs more than forwarding does.

// read returns 0 if the queue is empty.
func (q queue) read(buffer []byte) (int, error) {
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(q), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	switch errno {
	case 0:
		return int(size), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	}
	return 0, errno
}

// write leaves it to the device to count a frame that it refuses.
func (q queue) write(f frame) {
	unix.RawSyscall(unix.SYS_WRITE, uintptr(q), uintptr(unsafe.Pointer(&f[0])), uintptr(len(f)))
}

// sleep is finer than time.Sleep, which rounds up to a millisecond.
func sleep(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}

// hurry asks that this process's threads, and those that they start, run ahead of the servers on a busy machine: with a large
// share, in short slices. If that is refused, the lateness shows it.
func hurry() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: -20, Runtime: uint64(tick)}, 0)
	}
}

func congestionControl() string {
	name, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if err != nil {
		return "unknown"
	}
	return strings.TrimSpace(string(name))
}

// droppedByDevice counts the frames that the device could not queue or would not take.
func droppedByDevice() (total uint64) {
	const receiveErrors, receiveDrops, sendDrops = 3, 4, 12
	table, _ := os.ReadFile("/proc/self/net/dev")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > sendDrops && fields[0] == device+":" {
			for _, column := range []int{receiveErrors, receiveDrops, sendDrops} {
				count, _ := strconv.ParseUint(fields[column], 10, 64)
				total += count
			}
		}
	}
	return total
}
