package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/ark-registry/ark/internal/core/node"
)

// An intactFile stands for both a machine's memory and an administrator who vouches at once. It is needed because a
// lab's machine never really boots, and its rollbacks are meant to leave no trace. The file lies beside an operator's
// directory, and the disk counts as intact while it exists. So whoever wipes the disk or rolls it back must remove it.
// It holds the operator's last grant, or is empty as after a power cut.
type intactFile string

func (f intactFile) exists() bool {
	_, err := os.Stat(string(f))
	return err == nil
}

// vouch leaves the file there, without a grant.
func (f intactFile) vouch() error { return os.WriteFile(string(f), nil, 0o644) }

func (f intactFile) grant() *node.Grant {
	var last node.Grant
	if text, err := os.ReadFile(string(f)); err != nil || json.Unmarshal(text, &last) != nil {
		return nil
	}
	return &last
}

// noteProven returns an operator's Config.Proven. It overwrites the file in place, which does not wait for a busy disk as a rename may.
func (f intactFile) noteProven(log *slog.Logger) func(*node.Grant) {
	const size = 512
	return func(grant *node.Grant) {
		var text []byte
		if grant != nil && !grant.Pending { // The file would vouch for the disk.
			text, _ = json.Marshal(grant)
		} else if !f.exists() {
			return
		}
		file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_CREATE, 0o644)
		if err == nil {
			_, err = fmt.Fprintf(file, "%-*s", size, text)
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			log.Error("the grant cannot be noted", "err", err)
		}
	}
}
