package serve

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func awaitCheckpoint(t *testing.T, c *inproc.Cluster) *cert.CertifiedCheckpoint {
	var begun *cert.CertifiedCheckpoint
	for reader := c.Client(); begun == nil || begun.Certificate == nil; time.Sleep(50 * time.Millisecond) {
		begun = reader.Status(t.Context())[0].Checkpoint
	}
	return begun
}

// A second "init", after a disk was lost with its rollback guard, must not let an empty log vote in a registry that is under way.
func TestADeclarationLapsesOnceThePeersHaveBegun(t *testing.T) {
	c := inproc.Start(t, inproc.Options{})
	begun := awaitCheckpoint(t, c)
	founder, newcomer := c.Keys[0].Public(), record.GenerateKey().Public()
	for _, test := range []struct {
		trust   custody.Trust
		key     record.PublicKey
		reached *cert.CertifiedCheckpoint
		may     bool
	}{
		{custody.Declared, founder, nil, true},
		{custody.Declared, founder, new(cert.CertifiedCheckpoint), true},
		{custody.Declared, founder, begun, false},
		{custody.Declared, newcomer, begun, true},
		{custody.Intact, founder, begun, true},
		{custody.Doubted, founder, nil, false},
	} {
		if mayVoteFromDisk(test.trust, cert.NewVerifier(c.Genesis), test.key, test.reached) != test.may {
			t.Errorf("%+v", test)
		}
	}
}

// Nine founders have begun, and one of them has stopped, before the others first start. No machine has booted since "init".
func TestAFounderThatStartsLateMayVoteWhenItIsNeeded(t *testing.T) {
	knownbug.Expect(t, "late-founders-need-a-vouch", "needs a vouch")
	c := inproc.Start(t, inproc.Options{})
	begun := awaitCheckpoint(t, c)
	if !mayVoteFromDisk(custody.Declared, cert.NewVerifier(c.Genesis), c.Keys[3].Public(), begun) {
		t.Error("a founder that has never run needs a vouch")
	}
}

func TestAnOperatorIsReadyOnlyOnceItIsProven(t *testing.T) {
	ready := readiness{size: 4}
	for want, status := range map[string]wire.Status{
		"starting":                   {State: wire.Starting, Unproven: true},
		"starting, and awaits vouch": {State: wire.Starting, Unproven: true, Awaits: wire.AVouch},
		"hears from too few peers":   {State: wire.Live, Present: 0b11},
		"live, but not yet granted":  {State: wire.Live, Unproven: true},
	} {
		if err := ready.check(status); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for _, present := range []roster.Set{0b111, 0b1} { // It meets its peers, and is then cut off.
		if err := ready.check(wire.Status{State: wire.Live, Present: present}); (err == nil) != (present == 0b111) {
			t.Errorf("while it hears from %b: %v", present, err)
		}
	}
}

// An operator that starts on an empty directory or a copy begins a new log, which nothing on the machine accuses.
func TestNobodyCanVouchForALogThatWasBegunAfterALoss(t *testing.T) {
	s := &OperatorSetup{Registry: &roster.Genesis{Roster: coretest.New(t, 0).Roster}, PrivateKey: record.GenerateKey()}
	s.Data, s.Keep = t.TempDir(), t.TempDir()
	data, err := disk.OpenDir(s.Data)
	if err != nil {
		t.Fatal(err)
	}
	defer data.Close()
	log, _, err := wal.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	for _, step := range []struct {
		lost bool
		want exit.Code
	}{{true, exit.Refused}, {false, exit.Unavailable}} { // Once it has rejoined, all that is missing is a process to take the word.
		if err := log.Append(codec.Append(nil, &signer.Frame{Standing: signer.Standing{Lost: step.lost}}), 0); err != nil {
			t.Fatal(err)
		}
		if err := new(App).vouch(ended, s); exit.Of(err) != step.want {
			t.Errorf("%+v: %v", step, err)
		}
	}
}
