package client

import (
	"errors"
	"fmt"
	"os"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/heard"
	"github.com/ark-registry/ark/record"
)

// NoMemory, as Config.Memory, keeps a Client from reading or writing any file. It is not the default, since a program would then trust
// retired keys after each restart. Give it if the program stores the changes itself, for Config.RosterChanges, or has to act as a
// newcomer. See journal/bugs/go-program-forgets-rosters.md.
const NoMemory = "-"

// defaultMemory returns the home of the ark command, or NoMemory if this process has none that it may read.
func defaultMemory(registry record.Digest) string {
	root := heard.DefaultRoot()
	if _, err := os.ReadDir(heard.Dir(root, registry)); root == "" || err != nil && !errors.Is(err, os.ErrNotExist) {
		return NoMemory
	}
	return root
}

// newVerifier returns a Verifier that knows all the changes of roster that cfg names, and that stores each new one in cfg.Memory before
// it follows it. The function stores them once more, and says why it cannot.
func (cfg Config) newVerifier() (_ *cert.Verifier, remember func() error, _ error) {
	v, err := cert.NewReader(cfg.Genesis, cfg.HandedChanges...)
	if err != nil {
		return nil, nil, err
	}
	if cfg.Memory == "" {
		cfg.Memory = defaultMemory(v.ID())
	} else if cfg.Memory != NoMemory {
		err = files.MakeDir(heard.Dir(cfg.Memory, v.ID()))
	}
	if cfg.Memory == NoMemory {
		return v, func() error { return nil }, v.Recall(cfg.RosterChanges...)
	}
	if err == nil {
		_, err = heard.Recall(cfg.Memory, v)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("client: its memory of rosters: %w", err)
	}
	v.Keep(func(changes []*cert.Certified) error {
		_ = cfg.store(changes) // To refuse the change would leave the Client with retired keys. Close tries again.
		return nil
	})
	return v, func() error { return cfg.store(v.Heard()) }, v.Recall(cfg.RosterChanges...)
}

// store adds changes to cfg.Memory, which other Clients may have added to meanwhile.
func (cfg Config) store(changes []*cert.Certified) error {
	stored, _ := cert.NewReader(cfg.Genesis, cfg.HandedChanges...) // Dial has verified them.
	memory, err := heard.Recall(cfg.Memory, stored)
	if err == nil {
		err = memory.Add(changes, func() {})
	}
	if err != nil && !errors.Is(err, cert.ErrForked) {
		return fmt.Errorf("client: the changes of roster cannot be remembered: %w", err)
	}
	return nil
}
