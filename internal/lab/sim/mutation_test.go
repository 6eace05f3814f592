package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var mutate = flag.Bool("mutate", false, "build the simulator with each mutation, and demand that it fails (some minutes)")

// A mutation breaks the production code on purpose. Its edits are pairs: some text in the file, and what replaces it.
type mutation struct {
	name, file string
	edits      []string
}

const rules, closing = "internal/core/agree/slot.go", "internal/core/membership/closing.go"

var mutations = []mutation{
	{"voting twice", rules, []string{"s.active, s.current = true, max(s.current, e.Round)\n\ts.note(e)",
		"s.active, s.current = true, max(s.current, e.Round)\n\tif e.Kind != cert.Vote {\n\t\ts.note(e)\n\t}"}},
	{"endorsing without a proof", rules, []string{"func (s *Slot) endorse(h Host) {",
		"func (s *Slot) endorse(h Host) {\n\tif r := s.round(s.current); !r.endorsed && r.votes.heard.Len() >= s.view.Size.Quorum() {\n" +
			"\t\tif d, _ := r.votes.leader(r.votes.heard); !d.IsZero() && h.Holds(d) {\n\t\t\ts.say(h, cert.Endorsement, d)\n\t\t}\n\t}"}},
	{"ignoring the lock", rules, []string{" && s.mayVote(digest)", ""}},
	{"unlocking on an old proof", rules, []string{" && proof.Round > s.lock.Round", ""}},
	{"endorsing a round already left", rules, []string{
		"s.proof.Round == s.current && !s.round(s.current).endorsed", "!s.round(s.proof.Round).endorsed",
		"s.say(h, cert.Endorsement, s.proof.Digest)",
		"e := cert.Entry{Kind: cert.Endorsement, Round: s.proof.Round, Slot: s.ID, Digest: s.proof.Digest}\n\t\ts.note(&e)\n\t\th.Say(e)"}},
	{"keeping the old lock round", rules, []string{"r.endorsed, s.lock = true, *e",
		"if r.endorsed = true; s.lock.Digest.IsZero() {\n\t\t\ts.lock = *e\n\t\t}\n\t\ts.lock.Digest = e.Digest"}},
	{"forgetting the lock in a restart", rules, []string{"max(s.current, e.Round)\n\ts.note(e)", "max(s.current, e.Round)\n\ts.note(e)\n\ts.lock = cert.Entry{}"}},
	{"dropping eligibility", "internal/core/agree/progress.go", []string{"return e.any || slices", "return true || slices"}},
	{"recovery without the incarnation lists", "cert/quorum.go", []string{" && !a.Outdates(b) && !b.Outdates(a)", ""}},
	{"recovery without the barrier", "internal/core/membership/recovery.go", []string{" && m.host.Floor() >= p.barrier.frame", ""}},
	{"recovery without the checkpoint", "internal/core/membership/recovery.go", []string{"m.host.LedgerReady(c.checkpoint)", "true"}},
	{"a laggard that judges retired keys alone", closing, []string{" && openTo.Len() >= m.size.Quorum()", " && openTo != 0"}},
	{"retired keys that count for ever", closing, []string{"m.open <= version && openTo.Len() >= m.size.Quorum()", "openTo.Len() >= 0"}},
	{"closing a roster alone", closing, []string{"settled.With(m.self).Len() < m.size.Quorum()", "settled.With(m.self) == 0"}},
	{"closing a roster before its checkpoint", closing, []string{"oldest = min(oldest, certificate.Members[0].Header.Roster)", ""}},
	{"a new key that trusts any directory", "internal/core/membership/rosters.go", []string{"outgoing == m.cfg.Key && m.state == wire.Live", "outgoing != m.cfg.Key || m.state == wire.Live"}},
	{"handing over a disk that no peer has vouched for", "internal/core/membership/rosters.go", []string{" && m.state == wire.Live", ""}},
	{"trusting an old disk", "internal/core/membership/headers.go", []string{"m.hearOwnHeader(h)", ""}},
	{"no fsync before signing", "internal/store/wal/wal.go", []string{"err := l.file.Sync()", "err := error(nil)"}},
	{"a quorum of 8", "roster/quorum.go", []string{"return int(n) - n.Liars()", "return int(n) - n.Liars() - 1"}},
	{"a read from 8 statements", "cert/lookup.go", []string{"vouchers.Len() < need", "vouchers.Len() < need-1"}},
	{"a read from an old checkpoint", "cert/lookup.go", []string{"s.Checkpoint <= a.Checkpoint.Number && ", ""}},
	{"statements that forget in a restart", "internal/core/node/restart.go", []string{"n.signer.Recall(*e)", ""}},
	{"an unchecked owner signature", "record/verify.go", []string{"return ErrBadSignature\n", "continue\n"}},
	{"a claim on the liars' word", "internal/core/node/offers.go", []string{"size.OneHonest()", "size.Liars()"}},
	{"an unchecked draft", "internal/core/node/draft.go", []string{" || update.Checkpoint != d.Checkpoint", ""}},
	{"an unchecked catch-up range", "internal/store/ledger/transfer.go", []string{"!ok || root != target.LogRoot", "!ok && root != target.LogRoot"}},
}

var firstFailure = regexp.MustCompile(`(?:-seed (\d+)|the attack worked) .*`)

// Without -mutate this only checks that each mutation still fits the code.
func TestMutationsAreCaught(t *testing.T) {
	if *mutate {
		if out, err := exec.Command("go", "test", "-run", "^TestAttack", ".").CombinedOutput(); err != nil {
			t.Fatalf("the attacks fail without a mutation too:\n%s", out)
		}
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlay := m.overlay(t)
			if !*mutate {
				return
			}
			// One after the other: a mutation can also derail an attack's script, and that is not catching it.
			var out []byte
			var failure [][]byte
			for _, tests := range []string{"^TestAttack", "^TestSeeds$"} {
				out, _ = exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", tests, ".", "-seeds", "20000", "-failures", "1").CombinedOutput()
				if failure = firstFailure.FindSubmatch(out); failure != nil {
					break
				}
			}
			if failure == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			if seed, err := strconv.ParseUint(string(failure[1]), 10, 64); err == nil && Run(seed, nil).Err != nil {
				t.Fatalf("seed %d fails without the mutation too", seed)
			}
			t.Logf("%s", failure[0])
		})
	}
}

// overlay writes the mutated file, and returns a file that has the go command use it in place of the real one.
func (m mutation) overlay(t *testing.T) string {
	path := must(filepath.Abs(filepath.Join("..", "..", "..", m.file)))
	source := string(must(os.ReadFile(path)))
	for i := 0; i < len(m.edits); i += 2 {
		if count := strings.Count(source, m.edits[i]); count != 1 {
			t.Fatalf("%s has %q %d times: bring the mutation up to date", m.file, m.edits[i], count)
		}
		source = strings.Replace(source, m.edits[i], m.edits[i+1], 1)
	}
	dir := t.TempDir()
	mutated, overlay := filepath.Join(dir, "mutated.go"), filepath.Join(dir, "overlay.json")
	replace := fmt.Appendf(nil, `{"Replace": %s}`, must(json.Marshal(map[string]string{path: mutated})))
	for name, data := range map[string][]byte{mutated: []byte(source), overlay: replace} {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
