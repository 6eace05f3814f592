package wide

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
)

// flooder is the number of the source that floods. No other client has it.
const flooder = 61000

// flood has one address send every kind of request to every server, far beyond its budgets, and open connections on which it says
// nothing, or nonsense. The rates are bounded so that the flooder does not take the processors that the servers share with it.
func (s *script) flood() {
	ctx, cancel := context.WithCancel(s.ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	send := func(perSecond int, one func()) {
		senders.Go(func() {
			for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-tick {
				for range perSecond / 50 {
					one()
				}
			}
		})
	}
	dial, servers := dialFrom(flooder), slices.Concat(s.allOperators(), s.mirrors)
	var clients []*client.Client
	for _, n := range servers {
		c := get(client.Dial(ctx, client.Config{Reveal: true, Genesis: s.genesis, Memory: client.NoMemory, Dial: dial, Mirrors: []string{n.addr()}}))
		defer c.Close()
		clients = append(clients, c)
	}
	send(20_000, func() {
		pick(clients).LookupAsync(users.SecretName(), time.Now().Add(lookupLimit), func(*client.Result, error) {})
	})
	send(1500, func() {
		r := s.sign(record.Content{Name: users.SecretName(), Version: 1, Owner: record.Sole(s.owners.Keys[0].Public())}, nil)
		pick(clients).SubmitAfterAsync(nil, r, time.Now().Add(lookupLimit), func(*client.Outcome, error) {})
	})
	send(500, func() { senders.Go(func() { loiter(ctx, dial, pick(servers).addr()) }) })
	browser := newBrowser(flooder)
	defer browser.CloseIdleConnections()
	send(500, func() {
		senders.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, pick(honest(s.mirrors)).web()+"/v1/names/"+users.SecretName(), nil)
			if reply, err := browser.Do(request); err == nil {
				reply.Body.Close()
			}
		})
	})
	s.note("one address floods every operator and mirror")
	s.window(event{Kind: kindServed, Promise: floodsStarveNobody}, func() { s.sleep(25 * time.Second) })
	s.demandProgress(floodsStarveNobody, prompt, "while "+s.latest)
}

// loiter holds a connection for a few seconds, and on every second one sends random bytes.
func loiter(ctx context.Context, dial dialer, addr string) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := dial(ctx, addr)
	if err != nil {
		return
	}
	defer conn.Close()
	if intN(2) == 0 {
		nonsense := make([]byte, 1+intN(4000))
		rand.Read(nonsense)
		conn.Write(nonsense)
	}
	<-ctx.Done()
}
