package wide

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// rescuing are the episodes that end in a rescue.
var rescuing = []string{"rescue", "rescue-in-change", "five-old-disks", "five-snapshots"}

// rescue has five honest operators lose their disks at once. If it can be spared, a sixth is sometimes down, and takes no part.
func (s *script) rescue() {
	list, lostAt := s.honestSeats(tolerated+1+min(s.spare(), s.rng.IntN(2))), s.rec.Now()
	victims, absent := list[:tolerated+1], list[tolerated+1:]
	s.kill(s.ofSeats(list...)...)
	s.wipe(s.ofSeats(victims...)...)
	s.note("%v lose their disks, and %v are down", victims, absent)
	s.wait(2 * time.Second)
	s.followRescueRunbook(lostAt, victims, absent...)
}

// rescueInChange has the disks lost as soon as a change of roster is certified, while the shards are taking it up.
func (s *script) rescueInChange() {
	s.note("the rules are amended")
	s.changeRules(func() {
		s.rescue()
		s.start(s.all()...)
	})
}

// followRescueRunbook does what docs/recovery.md says, and leaves the operators ready to start. The liars take part as the honest
// do. The mirrors, the gateways and the clients are told nothing.
func (s *script) followRescueRunbook(lostAt time.Duration, forgetful []int, absent ...int) {
	e := event{Kind: kindRescue, Start: lostAt}
	parties := s.ofSeats(allBut(absent...)...)
	s.stop(parties...)
	for _, n := range s.allOperators() {
		n.tampered = true
	}
	prefix := fmt.Sprint("rescue-", e.Start.Milliseconds())
	planning := []string{"rescue", "plan"}
	for _, seat := range absent {
		planning = append(planning, "--lost", fmt.Sprint(seat))
	}
	codes := map[int][]string{}
	for _, n := range parties {
		survey := fmt.Sprintf("%s-%s.survey", prefix, n.name)
		codes[n.seat] = append(codes[n.seat], "--halt-code", s.halt(n, survey))
		planning = append(planning, survey, "--ledger", n.data())
	}
	var signed []string
	signers := slices.DeleteFunc(allBut(absent...), func(seat int) bool { return slices.Contains(s.liars, seat) })
	for _, seat := range signers[:seats-tolerated] {
		file, home := fmt.Sprintf("%s-%d.plan", prefix, seat), s.path("home-offline-%d", seat)
		s.do(s.ark(append(planning, "--out", file)...))
		s.do(s.ark(append([]string{"rescue", "sign", file, "--key", s.offlineKeyFile(seat), "--home", home}, codes[seat]...)...))
		signed = append(signed, file)
	}
	e.GivenUp = s.givenUp(signed[0])
	for _, n := range parties {
		s.do(s.at(n, s.ark(slices.Concat([]string{"rescue", "apply", "--config", s.configure(n)}, signed)...)))
		if n.lab {
			must(os.WriteFile(s.intactFile(n), nil, 0o644))
		}
	}
	s.rec.add(e)
	s.abandon(e.GivenUp)
	s.afterwards = func() { s.restoreFrozen(e.GivenUp, slices.Concat(forgetful, absent, s.liars)) }
	s.owed = rescuesKeepOrList
	s.note("a rescue is applied, which gives up writes of %d names", len(e.GivenUp))
}

// halt has a stopped operator write its survey, and returns the code that its party takes to the offline machine.
func (s *script) halt(n *node, survey string) string {
	var said struct {
		Code string `json:"halt_code"`
	}
	must(json.Unmarshal(get(s.at(n, s.ark("rescue", "halt", "--config", s.configure(n), "--out", survey, "--json")).Output()), &said))
	return said.Code
}

// givenUp returns the first version of each name that a plan lists as given up.
func (s *script) givenUp(planFile string) map[string]uint64 {
	var plan struct {
		Shards []struct {
			GivenUp []struct {
				Name    string
				Version uint64
			} `json:"given_up"`
		}
	}
	must(json.Unmarshal(get(s.ark("rescue", "sign", planFile, "--review", "--json").Output()), &plan))
	first := map[string]uint64{}
	for _, shard := range plan.Shards {
		for _, loss := range shard.GivenUp {
			if first[loss.Name] == 0 || loss.Version < first[loss.Name] {
				first[loss.Name] = loss.Version
			}
		}
	}
	return first
}

// keepCertificate stores the first certificate of each version, as an owner's home does.
func (l *load) keepCertificate(encoded []byte) {
	c := new(cert.Certified)
	if l.certificates == nil || c.UnmarshalBinary(encoded) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	name, version := c.Record.Name, c.Record.Version
	if l.certificates[name] == nil {
		l.certificates[name] = map[uint64]*cert.Certified{}
	}
	if l.certificates[name][version] == nil {
		l.certificates[name][version] = c
	}
}

// restoreFrozen is what owners do with "ark renew" after a rescue, once a rival has tried to take the name. A saved write that the plan has
// listed must come back, unless each of its signers is among those who cannot be relied on to have shown it.
func (s *script) restoreFrozen(givenUp map[string]uint64, unreliable []int) {
	c, restored := s.dial(viaNew), 0
	defer c.Close()
	for _, name := range slices.Sorted(maps.Keys(givenUp)) {
		for version := givenUp[name]; ; version++ {
			s.mu.Lock()
			old := s.certificates[name][version]
			s.mu.Unlock()
			if old == nil {
				break
			}
			s.lookup(c, kindRead, name) // The client hears of the rescue.
			if !errors.Is(c.Verifier().Certified(old), cert.ErrRescued) {
				break
			}
			if version == 1 {
				s.save(c, "rival", nil, s.sign(get(client.DraftClaim(name, nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil), lookupLimit)
			}
			err := s.restoreOne(c, old)
			owed := old.Certificate == nil || slices.ContainsFunc(old.Certificate.Members, func(m cert.Member) bool { return !slices.Contains(unreliable, int(m.Header.Seat)) })
			s.rec.check(rescuesKeepOrList, err == nil || !owed, 0, "%s version %d was saved, and an honest signer has its disk, but it is not restored: %v", name, version, err)
			if err != nil {
				break
			}
			restored++
		}
	}
	s.note("owners have restored %d saved writes of the %d names that the rescue has listed", restored, len(givenUp))
}

// restoreOne records a success as a saved write, which must then be in the final history.
func (s *script) restoreOne(c *caller, old *cert.Certified) error {
	ctx, cancel := context.WithTimeout(s.ctx, stall)
	defer cancel()
	e := event{Kind: kindWrite, Via: c.via, Call: "Restore", Name: old.Record.Name, Sent: old.Record.Bytes(), Known: c.Verifier().Roster().Version(), Start: s.rec.Now(), Outcome: saved}
	certified, err := c.Restore(ctx, old)
	if err == nil {
		e.Got, e.Proof = [][]byte{certified.Record.Bytes()}, get(certified.MarshalBinary())
		s.rec.add(e)
	}
	return err
}
