package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

// The help says of an unknown outcome: "run it again: it sends the same signed record, and never applies a change twice". That must
// hold if another command, such as an ACME client's, has finished the pending write in between.
func TestACommandThatAnotherHasFinishedIsNotAppliedAgain(t *testing.T) {
	for _, test := range []struct{ first, other string }{
		{"revert shop", "add shop _acme-challenge TXT token"},
		{"set shop --file /dev/null", "add shop _acme-challenge TXT token"},
		{"add shop mail A 192.0.2.3", "remove shop mail"},
		{"remove shop www", "add shop www A 192.0.2.4"},
		{"release shop --yes", "claim shop"},
	} {
		t.Run(test.first, func(t *testing.T) {
			u, first := newUser(t), strings.Fields(test.first)
			u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
			u.want(exitOK, "add", "shop", "www A 192.0.2.2")
			u.leavePending(first...)
			u.want(exitOK, strings.Fields(test.other)...) // finishes version 3, and saves version 4

			u.want(exitUnavailable, append(first, "--timeout", "1ns")...) // A run that gets nowhere must not use up the warning.
			if output := u.want(exitLost, first...); !strings.Contains(output, "as version 3") {
				t.Errorf("it does not say what became of the first run:\n%s", output)
			}
			if now := u.want(exitOK, "lookup", "shop"); !strings.Contains(now, "version 4") {
				t.Errorf("the change is made twice:\n%s", now)
			}
			u.want(exitOK, first...) // The owner has been told, and means it.
		})
	}
}

// The command is killed when it would first tell the owner, as it may be while it waits to write to a full pipe.
func TestACommandThatIsKilledBeforeItTellsOfAnEarlierRunIsStillNotAppliedAgain(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("add", "shop", "mail A 192.0.2.3")
	u.want(exitOK, "remove", "shop", "mail")

	var killed sync.WaitGroup
	killed.Go(func() {
		output := &triggeredOutput{text: "is saved, as version 2", act: runtime.Goexit}
		fmt.Fprintln(output, u.run(t.Context(), output, "add", "shop", "mail A 192.0.2.3"))
	})
	killed.Wait()
	u.want(exitLost, "add", "shop", "mail A 192.0.2.3")
}

// A directory in the certificate's place stands for a full disk, on which files can still be removed.
func TestAWriteStaysPendingIfTheCommandThatFinishesItCannotStoreTheOutcome(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	u.want(exitOK, "set", "shop", "@ A 192.0.2.66")
	u.leavePending("revert", "shop")
	obstacle := filepath.Join(must(filepath.Glob(u.file("*/shop.ark")))[0], "3.cert")
	must(0, os.Mkdir(obstacle, 0o700))
	u.want(exitUsage, "add", "shop", "www CNAME @")
	must(0, os.Remove(obstacle))

	if output := u.want(exitOK, "revert", "shop"); !strings.Contains(output, "Saved: shop.ark version 3") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
	u.wantVersion(u.cluster.Client(), 3)
}

func TestACommandThatAnotherHasFinishedSucceedsIfItsChangeStillStands(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("add", "shop", "www A 192.0.2.1")
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	u.want(exitOK, "remove", "shop", "www")
	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
}

// The owner was told to run the transfer again. "Refused" would have them believe that it never took place.
func TestACommandThatAnotherHasFinishedIsNotReportedAsRefused(t *testing.T) {
	u, buyer := newUser(t), record.GenerateKey()
	transfer := []string{"transfer", "shop", "--to", buyer.Public().Checksummed(), "--yes"}
	u.want(exitOK, "claim", "shop")
	u.leavePending(transfer...)
	u.want(exitRefused, "add", "shop", "www A 192.0.2.1") // finishes the transfer
	c := u.cluster.Client()
	must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, []byte("@ A 192.0.2.2\n"), buyer))

	if output := u.want(exitLost, transfer...); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.want(exitRefused, transfer...)
}

func TestARepeatedAddWhoseRecordHasLostIsMadeAgain(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("add", "shop", "www A 192.0.2.1")
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, []byte("mail A 192.0.2.2\n"), key))

	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	if now := u.want(exitOK, "lookup", "shop"); !strings.Contains(now, "www") || !strings.Contains(now, "mail") {
		t.Errorf("both writers' records should be there:\n%s", now)
	}
}

