package govern

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An olderConn is that of an operator which says that its release is the one before, for as long as isOlder is set.
type olderConn struct {
	transport.Conn
	isOlder *atomic.Bool
}

func (c olderConn) Send(m wire.Message) {
	if status, ok := m.(*wire.Status); ok && c.isOlder.Load() {
		older := *status
		older.Revision--
		m = &older
	}
	c.Conn.Send(m)
}

// beforeASwitch returns a user of a registry with two shards, whose last seat lags in the second, and a signed switch to the newest revision.
func beforeASwitch(t *testing.T) (u *clitest.User, draft string, lags *atomic.Bool) {
	t.Parallel()
	rules := roster.DefaultRules()
	rules.Revision--
	lags = new(atomic.Bool)
	lags.Store(true)
	u = &clitest.User{T: t, Dir: t.TempDir(), Opened: map[string]record.Signer{}}
	u.Cluster = inproc.Start(t, inproc.Options{Shards: 2, Rules: &rules, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		if s.Seat != 3 || s.Shard != 1 {
			return nil
		}
		return func(conn transport.Conn) transport.Conn { return olderConn{conn, lags} }
	}})
	clitest.Must(0, files.WriteJSON(files.Create, u.File("genesis.json"), u.Cluster.Genesis))
	draft = u.File("change.json")
	u.Want(exit.OK, "roster", "amend", "--revision", fmt.Sprint(roster.NewestRevision), "--out", draft)
	for seat, key := range u.Cluster.OfflineKeys[:3] {
		file := u.File(fmt.Sprint("offline-", seat, ".key"))
		u.Opened[file] = key
		u.Want(exit.OK, "roster", "sign", draft, "--yes", "--key", file)
	}
	return u, draft, lags
}

func wantSaid(t *testing.T, output, words string) {
	t.Helper()
	if !strings.Contains(output, words) {
		t.Errorf("%q is not in:\n%s", words, output)
	}
}

func TestASwitchOfRevisionWaitsForTheLastOperator(t *testing.T) {
	u, draft, lags := beforeASwitch(t)
	laggard := u.Cluster.Genesis.Roster.Operators[3].Name
	wantSaid(t, u.Want(exit.OK, "status"), fmt.Sprintf("3 of 4 operators can run revision %d, which waits for %s", roster.NewestRevision, laggard))
	wantSaid(t, u.Want(exit.Unavailable, "roster", "submit", draft), fmt.Sprintf("%s runs at most revision %d in shard 1", laggard, roster.NewestRevision-1))
	u.Want(exit.Unavailable, "submit", draft)
	u.Want(exit.Unavailable, "roster", "submit", draft, "--without", "2")
	wantSaid(t, u.Want(exit.OK, "roster", "show"), "Roster 1")

	lags.Store(false)
	wantSaid(t, u.Want(exit.OK, "status"), "every operator can run")
	u.Want(exit.OK, "roster", "submit", draft)
	if status := statusAfterAChange(u); strings.Contains(status, "can run") {
		t.Errorf("the switch is over, and the status is:\n%s", status)
	}
}

func TestASwitchOfRevisionMayLeaveBehindAsManyAsCanLie(t *testing.T) {
	u, draft, _ := beforeASwitch(t)
	laggard := u.Cluster.Genesis.Roster.Operators[3].Name
	wantSaid(t, u.Want(exit.Usage, "roster", "submit", draft, "--without", "nobody"), `no operator is called "nobody"`)
	wantSaid(t, u.Want(exit.Usage, "roster", "submit", draft, "--without", "4"), "there is no seat 4")
	wantSaid(t, u.Want(exit.Usage, "roster", "submit", draft, "--without", laggard, "--without", "2"), "can do without 1")
	u.Want(exit.OK, "roster", "submit", draft, "--without", laggard)
	wantSaid(t, u.Want(exit.OK, "roster", "show"), "Roster 2")
}

// statusAfterAChange returns the first status in which every shard works. Operators hear nobody for a moment between two rosters.
func statusAfterAChange(u *clitest.User) string {
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(20 * time.Millisecond) {
		if code, status := u.Ark("status"); code == exit.OK {
			return status
		}
	}
	return u.Want(exit.OK, "status")
}
