package wide

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// The exit codes of "ark help", and one for a process that was killed.
const (
	exitOK, exitUsage, exitLost, exitNoOwner, exitRefused = 0, 2, 3, 4, 5
	exitUnavailable, exitUnknown                          = 6, 7
	exitDuplicate                                         = 11
	exitNotOpen, exitRationed                             = 13, 14
	killed                                                = -1
)

var outcomeOfExit = map[int]outcome{
	exitOK: saved, exitLost: lost, exitNoOwner: refused, exitRefused: refused, exitUnavailable: refused, exitUnknown: unknown, killed: unknown,
	exitDuplicate: saved, exitNotOpen: refused, exitRationed: unknown,
}

var ruleOfExit = map[int]kind{exitNotOpen: kindClosed, exitRationed: kindRationed}

func exitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	must(err)
	return exitOK
}

// knowingHome is that of a user who knows the changes of roster. See rememberChanges.
const knowingHome = "home-knowing"

// newHome returns a directory for one user's commands.
func (l *load) newHome() string {
	home := l.path("home-%s", l.token())
	if l.changes.Load() != nil {
		l.do(exec.Command("cp", "-a", l.path(knowingHome), home))
	}
	return home
}

// cli runs a command. One in four is paused for up to 20 s in mid-request, and one in ten is killed.
func (l *load) cli(e *event, home string, args ...string) (code int, out []byte) {
	var stdout, stderr bytes.Buffer
	cmd := l.ark(append(args, "--json", "--home", home)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	e.Via, e.Start = viaCLI, l.rec.Now()
	p := get(child.Start(cmd, ""))
	defer time.AfterFunc(90*time.Second, func() { l.rec.check(callsEndInTime, false, 0, "ark %v hangs", args); child.Kill(p) }).Stop()
	if dice := intN(20); dice < 7 {
		time.Sleep(time.Duration(10+intN(150)) * time.Millisecond)
		if dice < 2 {
			child.Kill(p)
		} else {
			child.Pause(p)
			e.Call += ", paused"
			resume := time.AfterFunc(time.Duration(intN(20000))*time.Millisecond, func() { child.Resume(p) })
			defer resume.Stop()
		}
	}
	code = exitCode(p.Wait())
	e.End, e.Note = l.rec.Now(), fmt.Sprintf("exit %d: %.300s", code, stderr.Bytes())
	return code, stdout.Bytes()
}

func (l *load) cliLookup(name string) {
	e, home := event{Kind: kindRead, Call: "lookup", Name: name, Outcome: answered}, l.newHome()
	defer os.RemoveAll(home)
	code, out := l.cli(&e, home, "lookup", name)
	var shown struct {
		Fresh  bool
		Record *struct{ Digest string }
	}
	switch {
	case code == killed:
		e.Outcome = unreachable
	case code == exitUnavailable:
		e.Outcome = refused
	case code != exitOK && code != exitNoOwner || json.NewDecoder(bytes.NewReader(out)).Decode(&shown) != nil || !shown.Fresh:
		e.Outcome = undocumented
	case shown.Record != nil:
		e.Digest = shown.Record.Digest
	}
	l.rec.add(e)
}

// cliWrite runs the command again if it was killed or its outcome is unknown. That is safe for a claim, and for a change with --from.
func (l *load) cliWrite(verb, name, token string, args ...string) {
	home := l.newHome()
	defer os.RemoveAll(home)
	for run := range 3 {
		e := event{Kind: kindWrite, Call: verb, Name: name, Token: token, Rerun: run > 0}
		code, _ := l.cli(&e, home, append([]string{verb, name, lineOf(token)}, args...)...)
		e.Outcome, e.Duplicate, e.Blames = cmp.Or(outcomeOfExit[code], undocumented), code == exitDuplicate, ruleOfExit[code]
		if l.rec.add(e); e.Outcome != unknown {
			return
		}
	}
}

// checkProofs saves a lookup with a challenge, and a certificate. On a host with no network both must verify, but the lookup for
// no other challenge, and neither once a character has been changed.
func (l *load) checkProofs(name string) {
	home, challenge := l.newHome(), rand.Text()
	defer os.RemoveAll(home)
	lookup, certificate := filepath.Join(home, "lookup"), filepath.Join(home, "certificate")
	must(os.MkdirAll(home, 0o700))
	took, ok := l.until(stall, func() bool {
		return l.ark("lookup", name, "--home", home, "--challenge", challenge, "--proof", lookup, "--out", certificate).Run() == nil
	})
	if !l.rec.check(offlineProofs, ok, 0, "no proof of %s could be saved in %.1f s", name, took.Seconds()) {
		return
	}
	verify := func(want bool, args ...string) {
		out, err := l.command(slices.Concat([]string{"unshare", "-n", l.program(ark), "verify", "--offline", "--home", filepath.Join(home, "stranger")}, args)...).CombinedOutput()
		l.rec.check(offlineProofs, (err == nil) == want && exitCode(err) != killed, 0, "ark verify %v: %v: %s", args, err, out)
	}
	verify(true, certificate)
	verify(true, lookup, "--challenge", challenge)
	verify(false, lookup, "--challenge", "another")
	verify(false, certificate, "--challenge", challenge)
	for _, file := range []string{lookup, certificate} {
		must(os.WriteFile(file, spoilt(get(os.ReadFile(file))), 0o600))
		verify(false, file)
	}
}

// spoilt flips a bit of the record or its proof, in the last block of a PEM file.
func spoilt(file []byte) (changed []byte) {
	for block, rest := pem.Decode(file); block != nil; {
		next, after := pem.Decode(rest)
		if next == nil {
			block.Bytes = flipped(block.Bytes)
		}
		changed, block, rest = append(changed, pem.EncodeToMemory(block)...), next, after
	}
	return changed
}
