// Package dnstest runs real name servers and resolvers for tests, set up by the recipes in docs/dns.md.
package dnstest

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// patience is how long a test waits for something that must happen, on a loaded machine.
const patience = time.Minute

// Recipe returns the first indented block under a heading of docs/dns.md. Each pair in replace is a text in the recipe,
// such as a path, and what the test puts in its place.
func Recipe(t *testing.T, heading string, replace ...string) string {
	t.Helper()
	_, section, _ := strings.Cut(document(t), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	_, block, found := strings.Cut("\n"+section, "\n\n    ")
	if !found {
		t.Fatalf("docs/dns.md has no recipe under %q", heading)
	}
	block, _, _ = strings.Cut(block, "\n\n")
	return strings.NewReplacer(replace...).Replace(strings.ReplaceAll(block, "\n    ", "\n")) + "\n"
}

// moduleRoot is found before any test can leave its package's directory.
var moduleRoot = func() string {
	dir, _ := os.Getwd()
	for {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil || dir == filepath.Dir(dir) {
			return dir
		}
		dir = filepath.Dir(dir)
	}
}()

func document(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(moduleRoot, "docs/dns.md"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// Need returns the path of a program that .ci/install provides, or else calls Lacks.
func Need(t *testing.T, program string) string {
	for _, path := range []string{program, "/usr/sbin/" + program} {
		if path, err := exec.LookPath(path); err == nil {
			return path
		}
	}
	Lacks(t, program)
	return ""
}

// Lacks ends a test whose tool is missing. It skips the test, except in CI, where that would hide a broken install.
func Lacks(t testing.TB, tool string) {
	t.Helper()
	end := t.Skipf
	if os.Getenv("CI") != "" {
		end = t.Fatalf
	}
	end("%s is not installed: run .ci/install", tool)
}

// File writes text to a file in a new temporary directory, and returns its path.
func File(t testing.TB, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Daemon runs a program until the test ends, and waits until it takes queries at addr. If the test fails, the end of the
// program's output is logged. The function that it returns ends the program sooner.
func Daemon(t *testing.T, addr, program string, args ...string) (stop func()) {
	t.Helper()
	var output bytes.Buffer
	ctx, cancel := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, Need(t, program), args...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &output, &output, patience
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan struct{})
	go func() {
		cmd.Wait()
		close(exited)
	}()
	t.Cleanup(func() {
		<-exited
		if t.Failed() {
			t.Logf("%s said:\n%s", program, output.Bytes()[max(0, output.Len()-1500):])
		}
	})
	probe := &dns.Msg{Question: []dns.Question{{Name: "version.bind.", Qtype: dns.TypeTXT, Qclass: dns.ClassCHAOS}}}
	Eventually(t, program+" takes queries", func() bool {
		select {
		case <-exited:
			t.Fatalf("%s has exited", program)
		default:
		}
		_, err := dns.Exchange(probe, addr)
		return err == nil
	})
	return func() {
		cancel()
		<-exited
	}
}

// Eventually waits until condition holds, and ends the test if it does not.
func Eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// AwaitZone waits until the server at addr answers for a zone.
func AwaitZone(t *testing.T, addr, zone string) {
	t.Helper()
	Eventually(t, addr+" serves "+zone, func() bool {
		reply, err := dns.Exchange(new(dns.Msg).SetQuestion(zone, dns.TypeSOA), addr)
		return err == nil && reply.Authoritative && len(reply.Answer) > 0
	})
}

// Transfer returns the records of a zone transfer.
func Transfer(addr string, request *dns.Msg, tsigSecrets map[string]string) (records []dns.RR, err error) {
	conn, err := dns.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(patience, func() { conn.Close() }).Stop() // a server may send messages without end
	envelopes, err := (&dns.Transfer{Conn: conn, ReadTimeout: patience, TsigSecret: tsigSecrets}).In(request, addr)
	if err != nil {
		return nil, err
	}
	for envelope := range envelopes {
		records, err = append(records, envelope.RR...), envelope.Error
	}
	return records, err
}
