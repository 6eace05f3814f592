package updates

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/memo"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// This file keeps an update from being replayed to a second server. An update that saves nothing leaves no trace in the
// ledger, so that server could not tell a copy from a new update. Therefore only one server at a time, the secret's
// holder, judges that secret's updates to a name, and the edited record's memo says which. A server that takes a secret
// over refuses all that was signed before, since the previous holder may have judged it.

const (
	memoMember = "updates"
	// defaultIdle is how long a holder must have saved nothing before another server may take its secret over. Without
	// that wait, two busy servers would take it from each other for ever, and neither would save anything.
	defaultIdle = 15 * time.Second
)

var identityFormat = disk.Format{Kind: "server-id", Version: 1}

// An identity stands for a server in a memo. It lasts as long as the server's directory.
type identity string

func (id *identity) Code(c *codec.Codec) { c.String((*string)(id), 64) }

func openIdentity(dir disk.FS) (identity, error) {
	id := identity(rand.Text()[:8])
	if found, err := identityFormat.Read(dir, &id); found || err != nil {
		return id, err
	}
	return id, identityFormat.Write(dir, &id)
}

// tag returns the short MAC by which a memo refers to a secret. A memo is public, so it must not give the secret's name
// away.
func (s *secret) tag() string { return fmt.Sprintf("%x", s.MAC([]byte("ark/update-stamp"))[:4]) }

// A holding is a memo's entry for one server and the secrets that it holds. Its times are in seconds since 1970.
type holding struct {
	Secrets string `json:"secrets"` // their tags, with spaces between
	Taken   uint64 `json:"taken,omitempty"`
	// Signed is the newest time of signing among the updates that this server has saved. A successor uses it to refuse
	// older updates, even if its own clock has been set back.
	Signed uint64 `json:"signed,omitempty"`
}

// isBusy reports whether the holder has written lately. A time far ahead came from a wrong clock, and says nothing.
func (h holding) isBusy(idle time.Duration) bool {
	return time.Since(time.Unix(int64(max(h.Taken, h.Signed)), 0)).Abs() < idle
}

type holders map[identity]holding

func holdersIn(r *record.Record) holders {
	var found holders
	if !memo.Get(r.Memo, memoMember, &found) || found == nil {
		return holders{}
	}
	return found
}

// of returns a secret's holder, or "".
func (hs holders) of(tag string) identity {
	for id, h := range hs {
		if slices.Contains(strings.Fields(h.Secrets), tag) {
			return id
		}
	}
	return ""
}

// give makes a server the holder of a secret.
func (hs holders) give(tag string, to identity) {
	own := hs[to]
	if from := hs.of(tag); from != "" {
		former := hs[from]
		own.Signed, own.Taken = max(own.Signed, former.Signed), uint64(time.Now().Unix())
		rest := slices.DeleteFunc(strings.Fields(former.Secrets), func(other string) bool { return other == tag })
		if former.Secrets = strings.Join(rest, " "); len(rest) == 0 {
			delete(hs, from)
		} else {
			hs[from] = former
		}
	}
	own.Secrets = strings.TrimSpace(own.Secrets + " " + tag)
	hs[to] = own
}

// A floor is the time of signing up to which a secret's updates to a name must be refused, because another server or an
// earlier run may have judged them.
type floor struct {
	isOthers bool      // another server held the secret at the last look
	taken    time.Time // when this run found that it had taken the secret over
	signed   uint64    // holding.Signed, at that time or at this run's first look
}

// floors are a name's, by the tags of the secrets.
type floors map[string]*floor

// look updates the floors of some secrets from the holders in a certified memo.
func (fs floors) look(hs holders, self identity, secrets Secrets) {
	for _, secret := range secrets {
		holder, f := hs.of(secret.tag()), fs[secret.tag()]
		switch {
		case holder != "" && holder != self:
			fs[secret.tag()] = &floor{isOthers: true}
		case f == nil:
			fs[secret.tag()] = &floor{signed: hs[holder].Signed}
		case f.isOthers:
			fs[secret.tag()] = &floor{taken: time.Now(), signed: hs[holder].Signed}
		}
	}
}

var errOthersSecret = errors.New("another server has been using this secret for this name: give each server its own")

// admit returns an error unless this server may judge an update. If the secret has no busy holder, it makes this server
// the holder in hs, which must be saved before the update is answered.
func (s *Server) admit(u *update, hs holders, fs floors) error {
	if len(u.changes) == 0 { // It changes nothing, so a replay could do no harm.
		return nil
	}
	tag := u.signer.tag()
	holder, f := hs.of(tag), fs[tag]
	if holder == "" || holder != s.id && !hs[holder].isBusy(s.cfg.idle) {
		hs.give(tag, s.id)
	}
	if f.isOthers {
		return errOthersSecret
	} else if u.signed <= max(f.signed, secondOf(f.taken)) {
		return fmt.Errorf("%w: it was signed before this server came to hold its secret", errForgotten)
	}
	return nil
}

// secondOf returns the time of a moment of this run, in seconds since 1970, by the clock as it is set now. It is 0 for
// the zero time. If the clock was ahead at that moment, as before a machine's first contact with NTP, its reading then
// would keep updates out.
func secondOf(moment time.Time) uint64 {
	if moment.IsZero() {
		return 0
	}
	now := time.Now()
	return uint64(now.Add(-now.Sub(moment)).Unix())
}
