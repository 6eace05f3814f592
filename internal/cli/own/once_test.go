package own

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// A modelled is a request with a word of its own. In the model it happens once at most.
type modelled struct {
	verb, host string
	to         int // the party that a claim or a transfer gives the name to
	args       []string

	version uint64 // that it has made, or 0
	signer  int    // the party that has signed that version
	// unchangedAt has the versions at which a run with other keys has found nothing to do. Its home repeats that result.
	unchangedAt []uint64
}

// onceModel is shop.ark as the requests that have happened leave it.
type onceModel struct {
	version uint64
	owner   int // a party, or -1
	hosts   []string
}

// apply makes a request that has yet to happen, and reports whether the party may.
func (m *onceModel) apply(r *modelled, party int) bool {
	isClaim := r.verb == "claim"
	isIdleClaim := isClaim && m.owner == r.to && slices.Equal(m.hosts, []string{r.host})
	if isClaim && (party != r.to || m.owner >= 0 && !isIdleClaim) || !isClaim && m.owner != party {
		return false
	}
	switch r.verb {
	case "claim":
		m.owner, m.hosts = r.to, []string{r.host}
	case "set":
		m.hosts = []string{r.host}
	case "add":
		if !slices.Contains(m.hosts, r.host) {
			m.hosts = append(m.hosts, r.host)
		}
	case "remove":
		m.hosts = slices.DeleteFunc(m.hosts, func(host string) bool { return host == r.host })
	case "transfer":
		m.owner = r.to
	default:
		m.owner, m.hosts = -1, nil
	}
	m.version++
	r.version, r.signer = m.version, party
	return true
}

// Each of two parties has two keys, of which either may sign. Requests are made as commands and as rows, and are repeated
// at random from three homes with any key, while the name is edited, sold, released and claimed again. There are few hosts,
// so many a request has nothing to do.
func TestEachRequestHappensOnceWhateverIsRetriedWhereAndWithWhichKey(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 16, 23, 25} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playRequests(t, rand.New(rand.NewPCG(seed, 0)), 120) })
	}
}

func playRequests(t *testing.T, random *rand.Rand, steps int) {
	u := clitest.NewUser(t)
	homes, c := []*clitest.User{u, u.Elsewhere(), u.Elsewhere()}, u.Cluster.Client()
	key := func(party, n int) string { return u.File(fmt.Sprint("party", party, "-", n, ".key")) }
	for i := range 4 {
		u.Want(exit.OK, "keygen", key(i/2, i%2))
	}
	model, requests := onceModel{owner: -1}, []*modelled{}
	for step := range steps {
		if len(requests) == 0 || random.IntN(2) == 0 {
			r := &modelled{host: fmt.Sprint("h", random.IntN(2)), to: random.IntN(2), verb: "claim"}
			if model.owner >= 0 {
				r.verb = []string{"claim", "set", "add", "remove", "transfer", "transfer", "release"}[random.IntN(7)]
			}
			r.spell(u, fmt.Sprint("word", step), key(r.to, 0)+","+key(r.to, 1), random.IntN(2) == 0)
			requests = append(requests, r)
		} else { // The last request is the one that runs.
			requests = append(requests, requests[random.IntN(len(requests))])
		}
		r, party := requests[len(requests)-1], max(model.owner, 0)
		if r.verb == "claim" {
			party = r.to
		} else if random.IntN(4) == 0 {
			party = random.IntN(2)
		}
		home := homes[random.IntN(len(homes))]
		code, said := home.Ark(slices.Concat(r.args, []string{"--key", key(party, random.IntN(2)), "--json"})...)
		told := toldVersion(said)
		var isRight bool
		switch {
		case r.version != 0 && party == r.signer:
			isRight = (told == r.version || slices.Contains(r.unchangedAt, told)) && code == exit.OK
		case r.version != 0: // Other keys cannot tell, and must not be told that nothing has changed.
			if told == model.version && strings.Contains(said, `"unchanged"`) {
				r.unchangedAt = append(r.unchangedAt, told)
			}
			isTrue := told == r.version || slices.Contains(r.unchangedAt, told)
			isRight = code == exit.Lost && strings.Contains(said, "may have made") || isTrue && code == exit.OK
		case r.verb == "claim" && r.args[0] == "bulk" && code != exit.OK && strings.Contains(said, `"earlier": true`):
			isRight = true // A row that has lost stays lost in its home.
		case model.apply(r, party):
			isRight = told == r.version && code == exit.OK && !strings.Contains(said, `"earlier"`)
		default:
			isRight = code != exit.OK
		}
		var version uint64
		var hosts []string
		if now := clitest.Must(c.Lookup(t.Context(), "shop")).Record; now != nil {
			for line := range strings.Lines(string(now.Data)) {
				hosts = append(hosts, strings.Fields(line)[0])
			}
			version = now.Version
		}
		if !isRight || version != model.version || !slices.Equal(hosts, model.hosts) {
			t.Fatalf("step %d: party %d runs %+v, which exits with %d. The name has version %d and %v, and the model %+v:\n%s",
				step, party, *r, code, version, hosts, model, said)
		}
	}
}

// spell gives a request the arguments of a single command or, where there is one, of a job with one row.
func (r *modelled) spell(u *clitest.User, word, keys string, asRow bool) {
	keys, line := strings.ReplaceAll(keys, ".key", ".pub"), r.host+" A 192.0.2.1"
	flags := map[string][]string{
		"claim": {"--owner", keys, "--threshold", "1"}, "set": {"--force"}, "release": {"--yes"},
		"transfer": {"--to", keys, "--threshold", "1", "--yes"},
	}[r.verb]
	switch hasData := r.verb != "transfer" && r.verb != "release"; {
	case asRow && r.verb == "transfer":
		r.args = []string{"bulk", r.verb, writeText(u.File(word+".csv"), "shop\n")}
	case asRow && (r.verb == "claim" || r.verb == "set"):
		r.args = []string{"bulk", r.verb, writeText(u.File(word+".csv"), "name,data\nshop,"+line)}
	case hasData:
		r.args = []string{r.verb, "shop", line}
	default:
		r.args = []string{r.verb, "shop"}
	}
	r.args = slices.Concat(r.args, flags, []string{"--job", word})
}

// toldVersion returns the version in the JSON result of a command or of a job with one row, or 0.
func toldVersion(said string) uint64 {
	var result struct {
		Record struct{ Version uint64 }
		Rows   []struct{ Version uint64 }
	}
	_, text, _ := strings.Cut("\n"+said, "\n{")
	if json.NewDecoder(strings.NewReader("{" + text)).Decode(&result); len(result.Rows) > 0 {
		return result.Rows[0].Version
	}
	return result.Record.Version
}
