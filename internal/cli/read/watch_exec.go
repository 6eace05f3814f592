package read

import (
	"bytes"
	"context"
	"os/exec"
	"runtime"
	"time"
)

// execPatience ends a command that hangs, so that it can be tried again.
const execPatience = time.Minute

// A courier runs the user's command with what a watch has printed. Strangers write that text, so it is only ever the
// command's input, and never an argument.
//
// Strangers also choose how much there is, and the command may refuse a long report. So look-alikes wait apart from the
// news of the user's own names, and a report that fails is sent in smaller pieces.
type courier struct {
	command    string // empty if there is none, and nothing then waits
	own, alike parcels
}

// parcels are events that wait to be delivered, oldest first.
type parcels struct {
	events []parcel
	most   int // how many to put in the next report, or 0 for all
}

// A parcel is one event as it was printed, and in short, without the text that its author chose.
type parcel struct{ whole, short []byte }

func (p *parcels) isEmpty() bool { return len(p.events) == 0 }

// tell prints an event, and keeps it for the courier. details may print fields below the headline.
func (a *App) tell(e watchEvent, headline string, details func()) {
	e.Time = time.Now()
	report := func(e watchEvent, details func()) {
		a.Report(e, func() {
			a.Printf("%s %s", e.Time.Format(time.DateTime), headline)
			details()
		})
	}
	if report(e, details); a.post.command == "" {
		return
	}
	var whole, short bytes.Buffer
	a.PrintTo(&whole, func() { report(e, details) })
	a.PrintTo(&short, func() {
		report(watchEvent{Time: e.Time, Name: e.Name, Event: e.Event, Shortened: true}, func() {
			a.Field("shortened", "the command refused the whole report, which is in the watch's own output")
		})
	})
	queue := &a.post.own
	if e.Likeness != "" {
		queue = &a.post.alike
	}
	if e.Record == nil && e.Error == "" { // It has nothing to leave out.
		short.Reset()
	}
	queue.events = append(queue.events, parcel{whole.Bytes(), short.Bytes()})
}

// deliver gives some parcels to the command, for about as long as limit. It returns early once a single event has
// failed, even in short.
func (a *App) deliver(ctx context.Context, p *parcels, limit time.Duration) {
	for began := time.Now(); !p.isEmpty() && ctx.Err() == nil && time.Since(began) < limit; {
		count := len(p.events)
		if p.most > 0 {
			count = min(count, p.most)
		}
		var report []byte
		for _, event := range p.events[:count] {
			report = append(report, event.whole...)
		}
		err := a.runCommand(ctx, report)
		if short := p.events[0].short; err != nil && count == 1 && len(short) > 0 && ctx.Err() == nil {
			// The failure may have had nothing to do with the text, so the whole is offered again once the command works.
			if err = a.runCommand(ctx, short); err == nil {
				_ = a.runCommand(ctx, report) // If it is refused again, the short form has to do.
			}
		}
		if err == nil {
			p.events, p.most = p.events[count:], 2*count
			continue
		}
		if p.most = (count + 1) / 2; ctx.Err() == nil {
			a.Notef("the command of --exec failed, and gets the report again: %v", err)
		}
		if count > 1 {
			continue
		}
		if p == &a.post.alike { // Their order means nothing, and the command may refuse this one name.
			p.events = append(p.events[1:], p.events[0])
		}
		return
	}
	if p.isEmpty() {
		*p = parcels{}
	}
}

func (a *App) runCommand(ctx context.Context, report []byte) error {
	words := []string{"/bin/sh", "-c", a.post.command}
	if runtime.GOOS == "windows" {
		words = []string{"cmd", "/C", a.post.command}
	}
	ctx, cancel := context.WithTimeout(ctx, execPatience)
	defer cancel()
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(report), a.Stderr, a.Stderr
	cmd.WaitDelay = time.Second // A child of the command may keep its output open.
	if err := cmd.Run(); cmd.ProcessState == nil || !cmd.ProcessState.Success() {
		return err
	}
	return nil
}

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
}
