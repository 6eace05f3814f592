package wide

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/record"
	"github.com/miekg/dns"
)

// harass has some workers repeat a task while the operators go through one fault after another. It returns when their last tasks have ended.
func (s *script) harass(what string, workers int, task func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	s.note("%s", what)
	for range workers {
		working.Go(func() {
			for ctx.Err() == nil {
				task()
			}
		})
	}
	for _, h := range []harm{
		{"kill the leaders", func() { s.kill(s.ofSeats(s.leaders(s.spare())...)...) }},
		{"pause five", func() { s.pause(s.ofSeats(s.honestSeats(tolerated + 1)...)...) }},
		{"kill all operators, and roll the mirrors back", func() { s.kill(s.allOperators()...); s.rollBack(s.mirrors...) }},
	} {
		s.wait(5 * time.Second)
		h.do()
		s.note("  %s, while %s", h.what, what)
		s.sleep(4 * time.Second)
		s.start(s.all()...)
	}
	s.sleep(4 * time.Second)
}

func (l *load) nameApart() string {
	name := l.nameIn(intN(l.shards))
	l.names.KeepApart(name)
	return name
}

// bulkJobs claims files of names, of which rivals have a few, and then changes the names that were won.
func (s *script) bulkJobs() {
	const taken = 2
	s.harass("bulk jobs are killed and resumed", 1, func() {
		names := make([]string, 200)
		for i := range names {
			if names[i] = s.nameApart(); i < taken {
				s.claimApart(names[i], record.Sole(s.owners.Keys[0].Public()))
			}
		}
		won := s.finishJob("claim", names, nil)
		var newest []*record.Record
		s.until(stall, func() bool {
			newest, _ = pick(s.clients).LookupAll(s.ctx, won, 0)
			return !slices.Contains(newest, nil)
		})
		changed := s.finishJob("set", won, newest)
		s.rec.check(bulkJobsResume, len(changed) == len(names)-taken, 0, "of %d free names, %d were claimed and %d changed", len(names)-taken, len(won), len(changed))
	})
}

var outcomeOfRow = map[string]outcome{"saved": saved, "lost": lost}

// finishJob runs one bulk command until it has a result for each name. It records the results, and returns the names
// that were saved. The first runs are killed. After each, the owner changes some of the names that are done, so that it
// shows if a row is applied again.
func (l *load) finishJob(verb string, names []string, from []*record.Record) (done []string) {
	home := l.newHome()
	defer os.RemoveAll(home)
	rows, tokens, began := [][]string{{"name", "data", "from"}}, map[string]string{}, l.rec.Now()
	for i, name := range names {
		version := ""
		if from != nil && from[i] != nil {
			version = fmt.Sprint(from[i].Version)
		}
		tokens[name] = l.token()
		rows = append(rows, []string{name, lineOf(tokens[name]), version})
	}
	var file, stdout, stderr bytes.Buffer
	must(csv.NewWriter(&file).WriteAll(rows))
	lives, code := []time.Duration{100, 200, 300, 500, 800}, killed
	took, ended := l.until(stall, func() bool {
		stdout.Reset()
		stderr.Reset()
		cmd := l.ark("bulk", verb, "-", "--job", verb, "--key", "owner-2.key", "--timeout", "2s", "--json", "--home", home)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(file.Bytes()), &stdout, &stderr
		p := get(child.Start(cmd, ""))
		if len(lives) > 0 {
			defer time.AfterFunc(time.Duration(intN(int(lives[0]*time.Millisecond))), func() { child.Kill(p) }).Stop()
			lives = lives[1:]
		}
		code = exitCode(p.Wait())
		l.overtake(names, tokens)
		return len(lives) == 0 && code != killed && code != exitUnavailable && code != exitUnknown
	})
	var report struct {
		Rows []struct {
			Name, Result, Message string
			Version               int
		}
	}
	whole := json.NewDecoder(&stdout).Decode(&report) == nil && len(report.Rows) == len(names)
	l.rec.check(bulkJobsResume, ended && whole, took, "ark bulk %s gave %d of %d rows in %.1f s, and exit %d: %.200s", verb, len(report.Rows), len(names), took.Seconds(), code, bytes.Join(bytes.Fields(stderr.Bytes()), []byte(" ")))
	for _, row := range report.Rows {
		l.rec.add(event{Kind: kindWrite, Via: viaBulk, Call: verb, Name: row.Name, Token: tokens[row.Name], Start: began,
			Outcome: cmp.Or(outcomeOfRow[row.Result], undocumented), Version: row.Version, Note: row.Result + " " + row.Message})
		if row.Result == "saved" {
			done = append(done, row.Name)
		}
	}
	return done
}

