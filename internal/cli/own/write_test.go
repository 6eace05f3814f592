package own

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// fromFlag returns the flag that a command's output tells its owner to add.
func fromFlag(t *testing.T, output string) []string {
	t.Helper()
	flag := regexp.MustCompile(`--from \d+`).FindString(output)
	if flag == "" {
		t.Fatalf("it names no --from:\n%s", output)
	}
	return strings.Fields(flag)
}

// A command whose outcome is unknown says which --from finishes it. That must hold if another command, such as an ACME client's, has
// finished the pending write in between.
func TestACommandThatAnotherHasFinishedIsNotAppliedAgain(t *testing.T) {
	for _, test := range []struct{ first, other string }{
		{"revert shop", "add shop _acme-challenge TXT token"},
		{"set shop --file /dev/null", "add shop _acme-challenge TXT token"},
		{"add shop mail A 192.0.2.3", "remove shop mail"},
		{"remove shop www", "add shop www A 192.0.2.4"},
		{"release shop --yes", "claim shop"},
	} {
		t.Run(test.first, func(t *testing.T) {
			u, first := clitest.NewUser(t), strings.Fields(test.first)
			u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
			u.Want(exit.OK, "add", "shop", "www A 192.0.2.2")
			again := append(first, fromFlag(t, u.LeavePending(first...))...)
			u.Want(exit.OK, strings.Fields(test.other)...) // finishes version 3, and saves version 4

			u.Want(exit.Unknown, append(again, "--timeout", "1ns")...) // A run that gets nowhere must not use up the outcome.
			if output := u.Want(exit.OK, again...); !strings.Contains(output, "Saved: shop.ark version 3") {
				t.Errorf("it does not say what became of the first run:\n%s", output)
			}
			u.WantVersion(u.Cluster.Client(), 4)
			u.Want(exit.OK, append(strings.Fields(test.first), "--from", "4")...) // The owner has been told, and means it.
			u.WantVersion(u.Cluster.Client(), 5)
		})
	}
}

// The retry comes from another home, so only the registry can tell that it is one. No number of them may undo the way back.
func TestABlindRetryDoesNotRepeatWhatWouldDoHarmTwice(t *testing.T) {
	buyer := record.GenerateKey()
	for command, wayBack := range map[string]func(u *clitest.User, c *client.Client, owner record.Owner){
		"transfer shop --yes --unproven --to " + buyer.Public().Checksummed(): func(u *clitest.User, c *client.Client, owner record.Owner) {
			clitest.Must(c.Transfer(u.Context(), clitest.Must(c.Lookup(u.Context(), "shop")).Record, owner, buyer))
		},
		"release shop --yes": func(u *clitest.User, _ *client.Client, _ record.Owner) { u.Want(exit.OK, "claim", "shop", "; again") },
		"revert shop": func(u *clitest.User, _ *client.Client, _ record.Owner) {
			u.Want(exit.OK, "add", "shop", "mail A 192.0.2.3")
		},
	} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			u, args := clitest.NewUser(t), strings.Fields(command)
			c := u.Cluster.Client()
			u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
			u.Want(exit.OK, "add", "shop", "www A 192.0.2.2")
			owner := clitest.Must(c.Lookup(t.Context(), "shop")).Record.Owner
			u.Want(exit.OK, args...) // The history shows that it is the first, so it works as it is typed.
			wayBack(u, c, owner)

			var output string
			for _, u := range []*clitest.User{u, u, u.Elsewhere()} {
				if output = u.Want(exit.Lost, args...); !strings.Contains(output, "as version 3") {
					t.Errorf("it does not say what became of the first run:\n%s", output)
				}
			}
			u.WantVersion(c, 4)
			u.Want(exit.OK, append(args, fromFlag(t, output)...)...)
			u.WantVersion(c, 5)
		})
	}
}

func TestAReleaseByAFormerOwnerIsNoReasonToRefuseOne(t *testing.T) {
	u, former := clitest.NewUser(t), record.GenerateKey()
	c := u.Cluster.Client()
	clitest.Must(c.Release(t.Context(), clitest.Must(c.Claim(t.Context(), "shop", record.Sole(former.Public()), nil, former)).Certified.Record, former))
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "release", "shop", "--yes")
	if output := u.Want(exit.OK, "release", "shop", "--yes"); !strings.Contains(output, "Nothing to do") {
		t.Error(output)
	}
	u.WantVersion(c, 4)
}

