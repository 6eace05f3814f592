package client

import (
	"bytes"
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/record"
)

// lookupWindow is how many lookups LookupAll has under way. With answers 200 ms away, it allows 40,000 a second.
const lookupWindow = 8192

// LookupAll is Lookup for many names. For each it returns the newest record, which is nil if the name was never claimed, or why it
// cannot be read. A lookup that fails is made again for as long as others succeed, so a list that is more than a server allows at once
// is only slower. Each attempt has patience at most, or the usual five seconds if that is zero.
func (c *Client) LookupAll(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error) {
	records, errs, open := make([]*record.Record, len(names)), make([]error, len(names)), make([]int, len(names))
	for i := range open {
		open[i] = i
	}
	for len(open) > 0 {
		c.lookupOnce(ctx, names, open, patience, records, errs)
		var failed []int
		var pause time.Duration
		for _, i := range open {
			if errs[i] != nil {
				failed, pause = append(failed, i), max(pause, RetryAfter(errs[i]))
			}
		}
		if len(failed) == len(open) || c.sleep(ctx, min(pause, time.Second)) != nil {
			break
		}
		open = failed
	}
	return records, errs
}

// lookupOnce makes one attempt at each of the names that are open. After a whole window of failures in a row it gives the rest the last
// error, so that an outage is reported in seconds however long the list is.
func (c *Client) lookupOnce(ctx context.Context, names []string, open []int, patience time.Duration, records []*record.Record, errs []error) {
	type outcome struct {
		index  int
		record *record.Record
		err    error
	}
	window := min(lookupWindow, max(1, c.maxPending/2))
	outcomes := make(chan outcome, window)
	for _, i := range open {
		errs[i] = errClosed
	}
	var lastErr error
	for begun, ended, failures := 0, 0, 0; ended < len(open); {
		if begun < len(open) && begun-ended < window && failures < window && ctx.Err() == nil {
			i, deadline := open[begun], time.Time{}
			if patience > 0 {
				deadline = time.Now().Add(patience)
			}
			begun++
			c.LookupAsync(names[i], deadline, func(result *Result, err error) {
				if err != nil {
					outcomes <- outcome{i, nil, err}
				} else {
					outcomes <- outcome{i, result.Record, nil}
				}
			})
			continue
		}
		if begun == ended && ctx.Err() == nil {
			break
		}
		select {
		case o := <-outcomes:
			ended++
			records[o.index], errs[o.index] = detached(o.record), o.err
			if failures++; o.err == nil {
				failures = 0
			} else {
				lastErr = o.err
			}
		case <-ctx.Done():
			lastErr, ended = unavailable(ctx.Err()), len(open)
		}
	}
	for _, i := range open {
		if errs[i] == errClosed && lastErr != nil {
			errs[i] = lastErr
		}
	}
}

func (c forwarder) LookupBatch(ctx context.Context, names []record.NameHash, nonce [16]byte) ([]forwarding.Proof, error) {
	type outcome struct {
		*Result
		err error
	}
	outcomes, byShard := make(chan outcome, len(names)), map[*shard][]*lookup{}
	done := func(result *Result, err error) { outcomes <- outcome{result, err} }
	deadline, _ := ctx.Deadline()
	for _, hash := range names {
		sh := c.shardOf(hash)
		byShard[sh] = append(byShard[sh], &lookup{hash: hash, nonce: &nonce, deadline: deadline, done: done})
	}
	for sh, lookups := range byShard {
		sh.reads.begin(lookups...)
	}
	var proofs []forwarding.Proof
	var err error
	trimmed := map[*cert.Answer]*cert.Answer{}
	for range names {
		o := <-outcomes
		if o.err != nil {
			err = o.err
		} else if answer := trimmed[o.answer]; answer != nil {
			answer.Items = append(answer.Items, *o.item)
		} else {
			ask, answer := o.Proof()
			trimmed[o.answer], proofs = answer, append(proofs, forwarding.Proof{Ask: ask, Answer: answer})
		}
	}
	return proofs, err
}

// detached returns a copy of a record that does not keep alive the whole message that it came in.
func detached(r *record.Record) *record.Record {
	if r == nil {
		return nil
	}
	if copied, err := record.Parse(bytes.Clone(r.Bytes())); err == nil {
		return copied
	}
	return r
}