// A claim that is run again first sends the pending record, and then makes the claim once more. If the first step saves it, and
// the network is cut before the second, the command must not say that nothing was written.
func TestARepeatedClaimThatIsSavedIsNotReportedAsUnwritten(t *testing.T) {
	u := newUser(t)
	u.leavePending("claim", "shop")
	output := &triggeredOutput{text: "that write was saved", act: func() {
		u.cluster.Stop(0, 1, 2, 3)
		time.Sleep(200 * time.Millisecond)
	}}
	err := u.run(t.Context(), output, "claim", "shop", "--timeout", "8s")
	if !strings.Contains(output.String(), output.text) {
		t.Fatalf("the claim was not saved: %v\n%s", err, output)
	}
	if code := exitCode(err); err != nil && code != exitUnknown {
		t.Errorf("the claim is saved, but the exit code is %d (%s):\n%s%v", code, exits[code].meaning, output, err)
	}
}

// A record that follows a version which the registry does not have never gets an outcome. That is so of a draft or a pending write
// whose base a rescue has given up, and of a draft that a stranger has made up. It must not keep the owner from writing.
func TestAWriteThatFollowsNothingDoesNotBlockTheName(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")

	stranger, path := record.GenerateKey(), u.file("draft.json")
	invented := must(record.Content{Name: "shop.ark", Version: 7, Prev: record.Digest{1}, Owner: record.Sole(stranger.Public())}.With(nil))
	theirs := &app{home: t.TempDir(), stdout: new(strings.Builder), stderr: new(strings.Builder)}
	must(0, theirs.propose(cert.NewVerifier(u.cluster.Genesis), path, invented.Next(), invented, []record.Signer{stranger}))
	if code, output := u.ark("submit", path, "--timeout", "3s"); code == exitOK {
		t.Fatal(output)
	}

	// Every operator is live and honest, and the name is at version 1.
	u.want(exitOK, "set", "shop", "@ A 192.0.2.2")
	u.want(exitOK, "add", "shop", "www CNAME @")
}

// A release is sent without a lookup, and beside silent liars the refusals of a quorum may take longer than the command has.
func TestAReleaseThatFollowsNothingIsDroppedWithoutBeingSentAgain(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	stranger, path := record.GenerateKey(), u.file("draft.json")
	invented := must(record.Content{Name: "shop.ark", Version: 7, Prev: record.Digest{1}, Owner: record.Sole(stranger.Public())}.With(nil))
	theirs := &app{home: t.TempDir(), stdout: new(strings.Builder), stderr: new(strings.Builder)}
	must(0, theirs.propose(cert.NewVerifier(u.cluster.Genesis), path, must(client.DraftRelease(invented)), invented, []record.Signer{stranger}))
	u.leavePending("submit", path)

	var dropped atomic.Bool
	u.dropping.Store(new(func() bool { return !dropped.Load() }))
	output := &triggeredOutput{text: "it is dropped", act: func() { dropped.Store(true) }}
	if err := u.run(t.Context(), output, "set", "shop", "@ A 192.0.2.2"); err != nil {
		t.Errorf("%s%v", output, err)
	}
}

// Timers stand still while a machine is suspended, and its clock does not.
func TestAClaimAtASetTimeIsNotLateAfterASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		clock := func() time.Time {
			if time.Since(began) > time.Minute {
				return time.Now().Add(time.Hour)
			}
			return time.Now()
		}
		at := began.Add(2 * time.Hour)
		if err := sleepUntil(t.Context(), at, clock); err != nil || !clock().Equal(at) {
			t.Errorf("it woke %v late: %v", clock().Sub(at), err)
		}
	})
}

// The clock is set back while a claim waits, as by a first contact with a time server, or moves on during a suspension.
func TestTheTimeoutOfAClaimAtASetTimeRunsFromTheStroke(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			clock := func() time.Time {
				if time.Since(began) > time.Minute {
					return time.Now().Add(step)
				}
				return time.Now()
			}
			at := began.Add(2 * time.Hour)
			ctx, cancel := withTimeoutFrom(t.Context(), at, 30*time.Second, clock)
			defer cancel()
			if <-ctx.Done(); clock().Sub(at) != 30*time.Second {
				t.Errorf("after a step of %v, its time is up %v after the stroke", step, clock().Sub(at))
			}
		})
	}
}