func TestAHandoverWhoseHistoryCannotBeReadIsNotMadeBlindly(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.SetElsewhere("; a version that this home lacks\n")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.2")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	u.Withholding.Store(new(func() { interrupt() }))
	var output strings.Builder
	if err := u.Run(ctx, &output, "release", "shop", "--yes"); exit.Of(err) != exit.Unavailable {
		t.Errorf("the exit code is %d:\n%s%v", exit.Of(err), &output, err)
	}
	u.Want(exit.OK, "release", "shop", "--yes", "--from", "3")
}

// The command is killed when it would first tell the owner, as it may be while it waits to write to a full pipe.
func TestACommandThatIsKilledBeforeItTellsOfAnEarlierRunIsStillNotAppliedAgain(t *testing.T) {
	u, add := clitest.NewUser(t), []string{"add", "shop", "mail A 192.0.2.3", "--from", "1"}
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending(add...)
	u.Want(exit.OK, "remove", "shop", "mail")

	var killed sync.WaitGroup
	killed.Go(func() {
		output := &clitest.TriggeredOutput{Text: "Saved: shop.ark version 2", Act: runtime.Goexit}
		fmt.Fprintln(output, u.Run(t.Context(), output, add...))
	})
	killed.Wait()
	if output := u.Want(exit.OK, add...); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Error(output)
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

// A directory in the certificate's place stands for a full disk, on which files can still be removed.
func TestAWriteStaysPendingIfTheCommandThatFinishesItCannotStoreTheOutcome(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.66")
	u.LeavePending("revert", "shop")
	obstacle := filepath.Join(clitest.Must(filepath.Glob(u.File("*/shop.ark")))[0], "3.cert")
	clitest.Must(0, os.Mkdir(obstacle, 0o700))
	u.Want(exit.Usage, "add", "shop", "www CNAME @")
	clitest.Must(0, os.Remove(obstacle))

	if output := u.Want(exit.OK, "revert", "shop", "--from", "2"); !strings.Contains(output, "Saved: shop.ark version 3") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestACommandThatAnotherHasFinishedSucceedsIfItsChangeStillStands(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("add", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "remove", "shop", "www")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
}

// The owner was told to run the transfer again. "Refused" would have them believe that it never took place.
func TestACommandThatAnotherHasFinishedIsNotReportedAsRefused(t *testing.T) {
	u, buyer := clitest.NewUser(t), record.GenerateKey()
	transfer := []string{"transfer", "shop", "--to", buyer.Public().Checksummed(), "--yes", "--unproven"}
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending(transfer...)
	u.Want(exit.Refused, "add", "shop", "www A 192.0.2.1") // finishes the transfer
	c := u.Cluster.Client()
	clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, []byte("@ A 192.0.2.2\n"), buyer))

	if output := u.Want(exit.Lost, transfer...); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.Want(exit.OK, append(transfer, "--from", "1")...)
}

func TestARepeatedAddWhoseRecordHasLostIsMadeAgain(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("add", "shop", "www A 192.0.2.1")
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, []byte("mail A 192.0.2.2\n"), key))

	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	if now := u.Want(exit.OK, "lookup", "shop"); !strings.Contains(now, "www") || !strings.Contains(now, "mail") {
		t.Errorf("both writers' records should be there:\n%s", now)
	}
}

// A claim that is run again first sends the pending record, and then makes the claim once more. If the first step saves it, and
// the network is cut before the second, the command must not say that nothing was written.
func TestARepeatedClaimThatIsSavedIsNotReportedAsUnwritten(t *testing.T) {
	u := clitest.NewUser(t)
	u.LeavePending("claim", "shop")
	output := &clitest.TriggeredOutput{Text: "that write was saved", Act: func() {
		u.Cluster.Stop(0, 1, 2, 3)
		time.Sleep(200 * time.Millisecond)
	}}
	err := u.Run(t.Context(), output, "claim", "shop", "--timeout", "8s")
	if !strings.Contains(output.String(), output.Text) {
		t.Fatalf("the claim was not saved: %v\n%s", err, output)
	}
	if code := exit.Of(err); err != nil && code != exit.Unknown {
		t.Errorf("the claim is saved, but the exit code is %d (%s):\n%s%v", code, code.Meaning(), output, err)
	}
}

