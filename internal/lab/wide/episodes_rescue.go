package wide

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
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

// followRescueRunbook does what docs/recovery.md says, and leaves the operators ready to start. The liars give false surveys.
// The mirrors, the gateways and the clients are told nothing.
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
	planning = append(planning, s.handIn(prefix+".cert", slices.Concat(forgetful, absent, s.liars))...)
	codes := map[int][]string{}
	for _, n := range parties {
		survey := fmt.Sprintf("%s-%s.survey", prefix, n.name)
		codes[n.seat] = append(codes[n.seat], "--halt-code", s.halt(n, survey))
		if n.lies {
			must(liar.SurveyFile(s.path("%s", survey), n.keyFile, s.genesis.ID(), s.coveted()...))
		}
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
		s.do(s.at(n, s.ark(slices.Concat([]string{"rescue", "apply", "--config", s.configure(n), fmt.Sprint("--despite-unsurveyed=", n.lies)}, signed)...)))
		if n.lab {
			must(os.WriteFile(s.intactFile(n), nil, 0o644))
		}
	}
	s.rec.add(e)
	s.abandon(e.GivenUp)
	s.demandKept(e.GivenUp)
	s.owed = rescuesKeepOrList
	s.note("a rescue is applied, which gives up writes of %d names", len(e.GivenUp))
}

// halt has a stopped operator write its survey, and returns the code that its party takes to the offline machine.
func (s *script) halt(n *node, survey string) string {
	var said struct {
		Code string `json:"halt_code"`
	}
	must(json.Unmarshal(get(s.at(n, s.ark("rescue", "halt", "--collect=0", "--config", s.configure(n), "--out", survey, "--json")).Output()), &said))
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

// handIn writes the certificates that owners must bring, since none of their signers can be relied on for a proof. The plan gets no others.
func (s *script) handIn(file string, unreliable []int) (flags []string) {
	isReliable := func(m cert.Member) bool { return !slices.Contains(unreliable, m.Header.Seat) }
	var owed cert.File
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, versions := range s.certificates {
		for _, c := range versions {
			if c.Certificate != nil && !slices.ContainsFunc(c.Certificate.Members, isReliable) {
				owed.Certificates = append(owed.Certificates, c)
				s.billing.untraced = append(s.billing.untraced, c.Record.Digest())
			}
		}
	}
	if s.note("owners hand in %d certificates", len(owed.Certificates)); len(owed.Certificates) == 0 {
		return nil
	}
	must(os.WriteFile(s.path("%s", file), get(owed.MarshalText()), 0o644))
	return []string{"--certificate", file}
}

// coveted returns the names that the liars' surveys claim: a free one, and some that have been written.
func (s *script) coveted() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append([]string{"invented.ark"}, slices.Collect(maps.Keys(s.certificates))...)
}

// demandKept checks that no saved write has been given up, whether or not the rescue's plan lists it.
func (s *script) demandKept(givenUp map[string]uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, version := range givenUp {
		s.rec.check(rescuesKeepOrList, s.certificates[name][version] == nil, 0, "%s version %d was saved, and the plan gives it up", name, version)
	}
}
