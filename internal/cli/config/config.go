// Package config reads the TOML files of operators and mirrors. deploy/operator.toml explains each setting.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/ark-registry/ark/internal/net/admit"
)

// Operator configures one shard of one operator.
type Operator struct {
	Genesis string `toml:"genesis"`
	Key     string `toml:"key"`
	Data    string `toml:"data"`
	Keep    string `toml:"keep,omitempty"`
	Shard   int    `toml:"shard"`
	Listen  string `toml:"listen"`
	// RevokedRelays are the public keys of this seat's mirrors whose warrants the operator ignores.
	RevokedRelays []string `toml:"revoked_relays,omitempty"`
	// Admin lets a monitor read the metrics and probes. It is off because that port asks for no credentials. Give every operator in
	// production a private address for it. No gain was measured, and no journal entry discusses it.
	Admin string `toml:"admin"`
	// ReserveMiB touches memory at the start, so that a rush does not wait for a virtual machine's host to back it. On the first core it
	// took the p99 from 2,851 to 582 ms and the refused claims from 45,421 to none, in one run each (journal/bottlenecks.md). It is off
	// because it holds that memory for good, and a gigabyte added 2.5 s to each start. Set it before a landrush.
	ReserveMiB int          `toml:"reserve_mib"`
	Log        Log          `toml:"log"`
	Limits     admit.Limits `toml:"limits"`
}

// Log says what is logged, and how.
type Log struct {
	// Level only chooses how much is logged. Debug is off because it says much; turn it on to follow a fault. No gain was measured, and no
	// journal entry discusses it.
	Level  slog.Level `toml:"level"`
	Format string     `toml:"format"`
}

// Default holds the settings that a file may leave out.
func Default() Operator { return Operator{Log: Log{Format: "text"}, Limits: admit.Default()} }

// ReadOperator reads and checks an operator's file. Paths in it are relative to the file, and may use $VARIABLES.
func ReadOperator(path string) (Operator, error) {
	c := Default()
	if err := decode(path, &c); err != nil {
		return c, err
	}
	p := problems{path: path}
	for _, s := range []setting[*string]{{"genesis", &c.Genesis}, {"key", &c.Key}, {"data", &c.Data}} {
		p.require(*s.value != "", "%s is missing: give its path", s.name)
		*s.value = resolve(*s.value, path)
	}
	if c.Keep != "" {
		c.Keep = resolve(c.Keep, path)
	} else if data, err := filepath.Abs(c.Data); err == nil {
		c.Keep = data + ".keep"
	}
	p.require(!within(c.Keep, c.Data), "keep is %s, inside the data directory, which it must outlive: give another directory", c.Keep)
	p.require(c.Shard >= 0, "shard cannot be negative")
	p.require(c.ReserveMiB >= 0 && c.ReserveMiB <= 1<<16, "reserve_mib is %d: give 0 to 65536", c.ReserveMiB)
	p.require(isAddr(c.Listen), `listen is %q: give host:port, such as ":7400"`, c.Listen)
	p.require(c.Admin == "" || isAddr(c.Admin), `admin is %q: give host:port, such as "127.0.0.1:9400"`, c.Admin)
	p.require(c.Log.Format == "text" || c.Log.Format == "json", `log.format is %q: use "text" or "json"`, c.Log.Format)
	p.limits(c.Limits)
	return c, errors.Join(p.found...)
}

// ReadLimits reads a file that holds only a [limits] table.
func ReadLimits(path string) (admit.Limits, error) {
	file := struct {
		Limits admit.Limits `toml:"limits"`
	}{admit.Default()}
	if err := decode(path, &file); err != nil {
		return file.Limits, err
	}
	p := problems{path: path}
	p.limits(file.Limits)
	return file.Limits, errors.Join(p.found...)
}

func decode(path string, into any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	err = toml.NewDecoder(f).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s: unknown setting\n%s", path, unknown.String())
	}
	if wrong, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := wrong.Position()
		return fmt.Errorf("%s:%d: cannot read this\n%s", path, line, wrong.String())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// resolve expands a path that is named in a file.
func resolve(path, file string) string {
	if path = os.ExpandEnv(path); filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

func within(path, dir string) bool {
	path, _ = filepath.Abs(path)
	dir, _ = filepath.Abs(dir)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

func isAddr(addr string) bool {
	_, port, err := net.SplitHostPort(addr)
	return err == nil && port != ""
}

type setting[T any] struct {
	name  string
	value T
}

// problems gathers all that is wrong with a file, so that it can be mended in one go.
type problems struct {
	path  string
	found []error
}

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		p.found = append(p.found, fmt.Errorf("%s: %s", p.path, fmt.Sprintf(format, args...)))
	}
}

func (p *problems) limits(l admit.Limits) {
	for _, s := range []setting[float64]{
		{"connections", float64(l.Connections)}, {"connections_per_source", float64(l.ConnectionsPerSource)},
		{"claims_per_source", l.Claims}, {"updates_per_source", l.Updates}, {"lookups_per_source", l.Lookups},
		{"requests_per_source", l.Requests}, {"bytes_per_source", l.Bytes}, {"catch_up_bytes", l.CatchUpBytes},
		{"buffer_bytes", float64(l.BufferBytes)}, {"handshakes_per_core", l.Handshakes},
	} {
		p.require(s.value >= 1, "limits.%s must be at least 1; leave it out for the default", s.name)
	}
	p.require(l.ReplyBytes == 0 || l.ReplyBytes >= 1<<16, "limits.reply_bytes must be at least 65536; leave it out to follow the roster's rules")
}
