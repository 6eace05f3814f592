package home

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/bills"
)

// The home's certificates may be the last proof of a write, if its signers have lost their disks. So a command or
// gateway that finds the registry silent offers them to any operator that has halted for a rescue.

const (
	// haltWatch is how often a gateway checks that every shard answers. A halted operator listens for 10 s by default.
	haltWatch = 1500 * time.Millisecond
	// handInTime bounds one round of handing in, so that a slow operator cannot delay the next round for the others.
	handInTime = 30 * time.Second
	// readingTime bounds the reading of certificates from disk. A registrar's home has so many that to read them all
	// would take longer than the operator waits.
	readingTime = 4 * time.Second
)

// HandInOnHalt watches for a halt until stop is called. It is for a gateway that keeps its certificates in the home.
func (h *Home) HandInOnHalt(ctx context.Context, c *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	// Each shard halts by itself, so each is asked for a name. No owner can hold up a lookup of the bills.
	probes := make([]string, c.Verifier().Shards())
	for shard := range probes {
		probes[shard] = bills.Name(shard, len(probes))
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for pace.Sleep(ctx, haltWatch) {
			brief, cancel := context.WithTimeout(ctx, haltWatch)
			_, errs := c.LookupAll(brief, probes, haltWatch)
			if cancel(); errors.Join(errs...) != nil {
				h.handIn(ctx, c)
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

func (h *Home) handIn(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, handInTime)
	defer cancel()
	kept := func() []*cert.Certified { return h.allCertificates(ctx, c.Verifier()) }
	if seats := c.HandInToHalted(ctx, kept); seats > 0 {
		h.Notef("the registry has halted for a rescue, and the newest certificates in %s have been handed to %s",
			h.Dir, shell.Counted(seats, "operator"))
	}
}

// allCertificates returns the recent ones, and as many others as can be read in time.
func (h *Home) allCertificates(ctx context.Context, v *cert.Verifier) (all []*cert.Certified) {
	read := func(ctx context.Context, files []keptFile) {
		parsed := make([]cert.File, len(files))
		parallel.For(len(files), true, func(i int) {
			if ctx.Err() == nil {
				parsed[i], _ = h.ReadCertificate(v, files[i].name, files[i].file)
			}
		})
		for _, file := range parsed {
			all = append(all, file.Certificates...)
		}
	}
	brief, cancel := context.WithTimeout(ctx, readingTime)
	defer cancel()
	recent, isRead := h.recentFiles(v), map[keptFile]bool{}
	first := min(len(recent), maxRecent)
	read(ctx, recent[:first])
	if read(brief, recent[first:]); len(all) >= maxRecent*v.Shards() {
		return all
	}
	for _, file := range recent {
		isRead[file] = true
	}
	var others []keptFile
	found, _ := h.Files(v).Scan("*.cert")
	for name, files := range found {
		for _, file := range files {
			if !isRead[keptFile{name, file}] {
				others = append(others, keptFile{name, file})
			}
		}
	}
	read(brief, others)
	return all
}
