package updates

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/memo"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// A name gains one version at a time, and tools such as Terraform send many updates at once. So the updates that wait
// for a name are judged in order, each with its own prerequisites and reply, and saved as one version.

const (
	// maxAttempts bounds how often updates are judged again because another writer came first.
	maxAttempts = 100
	// startPatience is how long a starting server tries to take its secrets over. If that fails, the first update for
	// each does it.
	startPatience = 5 * time.Second
)

// A job is an update that waits for its reply.
type job struct {
	*update
	ctx      context.Context
	verdict  error
	isSaved  bool // it counts as saved, provided that its version is
	clashing []dns.RR
	done     chan error
}

// A queue holds a name's jobs.
type queue struct {
	floors   floors                 // for the worker alone
	included atomic.Pointer[string] // see lookAhead

	mu        sync.Mutex
	jobs      []*job
	hasWorker bool
}

// add queues a job, and reports whether the caller must start a worker.
func (q *queue) add(j *job) (needsWorker bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	needsWorker, q.hasWorker, q.jobs = !q.hasWorker, true, append(q.jobs, j)
	return needsWorker
}

// next returns the jobs to be saved as one version. Two that change the same host never share a version, so that the
// history shows every update that was saved. If it returns none, the worker must end.
func (q *queue) next() (jobs []*job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	changed := map[string]bool{}
	q.jobs = slices.DeleteFunc(q.jobs, func(j *job) bool {
		if j.ctx.Err() != nil {
			return true
		}
		isLater := slices.ContainsFunc(j.changes, func(rr dns.RR) bool { return changed[rr.Header().Name] })
		for _, rr := range j.changes {
			changed[rr.Header().Name] = true
		}
		if !isLater {
			jobs = append(jobs, j)
		}
		return !isLater
	})
	q.hasWorker = len(jobs) > 0
	return jobs
}

// rejoin puts some jobs back at the head of the queue if others wait, and reports whether it has.
func (q *queue) rejoin(jobs []*job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.jobs) == 0 {
		return false
	}
	q.jobs = append(jobs, q.jobs...)
	return true
}

