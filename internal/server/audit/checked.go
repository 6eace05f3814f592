package audit

import (
	"encoding/json"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A checkedNote records which pages an earlier audit has found sound. Their root fixes every byte of them, so it holds
// for any copy with that root.
type checkedNote struct {
	Program  string // Another release may check more.
	Registry record.Digest
	Shard    int
	ledger.Mark
}

// NoteIn has a Follower record in a file which pages' signatures it has checked, and skip those checks on later runs.
// Signatures are nearly all the work of an audit. The roots are still checked every time. If the file cannot be read or
// written, the only cost is time. Call it before Advance.
func (f *Follower) NoteIn(path string) { f.notePath = path }

func (f *Follower) noteOf(m ledger.Mark) checkedNote {
	return checkedNote{buildinfo.Version(), f.verifier.ID(), f.shard, m}
}

// checkedPages returns how many of a checkpoint's pages the note covers.
func (f *Follower) checkedPages(k *cert.CertifiedCheckpoint) uint64 {
	var note checkedNote
	text, err := files.Read(f.notePath, files.MaxSmall)
	if err != nil || json.Unmarshal(text, &note) != nil || note != f.noteOf(note.Mark) || note.Pages > k.Pages || !f.ledger.Begins(note.Mark) {
		return 0
	}
	return note.Pages
}

// replayUnchecked is Replayer.To from the first page, but shows visit no records of the pages that the note covers.
func (f *Follower) replayUnchecked(k *cert.CertifiedCheckpoint, visit visitor) error {
	checked := f.checkedPages(k)
	if f.once {
		for range checked {
			if err := visit(nil, nil); err != nil {
				return err
			}
		}
		return f.ledger.ReplayFrom(f.verifier, checked, visit)
	}
	return f.replayer.To(k, func(records, prevs []*record.Record) error {
		if checked > 0 {
			checked--
			return visit(nil, nil)
		}
		return visit(records, prevs)
	})
}

func (f *Follower) noteChecked(k *cert.CertifiedCheckpoint) {
	if mark := (ledger.Mark{Pages: k.Pages, Root: k.LogRoot}); f.notePath != "" && mark != f.noted {
		f.noted = mark
		files.WriteJSON(files.Replace, f.notePath, f.noteOf(mark))
	}
}
