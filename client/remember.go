package client

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/heard"
)

// NoMemory, as Config.Memory, keeps a Client from reading or writing any file. It is not the default, since a program would then trust
// retired keys after each restart. Give it if the program stores the changes itself, for Config.RosterChanges, or has to act as a
// newcomer. See journal/bugs/go-program-forgets-rosters.md.
const NoMemory = "-"

// storeAgainAfter is the pause between attempts to store a change of roster on a disk that has failed.
const storeAgainAfter = 5 * time.Second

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

// keepRemembering has v store each change of roster in cfg.Memory before it follows it. To refuse a change that cannot be stored would
// leave v with retired keys, so it is followed too, and the error is sent to failures. remember stores all the changes once more.
func (cfg Config) keepRemembering(v *cert.Verifier) (failures chan error, remember func() error) {
	if cfg.Memory == NoMemory {
		return nil, func() error { return nil }
	}
	failures = make(chan error, 1)
	v.Keep(func(changes []*cert.Certified) error {
		if err := cfg.store(changes); err != nil && len(failures) == 0 { // These calls do not overlap.
			failures <- err
		}
		return nil
	})
	return failures, func() error { return cfg.store(v.Heard()) }
}

// storeAgain logs each failure, and then tries to store the changes until that works or the Client is closed.
func (c *Client) storeAgain(failures <-chan error) {
	for {
		select {
		case <-c.pool.Ctx.Done():
			return
		case err := <-failures:
			slog.Warn("until the .ark roster can be stored, a restart would trust retired keys", "err", err)
			for err != nil && c.pool.Sleep(c.pool.Ctx, storeAgainAfter) == nil {
				err = c.remember()
			}
		}
	}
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