// A record that follows a version which the registry does not have never gets an outcome. That is so of a draft or a pending write
// whose base a rescue has given up, and of a draft that a stranger has made up. It must not keep the owner from writing.
func TestAWriteThatFollowsNothingDoesNotBlockTheName(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")

	stranger, path := record.GenerateKey(), u.File("draft.json")
	invented := clitest.Must(record.Content{Name: "shop.ark", Version: 7, Prev: record.Digest{1}, Owner: record.Sole(stranger.Public())}.With(nil))
	theirs := New(&home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stdout: new(strings.Builder), Stderr: new(strings.Builder)}})
	clitest.Must(0, theirs.Propose(cert.NewVerifier(u.Cluster.Genesis), path, invented.Next(), invented, []record.Signer{stranger}))
	if code, output := u.Ark("submit", path, "--timeout", "3s"); code == exit.OK {
		t.Fatal(output)
	}

	// Every operator is live and honest, and the name is at version 1.
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.2")
	u.Want(exit.OK, "add", "shop", "www CNAME @")
}

// A release is sent without a lookup, and beside silent liars the refusals of a quorum may take longer than the command has.
func TestAReleaseThatFollowsNothingIsDroppedWithoutBeingSentAgain(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	stranger, path := record.GenerateKey(), u.File("draft.json")
	invented := clitest.Must(record.Content{Name: "shop.ark", Version: 7, Prev: record.Digest{1}, Owner: record.Sole(stranger.Public())}.With(nil))
	theirs := New(&home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stdout: new(strings.Builder), Stderr: new(strings.Builder)}})
	clitest.Must(0, theirs.Propose(cert.NewVerifier(u.Cluster.Genesis), path, clitest.Must(client.DraftRelease(invented)), invented, []record.Signer{stranger}))
	u.LeavePending("submit", path)

	var dropped atomic.Bool
	u.Dropping.Store(new(func() bool { return !dropped.Load() }))
	output := &clitest.TriggeredOutput{Text: "it is dropped", Act: func() { dropped.Store(true) }}
	if err := u.Run(t.Context(), output, "set", "shop", "@ A 192.0.2.2"); err != nil {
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
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "shop")
			u.LeavePending("set", "shop", "@ A 192.0.2.1", "--from", "1")
			c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
			newest := clitest.Must(c.Lookup(t.Context(), "shop")).Record
			if firstIsSaved {
				newest = clitest.Must(c.Set(t.Context(), newest, []byte("@ A 192.0.2.1\n"), key)).Certified.Record
			}
			newest = clitest.Must(c.Set(t.Context(), newest, []byte("@ A 192.0.2.2\n"), key)).Certified.Record
			u.Want(exit.OK, "set", "shop", "@ A 192.0.2.1", "--from", fmt.Sprint(newest.Version))
			if now := u.Want(exit.OK, "lookup", "shop"); !strings.Contains(now, "192.0.2.1") {
				t.Errorf("the change is called saved, and has not been made:\n%s", now)
			}
		})
	}
}

func TestARepeatedCommandMayNameTheVersionThatItWasMadeFrom(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("set", "shop", "@ A 192.0.2.1")
	if output := u.Want(exit.OK, "set", "shop", "@ A 192.0.2.1", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
}

// The first run's record has been replaced since. A run with --force is a new request, so it must not be called saved for that record.
func TestACommandThatAddsForceIsANewRequest(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("set", "shop", "@ A 192.0.2.1", "--from", "1")
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	clitest.Must(c.Set(t.Context(), clitest.Must(c.Save(t.Context(), pendingRecord(u))).Certified.Record, []byte("@ A 192.0.2.2\n"), key))
	if output := u.Want(exit.OK, "set", "shop", "@ A 192.0.2.1", "--force"); !strings.Contains(output, "Saved: shop.ark version 4") {
		t.Errorf("the name is not as it asks:\n%s", output)
	}
	u.LeavePending("set", "shop", "@ A 192.0.2.3", "--force")
	if output := u.Want(exit.OK, "set", "shop", "@ A 192.0.2.3", "--force"); !strings.Contains(output, "Saved: shop.ark version 5") {
		t.Errorf("a true repetition does not report its first run's outcome:\n%s", output)
	}
	u.WantVersion(c, 5)
}

func TestADraftIsWrittenThoughTheSameChangeWasPending(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("add", "shop", "www A 192.0.2.1")
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	added := clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, []byte("www A 192.0.2.1\n"), key))
	clitest.Must(c.Set(t.Context(), added.Certified.Record, nil, key))
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--propose", u.File("draft.json"))
	if _, err := os.Stat(u.File("draft.json")); err != nil {
		t.Error(err)
	}
}

