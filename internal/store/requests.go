package store

import (
	"context"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// Accept durably records r, provided that v is still the active version of its
// model's name. If its key is known already, whatever the version, Accept changes
// nothing and returns the first request's status: compare the fingerprints.
// Otherwise it may return ErrSwitched (read the Catalog again) or ErrFull.
// ErrBusy says nothing of whether the key is known.
func (c *Client) Accept(ctx context.Context, r Request, v Version) (Status, error) {
	if r.Header.Model != v.Model || len(r.Codes) > MaxCodes {
		return Status{}, fmt.Errorf("%w: the request is too large, or for another version", ErrInvalid)
	}
	return c.orArchived(ctx, r.Header.Key, func(ctx context.Context) (Status, error) {
		answer, err := c.accepts.do(ctx, Submission{r, v.Since})
		switch {
		case err != nil:
			return Status{}, err
		case answer.Full:
			return Status{}, ErrFull
		case answer.Status.State == Absent:
			return Status{}, ErrSwitched
		}
		return answer.Status, nil
	})
}

// Read returns a request's status. An outcome can be read without a quorum.
func (c *Client) Read(ctx context.Context, key Key) (Status, error) {
	return c.orArchived(ctx, key, func(ctx context.Context) (Status, error) { return c.reads.do(ctx, key) })
}

// orArchived runs a call that needs a quorum. If that is slow, it looks for an
// outcome in the archives too: one that is there is committed, and final.
func (c *Client) orArchived(ctx context.Context, key Key, call func(context.Context) (Status, error)) (Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcome := make(chan Status, 1)
	defer time.AfterFunc(quick, func() {
		// The one store that has it may be slow, or just starting.
		for pause := 2 * quick; ctx.Err() == nil; pause = min(2*pause, 8*quick) {
			if status, err := c.archived.do(ctx, key); err == nil && status.State == Decided {
				outcome <- status
				cancel()
			}
			cluster.Sleep(ctx, pause)
		}
	}).Stop()
	status, err := call(ctx)
	if err != nil && len(outcome) > 0 {
		return <-outcome, nil
	}
	return status, err
}

// askArchives returns the outcomes known to any store that answers soon.
func (c *Client) askArchives(ctx context.Context, keys []Key) (*[]Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*quick)
	defer cancel()
	stores := c.credentials.Stores()
	replies := make(chan *[]Status, len(stores))
	for _, peer := range stores {
		go func() {
			reply, _ := ArchivedCall.Call(ctx, c.fence, peer, &keys)
			replies <- reply
		}()
	}
	statuses, missing := make([]Status, len(keys)), len(keys)
	for asked := 0; asked < len(stores) && missing > 0; asked++ {
		if reply := <-replies; reply != nil && len(*reply) == len(keys) {
			for i, status := range *reply {
				if status.State == Decided && statuses[i].State != Decided {
					statuses[i] = status
					missing--
				}
			}
		}
	}
	return &statuses, nil
}

// RecordBatch durably records b, until Finish or DropBatch names it. The stores
// also drop a batch none of whose members is open. Batches may overlap, as when
// a deposed scheduler has not yet noticed.
func (c *Client) RecordBatch(ctx context.Context, b Batch) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Put: &b}, bulky)
	return err
}

// DropBatch forgets a recorded batch.
func (c *Client) DropBatch(ctx context.Context, id string) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Drop: id}, quick)
	return err
}
