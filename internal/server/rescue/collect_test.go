package rescue_test

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/roster"
)

// handIn sends some certificates, hangs up once they have been taken, and reports whether the operator has said that it has halted.
func handIn(conn transport.Conn, certificates ...*cert.Certified) (halted bool) {
	defer conn.Close()
	conn.Send(&wire.HandIn{Certificates: certificates})
	for {
		switch must(conn.Recv()).(type) {
		case *wire.Halted:
			halted = true
		case *wire.HandedIn:
			return halted
		}
	}
}

// Every signer of the write has lost its disk or lies.
func TestAHaltedOperatorPutsTheCertificatesThatItIsHandedIntoItsSurvey(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	s.Ledgers = append(s.Ledgers, dir)
	saved, filed, forged := s.certified(own[1], quorum), s.proven(own[0], dir), s.certified(s.otherUpdate(own[0]), liars)
	if collected := s.collect(t, dir, filed, forged, saved, saved); collected.Added != 1 {
		t.Errorf("one certificate is news, and %d are kept", collected.Added)
	}
	if p := must(s.plan()); !carries(p, own[1]) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}

// The only operator with a disk was down while the rules were amended, and the write is from after that.
func TestAHaltedOperatorIsHandedTheChangesOfRosterThatItHasMissed(t *testing.T) {
	s, dir := newScene(), faultfs.NewMemory()
	first := s.v.Roster()
	change := s.certified(must(must(first.Amend(roster.DefaultRules())).Sign(s.v.ID(), first.Record, s.offline...)), quorum)
	must(0, s.v.Follow(change))
	saved := s.certified(s.claim(1)[0], quorum)
	s.v = cert.NewVerifier(s.v.Genesis())
	s.collect(t, dir, change, saved)
	if p := must(s.plan()); !carries(p, saved.Record) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}

// collect has seat 0 halt, take some certificates from a client, and give its survey.
func (s *scene) collect(t *testing.T, dir disk.FS, certificates ...*cert.Certified) rescue.Collection {
	survey, listener := must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0])), must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		conn := must(transport.Dialer{Registry: s.v.ID()}.Dial(ctx, listener.Addr().String(), 0, s.keys[0].Public()))
		if !handIn(conn, certificates...) {
			t.Error("the client is not told of the halt")
		}
	}()
	collected := must(rescue.Collect(ctx, listener, dir, s.v.Genesis(), s.keys[0], survey, rescue.OpenLedger(dir, s.v.Genesis(), survey)))
	s.Surveys[0] = must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0]))
	return collected
}

// handed-in-certificate-is-not-stored. The machine loses its power just after the owner has been answered.
func TestACertificateIsDurableBeforeItIsAcknowledged(t *testing.T) {
	s, dir := newScene(), faultfs.NewMemory()
	saved := s.certified(s.claim(1)[0], quorum)
	survey, listener := must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0])), must(net.Listen("tcp", "127.0.0.1:0"))
	go rescue.Collect(t.Context(), listener, dir, s.v.Genesis(), s.keys[0], survey, nil)
	handIn(must(transport.Dialer{Registry: s.v.ID()}.Dial(t.Context(), listener.Addr().String(), 0, s.keys[0].Public())), saved)
	left := dir.Clone()
	left.Crash(nil)
	s.Surveys[0] = must(rescue.Halt(left, s.v.Genesis(), 0, s.keys[0]))
	if again := must(rescue.Halt(left, s.v.Genesis(), 0, s.keys[0])); again.Digest() != s.Surveys[0].Digest() {
		t.Error("a halt that is repeated gives another survey")
	}
	if p := must(s.plan()); !carries(p, saved.Record) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}

func TestACertificateThatCannotBeStoredIsNotAcknowledged(t *testing.T) {
	s, dir := newScene(), faultfs.NewMemory()
	survey, listener := must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0])), must(net.Listen("tcp", "127.0.0.1:0"))
	go rescue.Collect(t.Context(), listener, unsyncable{dir}, s.v.Genesis(), s.keys[0], survey, nil)
	conn := must(transport.Dialer{Registry: s.v.ID()}.Dial(t.Context(), listener.Addr().String(), 0, s.keys[0].Public()))
	defer conn.Close()
	conn.Send(&wire.HandIn{Certificates: []*cert.Certified{s.certified(s.claim(1)[0], quorum)}})
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		if _, isTaken := m.(*wire.HandedIn); isTaken {
			t.Fatal("the owner is told that its certificate is handed in")
		}
	}
}

// unsyncable is a directory whose files cannot be synced once they hold more than a sector.
type unsyncable struct{ disk.FS }

type unsyncableFile struct{ disk.File }

func (u unsyncable) Open(name string) (disk.File, error) {
	f, err := u.FS.Open(name)
	return unsyncableFile{f}, err
}

func (f unsyncableFile) Sync() error {
	if f.Size() > 512 {
		return syscall.EIO
	}
	return f.File.Sync()
}

// old-certificates-fill-the-halt. An epoch lasts as long as its roster, so nearly all of an owner's certificates are of
// the present one.
func TestAHaltedOperatorKeepsNoCertificateOfAVersionThatItsLedgerHas(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	if collected := s.collect(t, dir, s.certified(own[0], quorum), s.certified(own[1], quorum)); collected.Added != 1 {
		t.Errorf("one certificate is news, and %d are kept", collected.Added)
	}
}