// A script's change is in its editor. The same one must not be run twice, and another must not be passed over.
func TestAScriptedEditIsNotMadeTwice(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.LeavePending("edit", "shop")
	u.Want(exit.Lost, "edit", "shop")
	u.Elsewhere().Want(exit.Lost, "edit", "shop")
	if output := u.Want(exit.OK, "edit", "shop", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not report the first run's outcome:\n%s", output)
	}
	u.LeavePending("edit", "shop", "--from", "2")
	t.Setenv("VISUAL", "sed -i s/192.0.2/198.51.100/")
	u.Want(exit.Lost, "edit", "shop", "--from", "2")
	u.Want(exit.OK, "edit", "shop", "--from", "3")
	if now := u.Want(exit.OK, "lookup", "shop"); !strings.Contains(now, "198.51.100.111") {
		t.Errorf("each of the three edits should have been made once:\n%s", now)
	}
}

func TestAnEditThatAnotherCommandHasFinishedIsNotMadeAgain(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.LeavePending("edit", "shop")
	u.Want(exit.OK, "add", "shop", "www CNAME @")
	output := u.Want(exit.Lost, "edit", "shop")
	if !strings.Contains(output, "may have made this change already") || strings.Contains(output, "Your text") {
		t.Errorf("it should say that it may be a repetition, and open no editor:\n%s", output)
	}
	u.WantVersion(u.Cluster.Client(), 3)
	u.Want(exit.OK, append([]string{"edit", "shop"}, fromFlag(t, output)...)...) // The owner has been told, and means it.
}

