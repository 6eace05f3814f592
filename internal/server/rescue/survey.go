// Package rescue restarts a registry that can no longer certify anything, because too many operators have lost their memory.
//
// Each operator stops for good under the old roster, and publishes a Survey of its disk. From the same surveys, every party
// works out the same Plan for itself: the newest certified checkpoint, and on top of it the writes that the surveys prove.
// Nine offline keys sign that, and each operator applies it. journal/rescue.md has the argument.
package rescue

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Survey is what one operator's disk holds of one shard, but for the ledger's pages. It may be a liar's.
type Survey struct {
	Operator  record.PublicKey
	Shard     int
	Nonce     [16]byte // tells this halt from any other, even if the disk was empty at both
	Remembers bool     // the log is there, and the operator does not know it to be incomplete
	Changes   []*cert.Certified
	// Checkpoint is nil if there is none. If the log has been trimmed up to one that the ledger no longer shows, it has only that one's
	// shard and number.
	Checkpoint *cert.CertifiedCheckpoint
	// Logged is the newest checkpoint in the log, or nil. The proofs go on from there, even if the ledger is lost.
	Logged *cert.CertifiedCheckpoint
	// States are those of the executor in the log. Each counts only with a checkpoint that has its hash.
	States       [][]byte
	Proofs       signer.Proofs
	Certificates []*cert.Certified
	// Endorsed and Marked are the records in frames that may lack proofs: see unproven.go.
	Endorsed, Marked []*record.Record
	Signature        record.Signature
}

func (s *Survey) signed(c *codec.Codec) {
	const unbounded = math.MaxInt32
	s.Operator.Code(c)
	codec.Uint(c, &s.Shard, roster.MaxShards-1)
	c.Fixed(s.Nonce[:])
	c.Bool(&s.Remembers)
	codec.Pointers(c, &s.Changes, unbounded)
	codec.Optional(&s.Checkpoint, c)
	codec.Optional(&s.Logged, c)
	codec.List(c, &s.States, unbounded, func(state *[]byte, c *codec.Codec) { c.Bytes(state, unbounded) })
	s.Proofs.Code(c)
	codec.Pointers(c, &s.Certificates, unbounded)
	codec.Pointers(c, &s.Endorsed, unbounded)
	codec.Pointers(c, &s.Marked, unbounded)
}

// Code reads or writes the binary layout.
func (s *Survey) Code(c *codec.Codec) {
	s.signed(c)
	c.Fixed(s.Signature[:])
}

func (s *Survey) message(registry record.Digest) []byte {
	sum := sha256.Sum256(codec.Append(nil, codec.Func(s.signed)))
	return append(record.Tagged("ark/survey", registry, len(sum)), sum[:]...)
}

// Digest covers all that a survey says, and the halt at which it was made.
func (s *Survey) Digest() record.Digest { return sha256.Sum256(codec.Append(nil, s)) }

// HaltCode returns enough of a survey's digest for a person to tell one halt from another, on a machine that has seen neither.
func HaltCode(survey record.Digest) string { return survey.String()[:16] }

// LacksCheckpoint reports whether the operator has lost the checkpoint that it had reached, and knows only its number.
func (s *Survey) LacksCheckpoint() bool { return s.Checkpoint != nil && isBare(s.Checkpoint) }

func isBare(k *cert.CertifiedCheckpoint) bool {
	return k.Certificate == nil && k.Number > 0 && k.Checkpoint == cert.Checkpoint{Shard: k.Shard, Number: k.Number}
}

// AddFrames takes some frames of the operator's log, oldest first.
func (s *Survey) AddFrames(v *cert.Verifier, frames []*signer.Frame) {
	for _, f := range frames {
		if s.Logged = cmp.Or(f.Certified, s.Logged); len(f.Snapshot) > 0 {
			s.States = append(s.States, f.Snapshot)
		}
		p, more := &s.Proofs, cmp.Or(f.Proofs, new(signer.Proofs))
		p.Commits = append(p.Commits, more.Commits...)
		p.Blocks = append(append(p.Blocks, f.Blocks...), more.Blocks...)
		p.Bundles = append(append(p.Bundles, f.Bundles...), more.Bundles...)
		p.Bases = append(p.Bases, more.Bases...)
		p.Reports = append(p.Reports, more.Reports...)
		p.Before = append(p.Before, more.Before...)
		for _, m := range f.Marks { // The version before a fast-path update may have come only after the endorsement.
			if !m.FastPath {
				p.Before = append(p.Before, m.Record)
			}
		}
	}
	s.addWords(v, frames)
}

func (s *Survey) name() string { return "the survey of " + s.Operator.Checksummed() }

// Sign makes the survey that of the operator with this key.
func (s *Survey) Sign(registry record.Digest, key record.PrivateKey) {
	s.Operator = key.Public()
	s.Signature = key.Sign(s.message(registry))
}

// Halt keeps the operator in fs from starting until a rescue is applied, and returns its survey. Of a damaged log it
// has the frames that are sound. To repeat it while the operator is halted gives the same survey, unless the disk has changed.
func Halt(fs disk.FS, genesis *roster.Genesis, shard int, key record.PrivateKey) (*Survey, error) {
	v := cert.NewOperatorVerifier(genesis)
	if err := members.LoadRosters(fs, v); err != nil {
		return nil, err
	}
	k, err := ledger.Stored(fs, v)
	if err != nil && !errors.Is(err, ledger.ErrNoCheckpoint) && !errors.Is(err, ledger.ErrCorrupt) {
		return nil, err
	}
	if k != nil && k.Shard != shard {
		return nil, fmt.Errorf("%w: it holds shard %d", ledger.ErrForeign, k.Shard)
	}
	frames, err := signer.Frames(fs)
	if err != nil && !errors.Is(err, wal.ErrCorrupt) {
		return nil, err
	}
	s := &Survey{Shard: shard, Changes: v.Changes(0), Checkpoint: k}
	if len(frames) > 0 {
		last := frames[len(frames)-1]
		if s.Remembers = !last.Lost; last.Checkpoint > cmp.Or(k, new(cert.CertifiedCheckpoint)).Number {
			s.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: shard, Number: last.Checkpoint}}
		}
	}
	payloads, err := wal.Salvage(fs)
	if err != nil {
		return nil, err
	}
	var sound []*signer.Frame
	for _, payload := range payloads {
		f := new(signer.Frame)
		// A log may be from before an earlier rescue, which has settled what became of its records.
		if codec.Decode(payload, f) == nil && !v.Rescued(&cert.Header{Roster: f.Roster, Shard: shard, Epoch: f.Epoch}) {
			sound = append(sound, f)
		}
	}
	slices.SortStableFunc(sound, func(a, b *signer.Frame) int {
		return cmp.Or(cmp.Compare(a.Roster, b.Roster), cmp.Compare(a.Epoch, b.Epoch))
	})
	s.AddFrames(v, sound)
	s.Certificates, err = storedCertificates(fs)
	if err != nil {
		return nil, err
	}
	present, err := members.LoadHaltNote(fs)
	if err != nil {
		return nil, err
	}
	if s.Nonce = present.Nonce; present == (members.HaltNote{}) {
		rand.Read(s.Nonce[:])
	}
	s.Sign(v.ID(), key)
	return s, members.Halt(fs, members.HaltNote{Nonce: s.Nonce, Survey: s.Digest()})
}
