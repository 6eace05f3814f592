package dnsbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	gateway "github.com/ark-registry/ark/internal/gateway/dns"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/workload"
)

// startLimit is how long a server may take to fetch the ledger, or to sign the zone.
const startLimit = 20 * time.Minute

// knotConfig has Knot sign the whole zone as it starts, with the gateway's algorithm and kind of denial.
const knotConfig = `server:
    listen: %[1]s
    rundir: %[2]q
    udp-workers: %[3]d
    tcp-workers: %[3]d
database:
    storage: %[2]q
policy:
  - id: like-ark
    algorithm: ecdsap256sha256
    single-type-signing: on
    nsec3: on
    nsec3-iterations: 0
    nsec3-salt-length: 0
    signing-threads: 8
zone:
  - domain: ark
    storage: %[2]q
    dnssec-signing: on
    dnssec-policy: like-ark
    zonefile-sync: -1
    journal-content: none
`

// A server is one of those that are measured.
type server struct {
	command, dir string
	addr, admin  string
	process      *child.Process
}

// pinned returns a command that runs only on some cores, unless that list is empty.
func pinned(ctx context.Context, cores, program string, args ...string) *exec.Cmd {
	if cores == "" {
		return exec.CommandContext(ctx, program, args...)
	}
	return exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, program}, args...)...)
}

func countCores(cores string) int {
	text, _ := pinned(context.Background(), cores, "nproc").Output()
	count, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(1, count)
}

func freeAddr() (string, error) {
	udp, tcp, err := gateway.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return tcp.Addr().String(), errors.Join(udp.Close(), tcp.Close())
}

// start returns when the server answers.
func (b *bench) start(ctx context.Context, s *server) (err error) {
	if s.dir, err = filepath.Abs(s.dir); err != nil {
		return err
	}
	if err := os.Mkdir(s.dir, 0o700); err != nil {
		return err
	}
	if s.addr, err = freeAddr(); err != nil {
		return err
	}
	prepare := b.gatewayCommand
	if s.command == Knot {
		prepare = b.knotCommand
	}
	cmd, err := prepare(ctx, s)
	if err != nil {
		return err
	}
	cmd.Dir = s.dir
	if s.process, err = child.Start(cmd, filepath.Join(b.registry.Dir, "logs", filepath.Base(s.dir)+".log")); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	ctx, ended := context.WithCancelCause(ctx)
	go func() { ended(s.process.Crash()) }()
	for !s.ready(ctx) {
		if !cluster.Sleep(ctx, time.Now().Add(200*time.Millisecond)) {
			return context.Cause(ctx)
		}
	}
	if s.command == Knot && b.ServerCores != "" { // It has signed on more cores, and has pinned its workers itself.
		return exec.Command("taskset", "-apc", b.ServerCores, strconv.Itoa(s.process.Pid())).Run()
	}
	return nil
}

// ready reports whether the server answers, and does so from its own ledger if it has one.
func (s *server) ready(ctx context.Context) bool {
	reply, err := s.ask(ctx, workload.PreloadName(updatedNames), dns.TypeA, false)
	fromLedger, hasLedger := s.metric(`ark_mirror_lookups_answered_total\S*`)
	return err == nil && len(reply.Answer) > 0 && (!hasLedger || fromLedger > 0)
}

func (b *bench) gatewayCommand(ctx context.Context, s *server) (_ *exec.Cmd, err error) {
	program, flags, _ := strings.Cut(s.command, " ")
	if program, err = exec.LookPath(program); err != nil {
		return nil, err
	}
	if program, err = filepath.Abs(program); err != nil {
		return nil, err
	}
	genesis, err := filepath.Abs(b.registry.GenesisPath())
	if err != nil {
		return nil, err
	}
	s.admin, err = freeAddr()
	args := []string{"dns", "--home", s.dir, "--genesis", genesis, "--listen", s.addr, "--admin", s.admin}
	return pinned(ctx, b.ServerCores, program, slices.Concat(args, strings.Fields(flags))...), err
}

func (b *bench) knotCommand(ctx context.Context, s *server) (*exec.Cmd, error) {
	text := []byte("$TTL 60\nark. SOA localhost. nobody.invalid. 1 600 300 604800 60\nark. NS localhost.\n")
	for rank := range b.Cluster.Workload.PreloadNames {
		name := workload.PreloadName(rank)
		text = fmt.Appendf(text, "%s. A %s\n", name, b.firstAddress(name))
	}
	host, port, _ := net.SplitHostPort(s.addr)
	config := fmt.Appendf(nil, knotConfig, host+"@"+port, s.dir, countCores(b.ServerCores))
	err := errors.Join(os.WriteFile(filepath.Join(s.dir, "ark.zone"), text, 0o600), os.WriteFile(filepath.Join(s.dir, "knot.conf"), config, 0o600))
	cores := ""
	if b.ServerCores != "" && b.LoadCores != "" {
		cores = b.ServerCores + "," + b.LoadCores
	}
	return pinned(ctx, cores, "knotd", "-c", "knot.conf"), err
}

func (s *server) stop() {
	if s.process != nil {
		child.Kill(s.process)
	}
}

// metric returns a gateway's first series that matches a pattern.
func (s *server) metric(pattern string) (value float64, found bool) {
	if s.admin == "" {
		return 0, false
	}
	response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + s.admin + "/metrics")
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^` + pattern + ` (\S+)$`).FindSubmatch(text)
	if match == nil {
		return 0, false
	}
	value, err = strconv.ParseFloat(string(match[1]), 64)
	return value, err == nil
}

// A usage is what a server, and the average operator, have spent so far.
type usage struct{ seconds, operatorSeconds, signatures, residentBytes float64 }

func (b *bench) usage(s *server) (u usage, _ error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.process.Pid()))
	if err != nil {
		return u, fmt.Errorf("the server may have stopped: %w", err)
	}
	// The fields are numbered as in proc(5). The second is the program's name, which may have spaces.
	const userTicks, systemTicks, residentPages, ticksPerSecond = 14, 15, 24, 100
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')'):]))
	field := func(number int) float64 {
		value, _ := strconv.ParseFloat(fields[number-2], 64)
		return value
	}
	cpu, _ := b.registry.Accounts().Usage()
	u.seconds, u.operatorSeconds = (field(userTicks)+field(systemTicks))/ticksPerSecond, cpu.Operators/float64(workload.Operators)
	u.residentBytes = field(residentPages) * float64(os.Getpagesize())
	u.signatures, _ = s.metric("ark_dns_signatures_total")
	return u, nil
}