// Earlier builds noted in the file which command had signed its record, and left notes of the commands that others had finished.
func TestAnEditThatAnEarlierBuildLeftPendingIsNotMadeAgain(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i s/192.0.2.1/192.0.2.11/")
	u.LeavePending("edit", "shop")
	path := clitest.Must(filepath.Glob(u.File("*/shop.ark/pending")))[0]
	old := fmt.Sprintf(`{"format": "ark/pending/1", "intent": "%v", "record": %q, "replaces_data": true, "redoable": true, "forced": true, "unique": true}`,
		record.Digest{1}, base64.StdEncoding.EncodeToString(pendingRecord(u).Bytes()))
	clitest.Must(0, os.WriteFile(path, []byte(old), 0o644))
	clitest.Must(0, os.WriteFile(filepath.Join(filepath.Dir(path), "finished-0100000000000000"), []byte("ark/finished/1\n1"), 0o644))

	if output := u.Want(exit.Lost, "edit", "shop"); !strings.Contains(output, "as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.Want(exit.OK, "edit", "shop", "--from", "1")
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestARemovalThatAnotherCommandHasFinishedIsNotReportedAsUnwritten(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "www A 192.0.2.1")
	u.LeavePending("remove", "shop", "www")
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
	if output := u.Want(exit.OK, "remove", "shop", "www", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.Want(exit.OK, "remove", "shop", "www") // A new request finds nothing to do.
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.3")
	u.Want(exit.OK, "remove", "shop", "www")
	u.WantVersion(u.Cluster.Client(), 5)
}

func TestAClaimThatAnotherCommandHasFinishedIsNotMadeAgain(t *testing.T) {
	for _, other := range []string{"release shop --yes", "transfer shop --yes --unproven --to " + record.GenerateKey().Public().Checksummed()} {
		t.Run(strings.Fields(other)[0], func(t *testing.T) {
			u := clitest.NewUser(t)
			u.LeavePending("claim", "shop")
			u.Want(exit.OK, strings.Fields(other)...)
			homes := 3
			if strings.HasPrefix(other, "release") { // Another home cannot know the run for a retry, unless it has a --job.
				homes = 2
			}
			for _, u := range []*clitest.User{u, u, u.Elsewhere()}[:homes] { // The name is not the claimant's, however often that is asked.
				u.Want(exit.Lost, "claim", "shop")
			}
			u.WantVersion(u.Cluster.Client(), 2)
		})
	}
}

func TestARepeatedClaimSaysThatTheNameIsTheOwnersIfAnEditHasFinishedIt(t *testing.T) {
	u := clitest.NewUser(t)
	u.LeavePending("claim", "shop")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	if output := u.Want(exit.Refused, "claim", "shop"); !strings.Contains(output, "already yours") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestARepeatedClaimDoesNotUndoAReleaseFromAnotherMachine(t *testing.T) {
	u := clitest.NewUser(t)
	u.LeavePending("claim", "shop")
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	clitest.Must(c.Release(t.Context(), clitest.Must(c.Save(t.Context(), pendingRecord(u))).Certified.Record, key))
	if output := u.Want(exit.Lost, "claim", "shop"); !strings.Contains(output, "that write was saved") || !strings.Contains(output, "released, as version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.WantVersion(c, 2)
}

// The first run was killed before it could forget its record, which another machine has since undone.
func TestARepeatedUpdateSaysIfOthersHaveWrittenSince(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("overtaken=", overtaken), func(t *testing.T) {
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "shop")
			u.LeavePending("add", "shop", "www A 192.0.2.1")
			c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
			if added := clitest.Must(c.Save(t.Context(), pendingRecord(u))).Certified.Record; overtaken {
				clitest.Must(c.Set(t.Context(), added, nil, key))
			}
			output := u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--from", "1")
			if !strings.Contains(output, "Saved: shop.ark version 2") || strings.Contains(output, "have written") != overtaken {
				t.Errorf("it says:\n%s", output)
			}
		})
	}
}

// The owner has read "Saved", so the next such command is a new one, though the first was killed before it could forget its record.
func TestACommandThatWasKilledAsItSaidSavedIsOver(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	var killed sync.WaitGroup
	killed.Go(func() {
		output := &clitest.TriggeredOutput{Text: "Saved: shop.ark version 2", Act: runtime.Goexit}
		fmt.Fprintln(output, u.Run(t.Context(), output, "add", "shop", "www A 192.0.2.1"))
	})
	killed.Wait()
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	removed := clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, nil, key)).Certified.Record

	output := u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	if clitest.Must(c.Lookup(t.Context(), "shop")).Record.Version == removed.Version {
		t.Errorf("the next command exits with 0, and has written nothing:\n%s", output)
	}
}

// The first run may have been killed after it had forgotten its record, so that its owner never saw the exit code.
func TestAChangeFromAVersionThatIsRepeatedIsNotCalledLost(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	change := []string{"set", "shop", "@ A 192.0.2.1", "--from", "1"}
	u.Want(exit.OK, change...)
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, nil, key))
	if code, output := u.Ark(change...); code != exit.Duplicate || !strings.Contains(output, "version 2 is this very change") {
		t.Errorf("the change is saved, and its repetition exits with %d:\n%s", code, output)
	}
	u.WantVersion(c, 3)
}

// The second claim has the first one's owner and data, and that one's certificate must not pass for its own.
func TestARepeatedClaimOfAReleasedNameIsNotTakenForTheClaimBefore(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "release", "shop", "--yes")
	claim := []string{"claim", "shop", "--from", "2"}
	u.LeavePending(claim...)
	if output := u.Want(exit.OK, claim...); !strings.Contains(output, "Saved: shop.ark version 3") {
		t.Error(output)
	}
	u.Want(exit.Duplicate, claim...)
	u.Want(exit.OK, "release", "shop", "--yes", "--from", "3")
	u.Want(exit.Duplicate, claim...)
	u.WantVersion(u.Cluster.Client(), 4)
}
