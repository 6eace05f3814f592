package signer

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Standing is where an operator stands. Every frame repeats it, so the newest alone tells.
type Standing struct {
	Lost       bool // it knows that it has forgotten something, and has not finished recovering
	Roster     uint64
	Open       uint64         // the oldest roster that it has not closed
	Checkpoint uint64         // slots up to this one have been forgotten, so the ledger must have it
	Headers    []*cert.Header // the newest seen of each operator
}

// A Frame is one write to the log.
type Frame struct {
	Number      uint64
	Incarnation uint64
	Standing

	Batch   *cert.Batch
	Bundles []*cert.Bundle   // on which this batch or a later one has runs
	Records []*record.Record // that came in no such bundle
	Drafts  []*wire.Draft
	Proofs  []*cert.Quorum
}

// Code is the binary layout. A change to it needs a new version of the format in package wal.
func (f *Frame) Code(c *codec.Codec) {
	const many = 1 << 24
	c.Uint64(&f.Number)
	c.Bool(&f.Lost)
	c.Uint64(&f.Incarnation)
	c.Uint64(&f.Roster)
	c.Uint64(&f.Open)
	c.Uint64(&f.Checkpoint)
	codec.Pointers(c, &f.Headers, roster.MaxSeats)
	codec.Optional(&f.Batch, c)
	codec.Pointers(c, &f.Bundles, many)
	codec.Pointers(c, &f.Records, many)
	codec.Pointers(c, &f.Drafts, many)
	codec.Pointers(c, &f.Proofs, many)
}

// Config says whose Signer it is.
type Config struct {
	Registry    record.Digest
	Key         record.PrivateKey
	Shard, Seat int
	FS          disk.FS
	Log         *slog.Logger
	// SegmentBytes is the size of the log's files, or 0 for the usual one.
	SegmentBytes int64
}

// Init records that an operator is starting for the first time. Without it, an empty directory means lost memory.
func Init(fs disk.FS) error { return begin(fs, Standing{Roster: 1, Open: 1}) }

// Restart replaces the log with that of an operator which has signed nothing under the roster of a rescue. It will take part
// once its ledger has reached the checkpoint.
func Restart(fs disk.FS, roster, checkpoint uint64) error {
	if err := wal.Discard(fs); err != nil {
		return err
	}
	return begin(fs, Standing{Roster: roster, Open: roster, Checkpoint: checkpoint})
}

func begin(fs disk.FS, standing Standing) error {
	log, frames, err := wal.Open(fs)
	if err != nil {
		return err
	}
	if len(frames) > 0 {
		return errors.Join(errors.New("the directory already holds an operator"), log.Close())
	}
	first := &Frame{Number: 1, Standing: standing}
	return errors.Join(log.Append(codec.Append(nil, first), 1), log.Close())
}

// Memory is what an operator finds in its log.
type Memory struct {
	Standing
	Frames []Frame // oldest first
}

// Open reads the log. An empty or damaged one is lost memory. One in an unknown format is an error, and is left alone.
func Open(cfg Config) (*Signer, Memory, error) {
	log, frames, err := readLog(cfg.FS)
	if errors.Is(err, wal.ErrCorrupt) {
		cfg.Log.Warn("setting a damaged log aside; recovering from the peers", "err", err)
		if err = wal.SetAside(cfg.FS); err == nil {
			log, frames, err = readLog(cfg.FS)
		}
	}
	if err != nil {
		return nil, Memory{}, err
	}
	if cfg.SegmentBytes != 0 {
		log.LimitSegments(cfg.SegmentBytes)
	}
	last := Frame{Standing: Standing{Lost: true, Roster: 1, Open: 1}}
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	s := &Signer{cfg: cfg, log: log, incarnation: last.Incarnation, next: Frame{Number: last.Number + 1}, durable: last.Number}
	for _, h := range last.Headers {
		if h.Seat == cfg.Seat {
			s.batches = h.Number
		}
	}
	return s, Memory{last.Standing, frames}, nil
}

func readLog(fs disk.FS) (*wal.Log, []Frame, error) {
	log, raw, err := wal.Open(fs)
	if err != nil {
		return nil, nil, err
	}
	frames := make([]Frame, len(raw))
	for i := range raw {
		if err := codec.Decode(raw[i], &frames[i]); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("%w: a frame of the log is intact but does not decode: %w", disk.ErrUnknownFormat, err), log.Close())
		}
	}
	return log, frames, nil
}

// Close releases the log. No Write may be under way.
func (s *Signer) Close() error { return s.log.Close() }

// Replay notes that the operator stands by the batch, if there is one, of a frame from before it restarted.
func (s *Signer) Replay(f *Frame) {
	if f.Batch != nil {
		s.issued = append(s.issued, issued{f.Number, f.Batch})
	}
}

// Frames returns what a stopped operator's log holds, oldest first.
func Frames(fs disk.FS) ([]Frame, error) {
	log, frames, err := readLog(fs)
	if err != nil {
		return nil, err
	}
	return frames, log.Close()
}

// Batches returns the batches among the Frames.
func Batches(fs disk.FS) (batches []*cert.Batch, _ error) {
	frames, err := Frames(fs)
	for i := range frames {
		if b := frames[i].Batch; b != nil {
			batches = append(batches, b)
		}
	}
	return batches, err
}