// The first command's outcome is unknown. The second asks for the same data, but after a later version, so it is no repetition.
func TestACommandFromALaterVersionIsNotTakenForAnEarlierOne(t *testing.T) {
	for name, firstIsSaved := range map[string]bool{"that was saved": true, "that has lost": false} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.want(exitOK, "claim", "shop")
			u.leavePending("set", "shop", "@ A 192.0.2.1", "--from", "1")
			c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
			newest := must(c.Lookup(t.Context(), "shop")).Record
			if firstIsSaved {
				newest = must(c.Set(t.Context(), newest, []byte("@ A 192.0.2.1\n"), key)).Certified.Record
			}
			newest = must(c.Set(t.Context(), newest, []byte("@ A 192.0.2.2\n"), key)).Certified.Record
			u.want(exitOK, "set", "shop", "@ A 192.0.2.1", "--from", fmt.Sprint(newest.Version))
			if now := u.want(exitOK, "lookup", "shop"); !strings.Contains(now, "192.0.2.1") {
				t.Errorf("the change is called saved, and has not been made:\n%s", now)
			}
		})
	}
}

func TestARepeatedCommandMayNameTheVersionThatItWasMadeFrom(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("set", "shop", "@ A 192.0.2.1")
	if output := u.want(exitOK, "set", "shop", "@ A 192.0.2.1", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
}

// The command may be a repetition, so its change is not made again. It may also be a new one, so it must not be called saved.
func TestACommandThatAddsForceIsNeitherCalledSavedNorMadeTwice(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("set", "shop", "@ A 192.0.2.1", "--from", "1")
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	first := must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, []byte("@ A 192.0.2.1\n"), key))
	must(c.Set(t.Context(), first.Certified.Record, []byte("@ A 192.0.2.2\n"), key))
	if output := u.want(exitLost, "set", "shop", "@ A 192.0.2.1", "--force"); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.leavePending("set", "shop", "@ A 192.0.2.1", "--force")
	if output := u.want(exitOK, "set", "shop", "@ A 192.0.2.1", "--force"); !strings.Contains(output, "Saved: shop.ark version 4") {
		t.Errorf("a true repetition does not report its first run's outcome:\n%s", output)
	}
}

func TestADraftIsWrittenThoughTheSameChangeWasPending(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("add", "shop", "www A 192.0.2.1")
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	added := must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, []byte("www A 192.0.2.1\n"), key))
	must(c.Set(t.Context(), added.Certified.Record, nil, key))
	u.want(exitOK, "add", "shop", "www A 192.0.2.1", "--propose", u.file("draft.json"))
	if _, err := os.Stat(u.file("draft.json")); err != nil {
		t.Error(err)
	}
}

// A script's change is in its editor. The same one must not be run twice, and another must not be passed over.
func TestAnEditIsARepetitionOnlyWithTheSameEditor(t *testing.T) {
	u := newLoneUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.leavePending("edit", "shop")
	if output := u.want(exitOK, "edit", "shop"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
	u.leavePending("edit", "shop")
	t.Setenv("VISUAL", "sed -i s/192.0.2/198.51.100/")
	u.want(exitOK, "edit", "shop")
	if now := u.want(exitOK, "lookup", "shop"); !strings.Contains(now, "198.51.100.111") {
		t.Errorf("each of the three edits should have been made once:\n%s", now)
	}
}

func TestAnEditThatAnotherCommandHasFinishedIsNotMadeAgain(t *testing.T) {
	u := newLoneUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.leavePending("edit", "shop")
	u.want(exitOK, "add", "shop", "www CNAME @")
	if output := u.want(exitLost, "edit", "shop"); !strings.Contains(output, "as version 2") || strings.Contains(output, "Your text") {
		t.Errorf("it should say what became of the first run, and open no editor:\n%s", output)
	}
	u.want(exitOK, "edit", "shop") // The owner has been told, and means it.
}

// An earlier build did not note the editor, so its pending edit may be this very one.
func TestAnEditThatAnEarlierBuildLeftPendingIsNotMadeAgain(t *testing.T) {
	u := newLoneUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.leavePending("edit", "shop")
	var left pending
	path := must(filepath.Glob(u.file("*/shop.ark/pending")))[0]
	must(0, files.ReadJSON(path, &left))
	left.Intent = change{Verb: set, Name: "shop.ark", Revision: []string{"edit"}}.intent()
	must(0, files.WriteJSON(files.Replace, path, left))

	if output := u.want(exitLost, "edit", "shop"); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.want(exitOK, "edit", "shop") // The owner has been told, and means it.
}

func TestARemovalThatAnotherCommandHasFinishedIsNotReportedAsUnwritten(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "www A 192.0.2.1")
	u.leavePending("remove", "shop", "www")
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
	if output := u.want(exitLost, "remove", "shop", "www"); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.want(exitOK, "add", "shop", "www A 192.0.2.3")
	u.want(exitOK, "remove", "shop", "www")
}

