package report

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
)

// A Reading is what one machine has spent since it booted. All but Own are 0 where there is no /proc.
type Reading struct {
	// These are seconds of one core. Busy includes Own, which is the time of the lab's own processes.
	Own, Busy, Disk, Withheld, Idle float64
	// These are of the link that leads to the registry.
	BytesOut, BytesIn, Dropped float64
}

// A Meter reads this machine's counters.
type Meter struct{ link string }

// NewMeter returns a Meter for the link by which this machine reaches an address. It sends nothing there.
func NewMeter(addr string) Meter {
	conn, err := net.Dial("udp", addr)
	if err != nil {
		return Meter{}
	}
	defer conn.Close()
	own := conn.LocalAddr().(*net.UDPAddr).IP
	isOwn := func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(own)
	}
	links, _ := net.Interfaces()
	for _, link := range links {
		if addrs, _ := link.Addrs(); slices.ContainsFunc(addrs, isOwn) {
			return Meter{link.Name}
		}
	}
	return Meter{}
}

// Read takes the processor time of the lab's own processes on this machine.
func (m Meter) Read(own float64) Reading {
	stat, _ := os.ReadFile("/proc/stat")
	return parseReading(own, string(stat), procField("/proc/net/dev", ` *`+m.link))
}

// parseReading takes the text of /proc/stat, and the link's row of /proc/net/dev.
func parseReading(own float64, stat, link string) Reading {
	const ticks = 100 // in a second
	var user, nice, system, idle, disk, hardware, software, withheld float64
	fmt.Sscan(strings.TrimPrefix(stat, "cpu"), &user, &nice, &system, &idle, &disk, &hardware, &software, &withheld)
	r := Reading{Own: own, Busy: (user + nice + system + hardware + software) / ticks, Disk: disk / ticks, Withheld: withheld / ticks, Idle: idle / ticks}
	var other float64
	fmt.Sscan(link, &r.BytesIn, &other, &other, &other, &other, &other, &other, &other, &r.BytesOut, &other, &other, &r.Dropped)
	return r
}

// The roles of a Machine.
const (
	HonestOperator = "operator"
	Mirror         = "mirror"
	LoadPart       = "load"
)

// A Machine is how one machine spent one phase.
type Machine struct {
	Phase  int    `json:"phase"` // from 0
	Role   string `json:"role"`
	Number int    `json:"number"`         // the seat, the mirror or the part
	Shard  int    `json:"shard,omitzero"` // an operator's

	// These are in cores. Other is the kernel's work for the network, and other programs. Withheld is what the host of a virtual machine kept back.
	Own      float64 `json:"own_cores"`
	Other    float64 `json:"other_cores"`
	Disk     float64 `json:"disk_wait_cores"`
	Withheld float64 `json:"withheld_cores"`
	Idle     float64 `json:"idle_cores"`

	Out     float64 `json:"out_mb_per_s"`
	In      float64 `json:"in_mb_per_s"`
	Dropped float64 `json:"dropped_per_s"` // packets that found the link's queue full
}

// Since returns how the machine has spent the seconds since an earlier reading.
func (r Reading) Since(earlier Reading, seconds float64) Machine {
	rate := func(now, then float64) float64 { return max(now-then, 0) / seconds }
	own := rate(r.Own, earlier.Own)
	return Machine{
		Own: own, Other: max(rate(r.Busy, earlier.Busy)-own, 0),
		Disk: rate(r.Disk, earlier.Disk), Withheld: rate(r.Withheld, earlier.Withheld), Idle: rate(r.Idle, earlier.Idle),
		Out: rate(r.BytesOut, earlier.BytesOut) / 1e6, In: rate(r.BytesIn, earlier.BytesIn) / 1e6, Dropped: rate(r.Dropped, earlier.Dropped),
	}
}
