// Package follow keeps a cert.Verifier at the newest roster. Clients, mirrors, auditors and operators all fetch the
// changes of roster through it, and no other package of the product asks a server for them.
//
// The Verifier judges every change, and chooses between rival branches. But it can judge only what it is shown, and a
// server may have shown it a branch that retired keys have forged. So this package asks each server for enough that an
// honest one would expose such a branch. It also stores each change before anybody acts on it.
//
//   - this file makes the requests and the replies;
//   - compare.go chooses how far back to ask on a connection that lasts;
//   - store.go stores the changes, and says what happens when the disk fails.
package follow

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/hosts"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// visitTimeout is how long Visit gives a server to show the changes.
const visitTimeout = 2 * time.Second

// A Follower fetches the changes of roster for one Verifier. It has no state of its own, so it may be copied.
type Follower struct {
	Verifier *cert.Verifier
	// Judged, if set, is told the Verifier's verdict on each list of changes, before the next message is read.
	Judged func(error)
	// Linger, if set, may take over a connection on which the changes are still arriving when Visit has to return. It
	// returns true if it will close the connection itself. ended is closed once Visit's reader has stopped.
	Linger func(c transport.Conn, ended <-chan struct{}) bool
}

// Of returns the Follower of a program that has nothing to do when the roster changes.
func Of(v *cert.Verifier) Follower { return Follower{Verifier: v} }

// Unproven returns a request for every change that did not come with the genesis file. It is the first request on a
// connection, since any change that the Verifier has from servers may be forged.
func (f Follower) Unproven(id uint64) *wire.GetRosters {
	return &wire.GetRosters{ID: id, After: f.Verifier.Handed()}
}

// Newer returns a request for the changes after the newest one known. No other request has a shorter reply, so it also
// serves as a ping. It cannot expose a forged branch that is as long as the true one.
func (f Follower) Newer(id uint64) *wire.GetRosters {
	return &wire.GetRosters{ID: id, After: f.Verifier.Roster().Version()}
}

// Reply returns a server's reply to a request for changes of roster.
func (f Follower) Reply(m *wire.GetRosters) *wire.Rosters {
	return wire.FirstRosters(m.ID, f.Verifier.News(m.After))
}

// Take follows a server's list of changes. After an error, the changes before the one at fault stand.
func (f Follower) Take(m *wire.Rosters) error {
	err := f.Verifier.Follow(m.Changes...)
	if f.Judged != nil {
		f.Judged(err)
	}
	return err
}

// next takes the next list that arrives on a connection, and drops the messages before it.
func (f Follower) next(c transport.Conn) error {
	for {
		m, err := c.Recv()
		if err != nil {
			return err
		}
		if list, ok := m.(*wire.Rosters); ok {
			return f.Take(list)
		}
	}
}

// Visit asks the server at the other end for the unproven changes, and sees that the connection is closed. A list that
// does not verify changes nothing, so there is no error.
//
// Give it to a transport.Dialer as WrongKey. A seat that shows an unexpected key may have had a handover. If all the
// seats have, a client could learn the new roster from nobody else.
func (f Follower) Visit(ctx context.Context, c transport.Conn) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.Send(f.Unproven(1))
		_ = f.next(c)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(visitTimeout):
	}
	lingers := f.Linger != nil && transport.IsFirstArriving(c) && f.Linger(c, ended)
	if !lingers {
		c.Close()
		<-ended
	}
}

// Listen follows the newer changes that an operator knows of, and those that it announces later, and calls heard after
// each list. It returns when the connection ends or a list does not verify.
func (f Follower) Listen(c transport.Conn, heard func()) {
	c.Send(f.Newer(0))
	for f.next(c) == nil {
		heard()
	}
}

// AskGenesisMirrors asks the mirrors that the genesis file lists for changes of roster. Once every operator has moved,
// those mirrors may be the only known addresses that still answer. tcp may be nil.
func (f Follower) AskGenesisMirrors(ctx context.Context, tcp transport.DialFunc) {
	if tcp == nil {
		hosts.System.Await(ctx, f.Verifier.Genesis().Mirrors...)
	}
	ctx, cancel := context.WithTimeout(ctx, transport.HandshakeTimeout+visitTimeout)
	defer cancel()
	dialer := transport.Dialer{Registry: f.Verifier.ID(), TCP: tcp}
	var asking sync.WaitGroup
	for _, addr := range f.Verifier.Genesis().Mirrors {
		asking.Go(func() {
			for shard := range f.Verifier.Shards() { // It may serve only one, and any will do.
				c, err := dialer.Dial(ctx, addr, shard, record.PublicKey{})
				if err == nil {
					f.Visit(ctx, c)
				}
				if !errors.Is(err, transport.ErrOtherRegistry) {
					return
				}
			}
		})
	}
	asking.Wait()
}
