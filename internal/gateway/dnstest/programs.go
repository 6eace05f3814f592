package dnstest

import (
	"os"
	"strings"
	"testing"
)

// A Program starts a server on port 53 of host, until the test ends. It adds to recipe only what a test needs: the address,
// a directory, no change of user, and leave to transfer zones. All else stays at the program's defaults.
type Program func(t *testing.T, host, recipe string)

// configure writes a configuration file, with $HOST and $DIR filled in.
func configure(t *testing.T, name, host, text string) string {
	dir, err := os.MkdirTemp("", "dns") // t.TempDir can be too long for the path of a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return File(t, name, strings.NewReplacer("$HOST", host, "$DIR", dir).Replace(text))
}

// BIND is a Program. The lines of the recipe's options block, if it has one, join those that the test needs.
func BIND(t *testing.T, host, recipe string) { PrepareBIND(t, host, recipe)() }

// PrepareBIND returns a function that starts a BIND, each time with the files that the last one has left.
func PrepareBIND(t *testing.T, host, recipe string) (start func() (stop func())) {
	if !strings.Contains(recipe, "options {") {
		recipe += "options { recursion no; dnssec-validation no; };"
	}
	recipe = strings.Replace(recipe, "options {", `controls { };
options {
	listen-on { $HOST; }; listen-on-v6 { none; };
	directory "$DIR"; pid-file none; session-keyfile none;
	allow-transfer { any; }; notify no;`, 1)
	path := configure(t, "named.conf", host, recipe)
	return func() func() { return Daemon(t, host+":53", "named", "-g", "-n", "1", "-c", path) }
}

// NSD is a Program. The recipe must end with its zone.
func NSD(t *testing.T, host, recipe string) {
	Daemon(t, host+":53", "nsd", "-d", "-c", configure(t, "nsd.conf", host, `
server:
    ip-address: $HOST
    username: ""
    database: ""
    pidfile: ""
    zonesdir: "$DIR"
    xfrd-reload-timeout: 0
    xfrdir: "$DIR"
    xfrdfile: "$DIR/xfrd"
    zonelistfile: "$DIR/zones"
remote-control:
    control-enable: no
`+recipe+"    provide-xfr: 127.0.0.0/8 NOKEY\n"))
}

// Knot is a Program. The recipe must end with its zone.
func Knot(t *testing.T, host, recipe string) {
	recipe = "acl:\n  - id: test\n    address: 127.0.0.0/8\n    action: transfer\n" + recipe + "    acl: test\n"
	Daemon(t, host+":53", "knotd", "-c", configure(t, "knot.conf", host, `
server:
    listen: $HOST@53
    rundir: $DIR
    udp-workers: 1
    tcp-workers: 1
    background-workers: 1
database:
    storage: $DIR
template:
  - id: default
    storage: $DIR
`+recipe))
}

// Unbound is a Program.
func Unbound(t *testing.T, host, recipe string) {
	Daemon(t, host+":53", "unbound", "-d", "-p", "-c", configure(t, "unbound.conf", host, `
server:
    interface: $HOST
    username: ""
    chroot: ""
    directory: "$DIR"
    use-syslog: no
    val-log-level: 2
`+recipe))
}

// PowerDNS is a Program: the Recursor.
func PowerDNS(t *testing.T, host, recipe string) {
	path := configure(t, "recursor.conf", host, `
local-address=$HOST
socket-dir=$DIR
threads=1
disable-syslog=yes
security-poll-suffix=
dnssec-log-bogus=yes
`+recipe)
	Daemon(t, host+":53", "pdns_recursor", "--config-dir="+strings.TrimSuffix(path, "recursor.conf"))
}

// Dnsmasq is a Program.
func Dnsmasq(t *testing.T, host, recipe string) {
	Daemon(t, host+":53", "dnsmasq", "--no-daemon", "--conf-file="+configure(t, "dnsmasq.conf", host, `
listen-address=$HOST
bind-interfaces
no-resolv
`+recipe))
}
