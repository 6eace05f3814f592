// Package config reads the TOML files of operators and mirrors. deploy/operator.toml explains each setting.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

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
	// Archive is a second directory, to which the ledger's old segments are moved.
	Archive string `toml:"archive,omitempty"`
	// Sponsors is the file that lists the seat's sponsors, if that is not DefaultSponsors.
	Sponsors string `toml:"sponsors,omitempty"`
	// RevokedRelays are the public keys of this seat's mirrors whose warrants the operator ignores.
	RevokedRelays []string `toml:"revoked_relays,omitempty"`
	// Admin is the address at which a monitor can read the metrics and probes. It is off by default because that port
	// asks for no credentials. Give every operator in production a private address for it.
	Admin string `toml:"admin"`
	// ReserveMiB touches memory at the start, so that a rush does not wait for a virtual machine's host to back it. On
	// the first core it took the p99 from 2,851 to 582 ms and the refused claims from 45,421 to none, in one run each
	// (journal/bottlenecks.md). It is off by default because it holds that memory for good, and a gigabyte added 2.5 s
	// to each start. Set it before a landrush.
	ReserveMiB int `toml:"reserve_mib"`
	// VectorCurves checks owners' signatures and makes key exchanges with AVX-512 IFMA, which takes a hostile claim
	// from 102 to 45 µs of a core (journal/headroom.md). It is off by default because that code is this project's own,
	// and no outsider has reviewed it. A wrong verdict would make this operator one of the four faulty ones. Turn it on
	// if the processor would otherwise be too small for the roster's rates.
	VectorCurves bool         `toml:"vector_curves,omitempty"`
	Log          Log          `toml:"log"`
	Limits       admit.Limits `toml:"limits"`
}

// Log says what is logged, and how.
type Log struct {
	// Level only chooses how much is logged. Debug is off because it says much; turn it on to follow a fault.
	Level  slog.Level `toml:"level"`
	Format string     `toml:"format"`
}

// Default holds the settings that a file may leave out.
func Default() Operator { return Operator{Log: Log{Format: "text"}, Limits: admit.Default()} }

// ReadOperator reads and checks an operator's file. Paths in it are relative to the file, and may use $VARIABLES and begin with ~/.
func ReadOperator(path string) (Operator, error) { return readOperator(path, true) }

// ReadOperatorWithoutKey is for a command that has no use for the key, and so needs no variable that the key's path has.
func ReadOperatorWithoutKey(path string) (Operator, error) { return readOperator(path, false) }

func readOperator(path string, needsKey bool) (Operator, error) {
	c := Default()
	if err := decode(path, &c); err != nil {
		return c, err
	}
	p := problems{path: path}
	for _, s := range []setting[*string]{{"genesis", &c.Genesis}, {"key", &c.Key}, {"data", &c.Data}} {
		p.require(*s.value != "", "%s is missing: give its path", s.name)
		if needsKey || s.value != &c.Key {
			*s.value = p.resolve(s.name, *s.value)
		}
	}
	if c.Sponsors != "" {
		c.Sponsors = p.resolve("sponsors", c.Sponsors)
	}
	if c.Keep != "" {
		c.Keep = p.resolve("keep", c.Keep)
	} else if data, err := filepath.Abs(c.Data); err == nil {
		c.Keep = data + ".keep"
	}
	p.require(!within(c.Keep, c.Data), "keep is %s, inside the data directory, which it must outlive: give another directory", c.Keep)
	if c.Archive != "" {
		c.Archive = p.resolve("archive", c.Archive)
		p.require(!within(c.Archive, c.Data), "archive is %s, inside the data directory: give another directory", c.Archive)
	}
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

// resolve expands the path that a setting names, and reports a problem if any part cannot be expanded. A variable that
// is not set would otherwise leave a different path, such as /0 for $ARK_DATA/0, and an operator that starts on an
// empty directory has lost its memory.
func (p *problems) resolve(setting, written string) string {
	p.require(written == strings.TrimSpace(written) && !strings.ContainsFunc(written, unicode.IsControl),
		"%s is %q, with a space at one end or a control character: write a path that has backslashes in single quotes", setting, written)
	p.require(!unexpandable.MatchString(written), "%s is %q, which would not be expanded: write $NAME, ${NAME} or ~/", setting, written)
	path := written
	if path == "~" || strings.HasPrefix(path, "~/") {
		literal := filepath.Join(filepath.Dir(p.path), path)
		_, err := os.Lstat(literal)
		p.require(err != nil, "%s is %q, which means the home directory, but %s exists: write %q to use that, or move it", setting, written, literal, "./"+written)
		path = "${HOME}" + path[1:]
	}
	path = os.Expand(path, func(name string) string {
		value := os.Getenv(name)
		if value == "" && setting == "key" && name == "CREDENTIALS_DIRECTORY" {
			// Outside a systemd service this variable is not set. The key that systemd would copy there lies beside the
			// configuration.
			value, _ = filepath.Abs(filepath.Dir(p.path))
		}
		p.require(value != "", "%s is %q, but $%s is not set, or is empty: set it, or write the path out", setting, written, name)
		return cmp.Or(value, "$"+name)
	})
	p.require(!strings.HasPrefix(path, "~") || strings.HasPrefix(written, "~"), "%s is %q, which comes to %s: give the variable a whole path", setting, written, path)
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(p.path), path)
}

// unexpandable matches what a shell or Windows would expand, and os.Expand would drop or leave as it is.
var unexpandable = regexp.MustCompile(`^~[^/]|\$\{\}|\$\{[^}]*$|\$\(|%\w+%`)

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
