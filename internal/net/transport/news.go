package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A Follower knows the rosters up to some version, and verifies the changes that it is shown. A cert.Verifier is one.
type Follower interface {
	Follow(changes ...*cert.Certified) error
}

// newsTimeout is how long a server is given to show the changes of roster.
const newsTimeout = 2 * time.Second

// wrongKey closes a connection to a server that does not hold the key which was expected. The seat may have had a new key since
// the caller's roster, and once every seat has, nobody else could say so. So the server is first asked for the changes. Those
// verify by themselves, and the next attempt then expects the right key.
func (d Dialer) wrongKey(ctx context.Context, c Conn, addr string) error {
	if d.Rosters != nil {
		AskForNews(ctx, c, d.Rosters)
	} else {
		c.Close()
	}
	return fmt.Errorf("%s: %w", addr, ErrWrongKey)
}

// A Keeper is a Follower that can wait for changes which are still arriving when AskForNews has to return.
type Keeper interface {
	// Keep reports whether it will close the connection itself. The channel is closed once that is no longer read.
	Keep(c Conn, ended <-chan struct{}) bool
}

// AskForNews shows f the changes of roster that the server at the other end knows of, and sees that the connection is closed.
func AskForNews(ctx context.Context, c Conn, f Follower) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.Send(&wire.GetRosters{ID: 1}) // All of them, since the caller may be on a forged branch.
		for m, err := c.Recv(); err == nil; m, err = c.Recv() {
			if rosters, ok := m.(*wire.Rosters); ok {
				_ = f.Follow(rosters.Changes...) // A forgery changes nothing.
				return
			}
		}
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(newsTimeout):
	}
	if keeper, ok := f.(Keeper); !ok || !IsFirstArriving(c) || !keeper.Keep(c, ended) {
		c.Close()
		<-ended
	}
}

// AskGenesisMirrors takes v through the changes of roster that the mirrors in its genesis file know of. Once every operator has moved,
// theirs may be the only known addresses that still answer. tcp may be nil.
func AskGenesisMirrors(ctx context.Context, v *cert.Verifier, tcp DialFunc) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout+newsTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, addr := range v.Genesis().Mirrors {
		asking.Go(func() {
			for shard := range v.Shards() { // It may serve only one, and any will do.
				c, err := Dialer{Registry: v.ID(), TCP: tcp}.Dial(ctx, addr, shard, record.PublicKey{})
				if err == nil {
					AskForNews(ctx, c, v)
				}
				if !errors.Is(err, ErrOtherRegistry) {
					return
				}
			}
		})
	}
	asking.Wait()
}
