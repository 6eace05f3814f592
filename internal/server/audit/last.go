package audit

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/files"
)

// RememberIn is for a Follower whose copy is thrown away after each run. It keeps the last checkpoint in a file, and
// Advance fails with a *Fork unless the shard extends that one. Call it before Advance.
func (f *Follower) RememberIn(path string) { f.lastPath = path }

// checkAgainstLast compares a checkpoint of the copy with the one that is remembered, and remembers the later. A quorum
// has answered, so a checkpoint that is far behind is a second history too.
func (f *Follower) checkAgainstLast(k *cert.CertifiedCheckpoint) error {
	if f.lastPath == "" {
		return nil
	}
	last, err := readLast(f.lastPath)
	if err != nil {
		return err
	}
	sequel, err := compare(f.dir, f.verifier, last, k)
	if err == nil && isBehind(k, last) {
		err = &Fork{Audited: last, Shown: k}
	}
	if _, isFork := errors.AsType[*Fork](err); isFork {
		return fmt.Errorf("the registry has a SECOND HISTORY: %w. This fails until the first is back, or you remove %s",
			err, f.lastPath)
	}
	if err == nil && k.Certificate != nil && (sequel == nil || !sequel.Older) {
		_ = files.Replace(f.lastPath, codec.Append(nil, k), 0o644) // An export needs no home that it can write to.
	}
	return err
}

// readLast returns nil if nothing is remembered. The signers may have retired since, so it checks only the digest.
func readLast(path string) (*cert.CertifiedCheckpoint, error) {
	encoded, err := files.Read(path, files.MaxSmall)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	k := new(cert.CertifiedCheckpoint)
	if codec.Decode(encoded, k) != nil || k.Certificate == nil || k.Certificate.Entry != k.Entry() {
		return nil, &fs.PathError{Op: "read", Path: path, Err: errors.New("it is damaged; to begin afresh, remove it")}
	}
	return k, nil
}
