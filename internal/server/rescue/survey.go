// Package rescue restarts a registry that can no longer certify anything, because too many operators have lost their memory.
//
// Each operator stops for good under the old roster, and publishes a Survey of its disk. From the same surveys, every party
// works out the same Plan for itself: the newest certified checkpoint, and on top of it the writes that the surveys still show.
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
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Survey is what one operator's disk holds of one shard, but for the ledger's pages. It may be a liar's. Its certificates
// speak for themselves, and the rest is one operator's word.
type Survey struct {
	Operator  record.PublicKey
	Shard     int
	Nonce     [16]byte // tells this halt from any other, even if the disk was empty at both
	Remembers bool     // the log is there, and the operator does not know it to be incomplete
	Changes   []*cert.Certified
	// Checkpoint is nil if there is none. If the log has been trimmed up to one that the ledger no longer shows, it has only that one's
	// shard and number.
	Checkpoint   *cert.CertifiedCheckpoint
	Certificates []*cert.Certified
	// These are the records in its log, in the order of their epochs. It has endorsed those that Won in the fold, and the Early ones ahead of the log. The
	// Marked ones are updates that it has marked good, and all that it endorsed under an earlier roster than its checkpoint's.
	Won, Early, Marked []*record.Record
	Signature          record.Signature
	// Fold is the state at the checkpoint, if claims are rationed. The checkpoint vouches for it, so it is not signed.
	Fold []byte
}

func (s *Survey) signed(c *codec.Codec) {
	s.Operator.Code(c)
	codec.Uint(c, &s.Shard, roster.MaxShards-1)
	c.Fixed(s.Nonce[:])
	c.Bool(&s.Remembers)
	codec.Pointers(c, &s.Changes, math.MaxInt32)
	codec.Optional(&s.Checkpoint, c)
	codec.Pointers(c, &s.Certificates, math.MaxInt32)
	codec.Pointers(c, &s.Won, math.MaxInt32)
	codec.Pointers(c, &s.Early, math.MaxInt32)
	codec.Pointers(c, &s.Marked, math.MaxInt32)
}

// Code is the binary layout.
func (s *Survey) Code(c *codec.Codec) {
	s.signed(c)
	c.Fixed(s.Signature[:])
	if len(s.Fold) > 0 || c.Reading() && c.More() {
		c.Bytes(&s.Fold, math.MaxInt32)
	}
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

// isInformed reports whether no retired key can have misled the operator into its endorsements. Those are all from the roster of its
// checkpoint or a later one, so it is enough that every key since then has kept its seat.
func (s *Survey) isInformed(v *cert.Verifier) bool {
	since := max(s.checkpointsRoster(v), 1)
	sameKey := func(a, b roster.Operator) bool { return a.Key == b.Key }
	for version := since; version < v.Roster().Version(); version++ {
		if !slices.EqualFunc(v.RosterAt(version).Operators, v.Roster().Operators, sameKey) {
			return false
		}
	}
	return since >= v.LastRescue()
}

// missedRescue reports whether the operator has never heard of the newest rescue. It could then not leave out of its survey the records
// which that rescue has settled, and it has no others. One that has only lost its rosters still shows a checkpoint from since.
func (s *Survey) missedRescue(v *cert.Verifier) bool {
	rescues := v.Rescues()
	if len(rescues) == 0 || s.Checkpoint != nil && s.Checkpoint.Number >= v.LastRestart(s.Shard) {
		return false
	}
	return !slices.ContainsFunc(s.Changes, func(c *cert.Certified) bool { return sameChange(c, rescues[len(rescues)-1]) })
}

// checkpointsRoster returns the version of the roster that has signed the survey's checkpoint, or 0 if the survey does not show that.
func (s *Survey) checkpointsRoster(v *cert.Verifier) uint64 {
	if s.Checkpoint == nil {
		return 0
	}
	return trust.RosterOf(v, s.Checkpoint)
}

// addFrame notes the records in one frame of the log. The ledger has all that truly won under an earlier roster than its own, so the
// operator stands by no endorsement from then: retired keys may have misled it, before it caught up.
func (s *Survey) addFrame(v *cert.Verifier, f *signer.Frame) {
	if k := s.Checkpoint; k != nil && v.Roster().Rules.Rationed() && fold.Hash(f.Snapshot) == k.Fold {
		s.Fold = f.Snapshot
	}
	won, early := &s.Won, &s.Early
	if f.Roster < s.checkpointsRoster(v) {
		won, early = &s.Marked, &s.Marked
	}
	*won = append(*won, slices.Concat(f.Winners...)...)
	for _, m := range f.Marks {
		if m.Early {
			*early = append(*early, m.Record)
		} else {
			s.Marked = append(s.Marked, m.Record)
		}
	}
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
	for _, f := range sound {
		s.addFrame(v, f)
	}
	s.Certificates, err = members.LoadOutcomes(fs)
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
