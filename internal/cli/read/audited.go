package read

import (
	"bytes"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/files"
)

// This file is what "ark audit" keeps in the home directory: each shard's last checkpoint, and evidence of a fork.

const auditedFormat, forkBlock = "ark/audited/1", "ARK FORK V1"

func (a *App) auditedPath(v *cert.Verifier, shard int) string {
	return a.RegistryPath(v, fmt.Sprint("last-audit-", shard))
}

// lastAudited returns the checkpoints that were last audited here. It fails if they cannot be read, since to start
// afresh would let a second history pass.
func (a *App) lastAudited(v *cert.Verifier) (audit.Memory, error) {
	last := audit.Memory{}
	for shard := range v.Shards() {
		path := a.auditedPath(v, shard)
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			continue
		}
		text, err := home.ReadNote(path, auditedFormat)
		if err != nil {
			return nil, err
		}
		k := new(cert.CertifiedCheckpoint)
		encoded, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
		// The checkpoint's signers may have retired since, so check only its own digest.
		if err != nil || codec.Decode(encoded, k) != nil || k.Shard != shard || !isIntact(k) {
			return nil, exit.Errorf(exit.Error, "%s is damaged, so this audit cannot be compared with the last. "+
				"To begin afresh, remove that file.", path)
		}
		last[shard] = k
	}
	return last, nil
}

func isIntact(k *cert.CertifiedCheckpoint) bool {
	return k.Certificate == nil || k.Certificate.Entry == k.Entry()
}

// rememberAudit keeps the checkpoint of an audit for the next, unless a later one is kept already.
func (a *App) rememberAudit(v *cert.Verifier, r audit.Report) error {
	if r.Sequel != nil && r.Sequel.Older {
		return nil
	}
	path := a.auditedPath(v, r.Checkpoint.Shard)
	text := base64.StdEncoding.AppendEncode(nil, codec.Append(nil, r.Checkpoint))
	if err := files.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return home.WriteNote(path, auditedFormat, append(text, '\n'))
}

// auditError is like shell.AuditError, but first saves the evidence of a fork. The checkpoint that was audited before
// stays the one to extend, so every later audit fails too.
func (a *App) auditError(v *cert.Verifier, err error) error {
	fork, ok := errors.AsType[*audit.Fork](err)
	if !ok {
		return shell.AuditError(err)
	}
	path := a.RegistryPath(v, fmt.Sprintf("fork-%d-%.16s.pem", fork.Shown.Shard, fork.Shown.Digest()))
	saved := fmt.Sprintf("Both checkpoints are in %s, which \"ark verify\" checks.", path)
	if failure := saveFork(v, path, fork); failure != nil {
		saved = fmt.Sprintf("The evidence could not be saved: %v.", failure)
	}
	return exit.Errorf(exit.Invalid, "the registry has a SECOND HISTORY: %w. No rescue lies between them.\n%s\n%s\n"+
		"Audits fail here until the first history is back, or you remove %s.",
		err, saved, certfile.BrokenRegistry(v), a.auditedPath(v, fork.Shown.Shard))
}

// saveFork writes the fork, and then the changes of roster, so that its reader needs only the genesis file.
func saveFork(v *cert.Verifier, path string, fork *audit.Fork) error {
	changes, err := (&cert.File{Changes: v.Changes(0)}).MarshalText()
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: forkBlock, Bytes: codec.Append(nil, fork)})
	return files.Replace(path, append(text, changes...), 0o644)
}

// isForkFile reports whether a file looks like saveFork's. It leaves a pipe unread.
func isForkFile(path string) bool {
	if !certfile.Is(path) {
		return false
	}
	text, _ := files.ReadText(path, files.MaxCertificates)
	return bytes.Contains(text, []byte("-----BEGIN "+forkBlock))
}

// verifyFork checks what saveFork has written. It needs no network.
func (a *App) verifyFork(path string) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	text, err := files.ReadText(path, files.MaxCertificates)
	if err != nil {
		return err
	}
	fork := new(audit.Fork)
	block, rest := pem.Decode(text)
	if block == nil || block.Type != forkBlock || codec.Decode(block.Bytes, fork) != nil {
		return exit.Errorf(exit.Invalid, "%s is damaged", path)
	}
	if len(bytes.TrimSpace(rest)) > 0 {
		changes, err := certfile.ParseText(path, rest)
		if err != nil {
			return err
		}
		if err := certfile.Verify(v, path, &changes); err != nil {
			return err
		}
	}
	switch err := fork.Verify(v); {
	case errors.Is(err, cert.ErrRetired):
		return exit.Errorf(exit.Retired, "%s convicts nobody now: a checkpoint in it was %w.", path, cert.ErrRetired)
	case err != nil:
		return exit.Errorf(exit.Invalid, "%s is no proof of a fork: %w", path, err)
	}
	numbers := []uint64{fork.Audited.Number, fork.Shown.Number}
	view := map[string]any{"shard": fork.Shown.Shard, "checkpoints": numbers}
	a.Report(map[string]any{"valid": true, "fork": view}, func() {
		a.Printf("Valid: shard %d has two histories. Checkpoints %d and %d are both certified, "+
			"and contradict each other.", fork.Shown.Shard, numbers[0], numbers[1])
	})
	return nil
}

func (a *App) printSequel(s *audit.Sequel) {
	switch {
	case s == nil:
	case s.Older:
		a.Printf("That is older than checkpoint %d, which was audited here before and is still the one to extend.",
			s.After)
	case len(s.Rescues) == 0:
		a.Printf("It extends checkpoint %d, which was audited here before.", s.After)
	default:
		a.Printf("There has been a RESCUE, to roster %d, since checkpoint %d was audited here.",
			s.Rescues[len(s.Rescues)-1], s.After)
		if s.GivenUp == 0 {
			a.Printf("It has kept every page of that checkpoint.")
		} else {
			a.Printf("It has given up %s of that checkpoint. \"ark renew\" tells an owner of any write that is lost.",
				shell.Counted(int(s.GivenUp), "page"))
		}
	}
}
