package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
)

var (
	despite = flag.Bool("despite", false, "liars withhold their ledgers from a rescue, which is planned with --despite-newer-checkpoint")
	rescues atomic.Int32

	certificatesMu sync.Mutex
	certificates   []*cert.Certified // the latest that owners have got
	handedIn       int
)

func keepCertificate(c *cert.Certified) {
	const most = 40000
	certificatesMu.Lock()
	defer certificatesMu.Unlock()
	if certificates = append(certificates, c); len(certificates) > 2*most {
		certificates = slices.Clone(certificates[most:])
	}
}

// quorumOf returns nil for a record under the checkpoint at which a rescue has restarted the shard.
func quorumOf(c *cert.Certified) *cert.Quorum {
	if c.Certificate != nil {
		return c.Certificate
	}
	return c.Checkpoint.Certificate
}

// handIn brings only the certificates of which every signer lies or has lost its disk. The surveys owe all the others.
func handIn(file string) (flags []string) {
	isReliable := func(m cert.Member) bool { n := ops[m.Header.Seat][0]; return !n.liar && !n.doubtful }
	var owed cert.File
	certificatesMu.Lock()
	for _, c := range certificates {
		if q := quorumOf(c); q != nil && !slices.ContainsFunc(q.Members, isReliable) {
			owed.Certificates = append(owed.Certificates, c)
		}
	}
	certificates = nil
	certificatesMu.Unlock()
	if handedIn += len(owed.Certificates); len(owed.Certificates) == 0 {
		return nil
	}
	say("owners hand in %d certificates", len(owed.Certificates))
	must(os.WriteFile(path("%s", file), get(owed.MarshalText()), 0o644))
	return []string{"--certificate", file}
}

// runbook runs one command of the manual, which must succeed.
func runbook(h int, args ...string) []byte {
	cmd := command(h, append([]string{*bin + "/ark"}, args...)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		violation("P54 runbook", "ark %.200v: %v: %.2000s %.2000s", args, err, out, &stderr)
		summary()
		quit(1)
	}
	return out
}

// rescue follows docs/recovery.md, while the load goes on and the liars falsify their surveys. It excuses no loss: the last check
// demands every record that anybody was shown.
func rescue() {
	began, parties := time.Now(), slices.Concat(ops[:]...)
	end(syscall.SIGTERM, parties...)
	prefix := fmt.Sprint("rescue-", rescues.Add(1))
	mu.Lock()
	coveted := slices.Concat([]string{"invented.ark"}, hot, order[max(0, len(order)-200):])
	mu.Unlock()
	planning := []string{"rescue", "plan"}
	codes := map[int][]string{}
	for _, n := range parties {
		survey := fmt.Sprintf("%s-%s.survey", prefix, n.name)
		var said struct {
			Code string `json:"halt_code"`
		}
		must(json.Unmarshal(runbook(n.host, "rescue", "halt", "--collect=0", "--config", n.config(), "--out", survey, "--json"), &said))
		codes[n.seat] = append(codes[n.seat], "--halt-code", said.Code)
		if n.liar {
			must(liar.SurveyFile(path("%s", survey), path("%s", n.key), genesis.ID(), coveted...))
		}
		if planning = append(planning, survey); !n.liar || !*despite {
			planning = append(planning, "--ledger", n.data())
		}
	}
	if *despite {
		planning = append(planning, "--despite-newer-checkpoint")
	}
	halted := time.Since(began)
	planning = append(planning, handIn(prefix+".cert")...)
	for line := range strings.Lines(string(runbook(adminHost, append(planning, "--out", prefix+".plan")...))) {
		if strings.Contains(line, "keeps all") || strings.Contains(line, "carries over") || strings.Contains(line, "gives up") {
			say("the plan: %s", strings.TrimSpace(line))
		}
	}
	plan := get(os.ReadFile(path("%s.plan", prefix)))
	var signed []string
	for seat := range 13 {
		if file := fmt.Sprintf("%s-%d.plan", prefix, seat); !ops[seat][0].liar && len(signed) < 9 {
			must(os.WriteFile(path("%s", file), plan, 0o644))
			runbook(adminHost, append([]string{"rescue", "sign", file, "--key", offline[seat], "--home", path("offline-%d", seat)}, codes[seat]...)...)
			signed = append(signed, file)
		}
	}
	planned := time.Since(began)
	for _, n := range parties {
		runbook(n.host, slices.Concat([]string{"rescue", "apply", "--config", n.config(), fmt.Sprint("--despite-unsurveyed=", n.liar)}, signed)...)
		if n.liar {
			must(os.WriteFile(n.data()+".intact", nil, 0o644))
		}
		n.doubtful = false
	}
	count("P54 rescues")
	say("rescued: halted after %.1f s, signed after %.1f s, applied after %.1f s", halted.Seconds(), planned.Seconds(), time.Since(began).Seconds())
}
