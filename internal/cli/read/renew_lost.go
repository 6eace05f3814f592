package read

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// A lostWrite is a saved write that a rescue did not carry over. Only its owner can say whether it is still wanted.
type lostWrite struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	File    string `json:"file"`
	// Submit is the command that sends the record again. It is empty if the name has gone another way since.
	Submit string `json:"submit,omitempty"`
}

// noteLost adds a write to the result, and returns the error that tells its owner what can be done.
func (r *renewal) noteLost(ctx context.Context, path string, old *record.Record) error {
	if r.inHome != "" {
		if err := r.app.Files(r.client.Verifier()).Loosen(r.inHome, filepath.Base(path)); err != nil {
			return err
		}
	}
	now, err := r.client.Lookup(ctx, old.Name)
	if err != nil {
		return exit.Errorf(exit.Unavailable, "%s cannot be renewed now: %w\nSee \"ark status\".", path, err)
	}
	lost := lostWrite{Name: old.Name, Version: old.Version, File: path, Submit: "ark submit " + shell.Quoted(path)}
	advice := "To submit it again: " + lost.Submit
	switch next := versionAfter(now.Record); {
	case next < old.Version:
		advice = fmt.Sprintf("To submit it again, once version %d is back: %s", old.Version-1, lost.Submit)
	case next > old.Version || now.Record != nil && now.Record.Digest() != old.Prev:
		lost.Submit = ""
		advice = fmt.Sprintf("The name has changed since. See \"ark lookup %s\", "+
			"and make the change again if you want it.", old.Name)
	}
	r.Lost = append(r.Lost, lost)
	return exit.Errorf(exit.Lost, "%s version %d was lost when the registry was rescued.\n%s\n"+
		"To give it up, remove %s", old.Name, old.Version, advice, path)
}

func versionAfter(newest *record.Record) uint64 {
	if newest == nil {
		return 1
	}
	return newest.Version + 1
}
