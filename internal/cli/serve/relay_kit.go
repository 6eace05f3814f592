package serve

import (
	"archive/tar"
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/deploy"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/store/files"
)

// plainAddr matches an address that can stand in a unit and in a file's name.
var plainAddr = regexp.MustCompile(`^([\w.-]+|\[[0-9a-fA-F:.]+\]):[0-9]{1,5}$`)

// relayName is the beginning of the names of a relay's kit, and of its warrant at the operator.
func relayName(addr string) string {
	return "relay-" + strings.NewReplacer(":", "-", "[", "", "]", "").Replace(strings.ToLower(addr))
}

func (in *installation) kitPath(addr string) string {
	return filepath.Join(in.kits, relayName(addr)+".tar")
}

func warrantPath(addr string) string {
	return filepath.Join(home.SystemDir, renewedDir, relayName(addr)+warrantSuffix)
}

func (in *installation) planRelays(given []string) error {
	for _, text := range given {
		f := certifyFlags{days: defaultWarrantDays}
		f.addr, f.url, _ = strings.Cut(text, "=")
		if !plainAddr.MatchString(f.addr) || f.check() != nil {
			return fmt.Errorf("--relay %s: write it as in m1.example.no:7300, or m1.example.no:7300=https://m1.relays.example.no", text)
		}
		if slices.ContainsFunc(in.relays, func(other certifyFlags) bool { return relayName(other.addr) == relayName(f.addr) }) {
			return fmt.Errorf("--relay %s is given twice", f.addr)
		}
		if _, err := os.Lstat(in.kitPath(f.addr)); err == nil && !in.has(warrantPath(f.addr)) {
			return fmt.Errorf("%s exists, and is never overwritten. Delete it, or choose other --kits", in.kitPath(f.addr))
		}
		in.relays = append(in.relays, f)
	}
	return nil
}

// makeKits makes the kit of each relay that has no warrant here yet, and returns their paths.
func (a *App) makeKits(in *installation) (kits []string, _ error) {
	kits = []string{}
	for _, relay := range in.relays {
		renewed := in.at(warrantPath(relay.addr))
		if in.has(warrantPath(relay.addr)) {
			a.Notef("%s has had its kit. To give it a new key, delete %s first.", relay.addr, renewed)
			continue
		}
		kit, warrant, err := in.kit(relay)
		if err != nil {
			return nil, err
		}
		if err := makeReadableDir(filepath.Dir(renewed)); err != nil {
			return nil, err
		}
		if err := files.Create(in.kitPath(relay.addr), kit, 0o600); err != nil {
			return nil, err
		}
		if err := files.Create(renewed, warrant, 0o644); err != nil {
			return nil, err
		}
		kits = append(kits, in.kitPath(relay.addr))
	}
	return kits, nil
}

// kit returns an archive of all that a relay needs, and its warrant's file. The archive has no entries for the system's
// directories, whose modes tar would change. It has one for ours, which the relay must read whatever root's umask is.
func (in *installation) kit(relay certifyFlags) (archive, warrant []byte, _ error) {
	key, keyText, err := keyfile.New()
	if err != nil {
		return nil, nil, err
	}
	warrant = relay.sign(in.registry.ID(), in.key, key.Public()).text()
	var kit bytes.Buffer
	w := tar.NewWriter(&kit)
	if err := w.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: home.SystemDir[1:] + "/", Mode: 0o755, ModTime: time.Now().Truncate(time.Second)}); err != nil {
		return nil, nil, err
	}
	for _, file := range append(slices.Clone(in.public),
		placed{home.SystemDir + "/relay.key", keyText, 0o600},
		placed{home.SystemDir + "/relay.warrant", warrant, 0o644},
		placed{unitDir + "/ark-relay.service", []byte(relayUnit(relay.addr)), 0o644},
		placed{"/etc/sysusers.d/ark-relay.conf", []byte(deploy.Users), 0o644},
	) {
		header := &tar.Header{Name: file.path[1:], Mode: int64(file.mode), Size: int64(len(file.content)), ModTime: time.Now().Truncate(time.Second)}
		if err := w.WriteHeader(header); err != nil {
			return nil, nil, err
		}
		if _, err := w.Write(file.content); err != nil {
			return nil, nil, err
		}
	}
	err = w.Close()
	return kit.Bytes(), warrant, err
}

// relayUnit is the mirror's unit with a key and a warrant. Only root may read the key, and systemd gives the service a copy.
func relayUnit(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return strings.NewReplacer(
		"# A public mirror.", "# A relay, in place of ark-mirror.service.",
		"Description=.ark mirror\n", "Description=.ark relay\nConflicts=ark-mirror.service\n",
		"--listen :7300", "--key ${CREDENTIALS_DIRECTORY}/relay.key --warrant /etc/ark/relay.warrant --listen :"+port,
		"User=ark-mirror\n", "User=ark-mirror\nLoadCredential=relay.key:/etc/ark/relay.key\n",
	).Replace(anyArk(deploy.MirrorUnit))
}