func TestAClaimThatAnotherCommandHasFinishedIsNeitherMadeAgainNorCalledLost(t *testing.T) {
	for other, next := range map[string]exit{
		"release shop --yes": exitOK,
		"transfer shop --yes --to " + record.GenerateKey().Public().Checksummed(): exitLost,
	} {
		t.Run(strings.Fields(other)[0], func(t *testing.T) {
			u := newUser(t)
			u.leavePending("claim", "shop")
			u.want(exitOK, strings.Fields(other)...)
			u.want(exitUnknown, "claim", "shop", "--timeout", "1ns") // A run that gets nowhere must not use up the warning.
			if output := u.want(exitLost, "claim", "shop"); !strings.Contains(output, "is saved, as version 1") {
				t.Errorf("it does not say what became of the first run:\n%s", output)
			}
			if now := must(u.cluster.Client().Lookup(t.Context(), "shop")).Record; now.Version != 2 {
				t.Errorf("the name is at version %d", now.Version)
			}
			u.want(next, "claim", "shop") // The owner has been told, and means it.
		})
	}
}

func TestARepeatedClaimSucceedsThoughAnEditFromTheSameHomeHasFinishedIt(t *testing.T) {
	u := newUser(t)
	u.leavePending("claim", "shop")
	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	if output := u.want(exitOK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 1") || !strings.Contains(output, "have written") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.want(exitRefused, "claim", "shop") // That is a new claim, of a name that has other data.
	u.wantVersion(u.cluster.Client(), 2)
}

func TestARepeatedClaimDoesNotUndoAReleaseFromAnotherMachine(t *testing.T) {
	u := newUser(t)
	u.leavePending("claim", "shop")
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	must(c.Release(t.Context(), must(c.Save(t.Context(), u.pendingRecord())).Certified.Record, key))
	if output := u.want(exitOK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 1") || !strings.Contains(output, "have written") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.wantVersion(c, 2)
}

// The first run was killed before it could forget its record, which another machine has since undone.
func TestARepeatedUpdateSaysIfOthersHaveWrittenSince(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("overtaken=", overtaken), func(t *testing.T) {
			u := newUser(t)
			u.want(exitOK, "claim", "shop")
			u.leavePending("add", "shop", "www A 192.0.2.1")
			c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
			if added := must(c.Save(t.Context(), u.pendingRecord())).Certified.Record; overtaken {
				must(c.Set(t.Context(), added, nil, key))
			}
			output := u.want(exitOK, "add", "shop", "www A 192.0.2.1")
			if !strings.Contains(output, "Saved: shop.ark version 2") || strings.Contains(output, "have written") != overtaken {
				t.Errorf("it says:\n%s", output)
			}
		})
	}
}

// The owner has read "Saved", so the next such command is a new one, though the first was killed before it could forget its record.
func TestACommandThatWasKilledAsItSaidSavedIsOver(t *testing.T) {
	knownbug.Expect(t, "repeated-or-new", "exits with 0, and has written nothing")
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	var killed sync.WaitGroup
	killed.Go(func() {
		output := &triggeredOutput{text: "Saved: shop.ark version 2", act: runtime.Goexit}
		fmt.Fprintln(output, u.run(t.Context(), output, "add", "shop", "www A 192.0.2.1"))
	})
	killed.Wait()
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	removed := must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, nil, key)).Certified.Record

	output := u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	if must(c.Lookup(t.Context(), "shop")).Record.Version == removed.Version {
		t.Errorf("the next command exits with 0, and has written nothing:\n%s", output)
	}
}

// The first run may have been killed after it had forgotten its record, so that its owner never saw the exit code.
func TestAChangeFromAVersionThatIsRepeatedIsNotCalledLost(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	change := []string{"set", "shop", "@ A 192.0.2.1", "--from", "1"}
	u.want(exitOK, change...)
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, nil, key))
	if code, _ := u.ark(change...); code != exitOK {
		t.Errorf("the change is saved, and its repetition exits with %d", code)
	}
}

// The second claim starts by sending the first one's content, whose certificate must not pass for its own.
func TestARepeatedClaimOfAReleasedNameIsNotTakenForTheClaimBefore(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.want(exitOK, "release", "shop", "--yes")
	u.leavePending("claim", "shop")
	if output := u.want(exitOK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 3") {
		t.Error(output)
	}
}
