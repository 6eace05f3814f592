package wide

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// NoNamespaces is in the error of a run that the system does not allow.
const NoNamespaces = "this system does not let the check have networks of its own"

// A network gives each host a namespace of its own. This process stands in the router's, and so do its clients.
type network struct {
	holders map[int]*child.Process // each keeps a host's namespace alive
	cuts    []string
}

func hostAddr(host int) string { return fmt.Sprintf("10.0.%d.2", host+1) }

func ip(prefix []string, script string) error {
	args := append(prefix, "ip", "-batch", "-")
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(script + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, out)
	}
	return nil
}

func newNetwork() (*network, error) {
	if links, err := net.Interfaces(); err != nil || slices.ContainsFunc(links, func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }) {
		return nil, fmt.Errorf("this is not a new network namespace (%v)", err)
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, fmt.Errorf("%s: %w", NoNamespaces, err)
	}
	// The hosts need veth, and the cuts need rules for ports. A kernel that lacks either is found out here.
	const rule = "ipproto tcp dport 1 blackhole"
	if err := ip(nil, "link add name trial type veth\nlink del trial\nrule add "+rule+"\nrule del "+rule); err != nil {
		return nil, fmt.Errorf("%s: %w", NoNamespaces, err)
	}
	return &network{holders: map[int]*child.Process{}}, ip(nil, "link set lo up\nroute add local 10.200.0.0/16 dev lo")
}

// enter returns the words that run a program on a host.
func (n *network) enter(host int) []string {
	return []string{"nsenter", "-t", fmt.Sprint(n.holders[host].Pid()), "-n"}
}

func (n *network) plugIn(host int) error {
	holder, err := child.Start(exec.Command("unshare", "-n", "sleep", "86400"), "")
	if err != nil {
		return err
	}
	n.holders[host] = holder
	for ours, _ := os.Readlink("/proc/self/ns/net"); ; time.Sleep(time.Millisecond) {
		if its, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", holder.Pid())); err != nil {
			return err
		} else if its != ours {
			break
		}
	}
	// The hardware addresses stay the same, so that a host that is plugged in again is reached at once.
	if err := ip(nil, fmt.Sprintf("link add name host%d type veth peer name eth0 address 02:00:00:00:00:%02x netns %d\naddr add 10.0.%d.1/24 dev host%[1]d\nlink set host%[1]d up",
		host, host+1, holder.Pid(), host+1)); err != nil {
		return err
	}
	return ip(n.enter(host), fmt.Sprintf("link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\nroute add default via 10.0.%d.1", hostAddr(host), host+1))
}

// unplug takes a host away as a power cut does: nobody is told that its connections have ended.
func (n *network) unplug(hosts ...int) error {
	var script []string
	for _, host := range hosts {
		script = append(script, fmt.Sprintf("link set host%d down", host))
	}
	return ip(nil, strings.Join(script, "\n"))
}

// replace gives a host that was unplugged a new kernel, which knows none of the old connections.
func (n *network) replace(host int) error {
	if err := ip(nil, fmt.Sprintf("link del host%d", host)); err != nil {
		return err
	}
	child.Kill(n.holders[host])
	return n.plugIn(host)
}

// cut drops the packets of the connections that some hosts make to the servers of others. Operators send on the connections that they make.
func (n *network) cut(from, to []int) error { return n.drop(from, to, "ipproto tcp dport 7000-7999") }

// sever drops every packet between some hosts and others, both ways, so that neither side hears of it when the other gives up.
func (n *network) sever(some, others []int) error {
	return errors.Join(n.drop(some, others, ""), n.drop(others, some, ""))
}

func (n *network) drop(from, to []int, which string) error {
	var script []string
	for _, a := range from {
		for _, b := range to {
			if a != b {
				rule := fmt.Sprintf("from %s to %s %s blackhole pref 100", hostAddr(a), hostAddr(b), which)
				if !slices.Contains(n.cuts, rule) {
					n.cuts, script = append(n.cuts, rule), append(script, "rule add "+rule)
				}
			}
		}
	}
	return ip(nil, strings.Join(script, "\n"))
}

func (n *network) heal() error {
	var script []string
	for _, rule := range n.cuts {
		script = append(script, "rule del "+rule)
	}
	n.cuts = nil
	return ip(nil, strings.Join(script, "\n"))
}

func (n *network) dismantle() {
	for _, holder := range n.holders {
		child.Kill(holder)
	}
}

type dialer = func(ctx context.Context, addr string) (net.Conn, error)

// dialAmong is dialFrom for a client that can reach only some servers.
func dialAmong(addrs []string, source int) dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if !slices.Contains(addrs, addr) {
			return nil, errors.New("that server is out of this client's reach")
		}
		return dialFrom(source)(ctx, addr)
	}
}

// dialFrom gives each client an address of its own, so that it meets the limits for one source.
func dialFrom(source int) dialer {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 200, byte(source/250), byte(1+source%250))}}
	return func(ctx context.Context, addr string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }
}
