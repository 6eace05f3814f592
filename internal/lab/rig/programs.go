package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Run runs a command to its end. If that fails, the error has its output.
func Run(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", cmd.Args, err, out)
	}
	return nil
}

// Build compiles one of the repository's programs, such as "arklab", to a path. Edits, which may be nil, has the text that is to stand
// in for each of some source files.
func Build(ctx context.Context, program, path string, edits map[string]string) error {
	args := []string{"build", "-o", path}
	if len(edits) > 0 {
		dir, err := os.MkdirTemp("", "ark-edits-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		overlay, err := writeOverlay(dir, edits)
		if err != nil {
			return err
		}
		args = append(args, "-overlay", overlay)
	}
	if err := Run(exec.CommandContext(ctx, "go", append(args, "github.com/ark-registry/ark/cmd/"+program)...)); err != nil {
		return fmt.Errorf("building %s (run this in the repository): %w", program, err)
	}
	return nil
}

// writeOverlay writes edited files into dir, and returns the file that has the go command read those in place of the originals.
func writeOverlay(dir string, edits map[string]string) (overlay string, err error) {
	replace := map[string]string{}
	for file, text := range edits {
		edited := filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(file)))
		replace[file], err = edited, errors.Join(err, os.WriteFile(edited, []byte(text), 0o644))
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings can always be encoded.
	overlay = filepath.Join(dir, "overlay.json")
	return overlay, errors.Join(err, os.WriteFile(overlay, list, 0o644))
}
