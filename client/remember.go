package client

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/heard"
)

// NoMemory, as Config.Memory, keeps a Client from reading or writing any file. It is not the default, since a program would then trust
// retired keys after each restart. Give it if the program stores the changes itself, for Config.RosterChanges, or has to act as a
// newcomer. See journal/bugs/go-program-forgets-rosters.md.
const NoMemory = "-"

// openMemory gives cfg.Memory its default, takes v through the changes that are stored there, and checks that more can be stored.
// That is checked now, while somebody is watching, since the next change of roster may be months away.
func (cfg *Config) openMemory(v *cert.Verifier) error {
	if cfg.Memory == NoMemory {
		return nil
	}
	var err error
	if cfg.Memory != "" {
		err = files.MakeDir(heard.Dir(cfg.Memory, v.ID()))
	} else if cfg.Memory = heard.DefaultRoot(); cfg.Memory == "" {
		err = errors.New("this process has no home")
	}
	if err == nil {
		err = heard.CheckWritable(cfg.Memory, v.ID())
	}
	if err != nil {
		return fmt.Errorf("client: changes of roster cannot be remembered, so retired keys would be trusted after a restart: %w. "+
			"Name a lasting directory in $ARK_HOME or Config.Memory, or set that to client.NoMemory", err)
	}
	if _, err := heard.Recall(cfg.Memory, v); err != nil {
		return fmt.Errorf("client: its memory of rosters: %w", err)
	}
	return nil
}

// keepRemembering is follow.Remember for cfg.Memory.
func (cfg Config) keepRemembering(v *cert.Verifier) (stop func() error) {
	if cfg.Memory == NoMemory {
		return func() error { return nil }
	}
	return follow.Remember(v, cfg.store, func(err error) {
		slog.Warn("until the .ark roster can be stored, a restart would trust retired keys", "err", err)
	})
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