// save returns nil once an update is saved, or has been found to change nothing.
func (s *Server) save(ctx context.Context, u *update) error {
	j, q := &job{update: u, ctx: ctx, done: make(chan error, 1)}, s.queues[u.name]
	if q.add(j) {
		s.workers.Go(func() { s.work(u.name) })
	}
	select {
	case err := <-j.done:
		if err == errOthersSecret { // This server may just have taken the secret over. Wait a second, so that the tool's next try is signed after that.
			awaitSecond(ctx, uint64(time.Now().Unix())+1)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

var errBurst = errors.New("more updates have come")

// work answers a name's jobs until none is left.
//
// In a burst, more updates come while the names are looked up for the first. They must not be judged by lookups that
// began before they came. So the worker starts again with them all, which is quicker than saving a second version. It
// does that only once, or a steady stream would never be answered.
func (s *Server) work(name string) {
	q, isFirstLook := s.queues[name], true
	for jobs := q.next(); len(jobs) > 0; jobs = q.next() {
		ctx := jobs[len(jobs)-1].ctx // The newest job's deadline is the latest.
		err := s.edit(ctx, name, func(t target, hs holders) ([]byte, error) {
			isBurst := isFirstLook && q.rejoin(jobs)
			if isFirstLook = false; isBurst {
				return nil, errBurst
			}
			for _, j := range jobs {
				t = s.judge(ctx, j, t, hs)
			}
			return t.data, nil
		})
		if err != errBurst {
			s.answer(name, jobs, err)
		}
	}
}

// answer gives each job its verdict, unless their version has failed with err.
func (s *Server) answer(name string, jobs []*job, err error) {
	for _, j := range jobs {
		if err != nil {
			j.done <- err
			continue
		}
		for _, rr := range j.clashing {
			s.clashes.Inc()
			s.cfg.Log.Warn("a record is left out, since a CNAME cannot stand beside another record",
				"record", rr.String(), "secret", j.signer.Name)
		}
		if j.isSaved {
			s.cfg.Log.Info("saved", "name", name, "secret", j.signer.Name)
		}
		j.done <- j.verdict
	}
}

// judge gives a job its verdict, and returns the target as the job leaves it.
func (s *Server) judge(ctx context.Context, j *job, t target, hs holders) target {
	if j.isSaved, j.clashing, j.verdict = false, nil, s.admit(j.update, hs, s.queues[j.name].floors); j.verdict != nil {
		return t
	}
	data, clashing, err := j.apply(t)
	if j.verdict = err; err != nil {
		return t
	} else if !bytes.Equal(data, t.data) {
		after := maps.Clone(hs)
		own := after[s.id]
		own.Signed = max(own.Signed, j.signed)
		after[s.id] = own
		if j.verdict = s.checkRoom(t, data, after); j.verdict != nil {
			return t
		} else if j.verdict = s.checkServers(ctx, t, data); j.verdict != nil {
			return t
		}
		hs[s.id], j.isSaved = own, true
	}
	j.clashing, t.data = clashing, data
	return t
}

func (s *Server) checkRoom(t target, data []byte, hs holders) error {
	noted, err := s.memoWith(t.edited(), hs)
	if size := len(data) + len(noted); size > record.MaxData {
		return authority.Refuse(dns.RcodeRefused, "a name has room for %d bytes, and this would take %d", record.MaxData, size)
	}
	return err
}

// memoWith returns a record's memo with other holders. A registry that has yet to take format 2 has no memos.
func (s *Server) memoWith(r *record.Record, hs holders) ([]byte, error) {
	if len(hs) == 0 || s.cfg.Registry.Verifier().Roster().Rules.RecordFormat() == record.Format1 {
		return r.Memo, nil
	}
	return memo.With(r.Memo, memoMember, hs)
}

// edit saves the data that revise returns for the newest version of a name, and the holders as revise leaves them. If
// another writer is first, prerequisites may have ceased to hold, so it begins again.
func (s *Server) edit(ctx context.Context, name string, revise func(target, holders) ([]byte, error)) error {
	fs := s.queues[name].floors
	for range maxAttempts {
		t, err := s.find(ctx, name)
		if err == nil && t.managed {
			err = s.checkUnshared(ctx, t)
		}
		if err != nil {
			return err
		}
		from, hs := t.edited(), holdersIn(t.edited())
		fs.look(hs, s.id, s.cfg.Secrets)
		data, err := revise(t, hs)
		if err != nil {
			return err
		}
		noted, err := s.memoWith(from, hs)
		if err != nil || bytes.Equal(data, from.Data) && bytes.Equal(noted, from.Memo) {
			return err // Nothing changes, and the lookup was fresh, so no write is needed.
		}
		if saved, err := s.write(ctx, t.found, data, noted); err != nil {
			return err
		} else if saved != nil {
			fs.look(holdersIn(saved), s.id, s.cfg.Secrets)
			return nil
		}
	}
	return fmt.Errorf("other writers of %s were first every time", name)
}

// write returns the version after the current one, or nil if that is another request's.
func (s *Server) write(ctx context.Context, current *client.Result, data, noted []byte) (*record.Record, error) {
	from := current.Record
	result, err := s.writer.Do(ctx, owner.Change{
		Verb: owner.Set, Name: from.Name, Data: data, Memo: noted, Keys: s.cfg.Keys,
		From: from.Version, FromDigest: from.Digest(), Current: current, OnRead: s.cfg.KeepRead,
	})
	switch {
	case errors.As(err, new(*owner.StaleError)):
		return nil, nil
	case errors.Is(err, client.ErrNotClaimed) || errors.As(err, new(*owner.NotOwnerError)):
		return nil, authority.Refuse(dns.RcodeNotAuth, "this server's keys cannot sign for %s: %w", from.Name, err)
	case err != nil || result.Status != owner.Saved:
		return nil, err
	}
	if s.cfg.Keep != nil {
		if err := s.cfg.Keep(result.Certified); err != nil {
			return nil, fmt.Errorf("it is saved, but its certificate cannot be kept: %w", err)
		}
	}
	return result.Certified.Record, nil
}

// takeOver makes a starting server the holder of those of its secrets that another server holds. That other may be this
// server's earlier self, whose directory was lost. takeOver must finish before any update is accepted.
func (s *Server) takeOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	var names sync.WaitGroup
	for name, q := range s.queues {
		names.Go(func() {
			s.edit(ctx, name, func(t target, hs holders) ([]byte, error) { // The error is ignored, since Check reports a name that cannot be read.
				for tag, f := range q.floors {
					if f.isOthers {
						hs.give(tag, s.id)
					}
				}
				return t.data, nil
			})
		})
	}
	names.Wait()
}

// checkServers refuses a delegation to a server in a .ark name that anybody could claim, or that cannot be pinned. If
// that were found only when the version is signed, the other updates in it would fail too.
func (s *Server) checkServers(ctx context.Context, t target, data []byte) error {
	hosts := compose.NewServers(t.own.Name, t.data, data)
	warnings, err := compose.CheckServerOwners(ctx, s.cfg.Registry, hosts)
	for _, warning := range warnings {
		s.cfg.Log.Warn("a delegation may not work", "why", warning)
	}
	if err == nil && len(hosts) > 0 {
		_, err = s.reader.Draft(ctx, t.edited(), data, s.cfg.Registry.Verifier().Roster().Rules.RecordFormat())
	}
	isCertain := errors.As(err, new(*compose.UnownedError)) || errors.As(err, new(*zonetext.UnownedError))
	if isCertain || errors.Is(err, record.ErrTooLarge) {
		return authority.Refuse(dns.RcodeRefused, "%w", err)
	}
	return err
}
