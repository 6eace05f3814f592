package home

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// The home's certificates may be the last proof of a write, if its signers have lost their disks. So whoever finds the
// registry silent offers them to any operator that has halted for a rescue.

const (
	// haltWatch is how often a gateway checks that the registry answers. A halted operator listens for 10 s by default.
	haltWatch = 1500 * time.Millisecond
	// handInTime bounds one round, which a slow operator would otherwise keep from the others' next.
	handInTime = 30 * time.Second
)

// HandInOnHalt watches for a halt until stop is called. It is for a gateway that keeps its certificates in the home.
func (h *Home) HandInOnHalt(ctx context.Context, c *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for pace.Sleep(ctx, haltWatch) {
			brief, cancel := context.WithTimeout(ctx, haltWatch)
			_, err := c.Lookup(brief, record.RosterName)
			if cancel(); err != nil {
				h.handIn(ctx, c)
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

func (h *Home) handIn(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, handInTime)
	defer cancel()
	if seats := c.HandInToHalted(ctx, func() []*cert.Certified { return h.allCertificates(ctx, c.Verifier()) }); seats > 0 {
		h.Notef("the registry has halted for a rescue, and the newest certificates in %s have been handed to %s",
			h.Dir, shell.Counted(seats, "operator"))
	}
}

// allCertificates returns those that can be read before ctx ends.
func (h *Home) allCertificates(ctx context.Context, v *cert.Verifier) (all []*cert.Certified) {
	found, _ := h.Files(v).Scan("*.cert")
	var files [][2]string
	for name, some := range found {
		for _, file := range some {
			files = append(files, [2]string{name, file})
		}
	}
	read := make([]cert.File, len(files))
	parallel.For(len(files), true, func(i int) {
		if ctx.Err() == nil {
			read[i], _ = h.ReadCertificate(v, files[i][0], files[i][1])
		}
	})
	for _, file := range read {
		all = append(all, file.Certificates...)
	}
	return all
}
