package wide

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// retiredKeys gives nine seats to newcomers. A thief then starts the nine retired keys at their old addresses, on
// copies of their disks from before the changes. That makes a whole second registry, whose answers are fresh by the old
// roster. It certifies a rival of a saved record, and feeds a mirror that has heard of no change, which is another
// mirror's upstream.
//
// Nothing can protect a reader who has not heard of the changes, so the new clients are given them. No other reader or
// server may be misled.
func (s *script) retiredKeys() {
	leaked := s.honestSeats(seats - tolerated)
	dupe, oldChanges := s.mirrors[0], s.observer.Verifier().Changes(1)
	claimed := s.ownedName(0)
	ghosts := s.ghostsOf(s.ofSeats(leaked...))
	s.snapshot(dupe)
	for _, seat := range leaked {
		s.replaceSeat(seat, func() {})
	}
	s.rememberChanges(claimed.Name)
	update, rival := s.nextVersion(claimed), s.nextVersion(claimed)
	s.demandSaved(progress, claimed, update)
	dupe.deceived.Store(true)
	s.sleep(writeLimit + time.Second) // Requests that began with only the genesis file are over by then.

	genuine := slices.Concat(s.ofSeats(allBut(leaked...)...), s.mirrors[1:])
	s.rollBack(dupe)
	s.keepFrom(append(leaked, dupe.host), genuine)
	s.start(append(ghosts, dupe)...)
	s.note("the retired keys of %v run a registry of their own, which %s follows", leaked, dupe.name)
	forged := s.forge(ghosts, oldChanges, claimed, rival)
	s.rec.check(retiredKeysCountForNothing, errors.Is(s.observer.Verifier().Certified(forged), cert.ErrRetired), 0, "a client that knows of the changes does not call the thief's certificate retired")

	reader := s.dialThrough(viaGo, addrsOf(append(ghosts, dupe)), dialFrom(s.newSource()))
	defer reader.Close()
	s.window(event{Kind: kindServed, Promise: retiredKeysCountForNothing}, func() {
		for range 100 {
			s.anyRead(claimed.Name)
			s.pending.Go(func() { s.lookup(reader, kindStale, claimed.Name) })
			s.sleep(150 * time.Millisecond)
		}
	})
	took, ok := s.until(stall, func() bool { return s.lookup(reader, kindRead, claimed.Name) })
	s.rec.check(retiredKeysCountForNothing, ok, took, "a client that was given the thief's servers as mirrors had an answer in %.1f s", took.Seconds())

	s.kill(ghosts...)
	must(s.heal())
	s.note("the thief is gone")
	took, ok = s.until(stall, func() bool {
		status, _ := fetch(dupe.web()+"/v1/names/"+claimed.Name, nil)
		return status == http.StatusOK
	})
	s.rec.check(sleepersFollowChanges, ok, took, "%s left the thief's ledger in %.1f s", dupe.name, took.Seconds())
	dupe.deceived.Store(!ok)
	s.httpLookup(dupe, kindRead, claimed.Name)
	s.httpLookup(dupe, kindStale, claimed.Name)
}

// ghostsOf copies the disks of some operators at one moment, and returns the processes that could be started on the copies.
func (s *script) ghostsOf(operators []*node) (ghosts []*node) {
	s.snapshot(operators...)
	for _, n := range operators {
		ghost := &node{role: operator, name: n.name + "-leaked", host: n.host, port: n.port, seat: n.seat, shard: n.shard, program: n.program, keyFile: n.keyFile, prepared: true}
		ghost.mayExit.Store(true)
		must(os.Rename(s.path("old-%s", n.name), s.path("old-%s", ghost.name)))
		s.rollBack(ghost)
		ghost.machine.rolledBack = false // The thief vouches for anything.
		ghosts = append(ghosts, ghost)
	}
	return ghosts
}

// forge has the thief's registry certify a record. It is not recorded, since the thief is no client of the true one.
func (s *script) forge(ghosts []*node, changes []*cert.Certified, prev, r *record.Record) *cert.Certified {
	thief := get(client.Dial(s.ctx, client.Config{Reveal: true, Genesis: s.genesis, Memory: client.NoMemory, RosterChanges: changes, Dial: dialAmong(addrsOf(ghosts), 0)}))
	defer thief.Close()
	ctx, cancel := context.WithTimeout(s.ctx, stall)
	defer cancel()
	outcome, err := thief.SubmitAfter(ctx, prev, r)
	for ; err != nil; outcome, err = thief.SubmitAfter(ctx, prev, r) {
		if ctx.Err() != nil {
			must(fmt.Errorf("the attack could not be staged, since the retired keys certify nothing: %w", err))
		}
		s.sleep(200 * time.Millisecond)
	}
	return outcome.Certified
}

// keepFrom drops the connections that some hosts make to some servers.
func (s *script) keepFrom(hosts []int, servers []*node) {
	for _, n := range servers {
		must(s.drop(hosts, []int{n.host}, fmt.Sprint("ipproto tcp dport ", n.port)))
	}
}

func addrsOf(nodes []*node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.addr())
	}
	return addrs
}