// overtake changes those of a few names that have the data of a job.
func (l *load) overtake(names []string, tokens map[string]string) {
	first := intN(len(names))
	all(names[first:min(first+10, len(names))], func(name string) bool {
		c := pick(l.clients)
		ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
		defer cancel()
		if now, err := c.LookupPrivately(ctx, name); err == nil && now.Record != nil && tokenOf(now.Record) == tokens[name] {
			l.demandSaved(progress, now.Record, l.nextVersion(now.Record))
		}
		return true
	})
}

// keyLists lists the names of the load's keys, which it keeps transferring and releasing.
func (s *script) keyLists() {
	listed := 0
	s.harass("the names of keys are listed", 1, func() {
		home, key, began := s.newHome(), pick(s.owners.Keys).Public(), s.rec.Now()
		defer os.RemoveAll(home)
		out, _ := s.ark("list", "--key", key.Checksummed(), "--json", "--home", home).Output() // It may fail, but must not be wrong.
		var report struct {
			Names []struct {
				Name, State string
				Record      struct{ Digest string }
			}
		}
		json.NewDecoder(bytes.NewReader(out)).Decode(&report)
		for _, h := range report.Names {
			if slices.Contains([]string{"yours", "shared", "given"}, h.State) {
				listed++
				s.rec.add(event{Kind: kindRead, Via: viaList, Name: h.Name, Start: began, Digest: h.Record.Digest, Key: key.Checksummed(), Outcome: answered})
			}
		}
		time.Sleep(500 * time.Millisecond)
	})
	s.rec.check(trueLists, listed > 0, 0, "no list had any name")
}

// managers has a manager try one record after another that would displace the owner's. A host that only the manager has
// shows that its records are being served at all.
func (s *script) managers() {
	const ownHost = "www 60 A 192.0.2.1\n"
	manager, token := s.owners.Keys[4], s.token()
	plan := s.claimApart(s.nameApart(), record.Sole(manager.Public()))
	change := func(data string) {
		next := s.sign(get(client.DraftSet(plan, []byte(data))), plan)
		s.demandSaved(progress, plan, next)
		plan = next
	}
	change(ownHost)
	data := fmt.Appendf(dataOf(token), includeLine, plan.Name, plan.Version)
	managed := s.sign(record.Content{Name: s.nameApart(), Version: 1, Owner: record.Sole(s.owners.Keys[3].Public()), Data: data}, nil)
	s.demandSaved(progress, nil, managed)
	answers := 0
	s.harass("a manager tries to displace the owner", 1, func() {
		change(ownHost + pick([]string{"@ TXT managed", "@ CNAME managed.example.", "@ NS managed.example.", "* TXT managed"}) + fmt.Sprintf(" ; %d\n", plan.Version))
		asker, gateway := dns.Client{Net: "tcp", Timeout: gatewayLimit}, s.gateways[0].addr()
		ask := func(host string, rrtype uint16, want string) {
			if m, _, err := asker.Exchange(new(dns.Msg).SetQuestion(host+managed.Name+".", rrtype), gateway); err == nil && m.Rcode != dns.RcodeServerFailure {
				answers++
				s.rec.check(ownersOutrankManagers, len(m.Answer) == 1 && dns.Field(m.Answer[0], 1) == want, 0, "under %q, the answer is %v and not %s", plan.Data, m, want)
			}
		}
		ask("", dns.TypeTXT, token)
		if !bytes.Contains(plan.Data, []byte(" NS ")) { // A delegation hides the rest of the manager's text.
			ask("www.", dns.TypeA, "192.0.2.1")
		}
		next, shares := s.owners.Steal(managed.Next(), managed, manager)
		theft, c := get(next.With(shares)), pick(s.clients)
		s.write(c, event{Call: "SubmitAfter", Name: theft.Name, Sent: theft.Bytes(), Wrong: "signed by the manager"}, writeLimit, func(ctx context.Context) (*client.Outcome, error) {
			return c.SubmitAfter(ctx, managed, theft)
		})
		time.Sleep(200 * time.Millisecond)
	})
	s.rec.check(ownersOutrankManagers, answers > 0, 0, "no query for the managed name was answered")
}
