package builtin

import (
	"context"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

func (c *Client) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	if r.Header.Model != v.Model || len(r.Codes) > store.MaxCodes {
		return store.Status{}, fmt.Errorf("%w: the request is too large, or for another version", store.ErrInvalid)
	}
	return c.orArchived(ctx, r.Header.Key, func(ctx context.Context) (store.Status, error) {
		answer, err := c.accepts.Do(ctx, Submission{r, v.Since})
		switch {
		case err != nil:
			return store.Status{}, err
		case answer.Full:
			return store.Status{}, store.ErrFull
		case answer.Status.State == store.Absent:
			return store.Status{}, store.ErrSwitched
		}
		return answer.Status, nil
	})
}

func (c *Client) Read(ctx context.Context, key store.Key) (store.Status, error) {
	return c.orArchived(ctx, key, func(ctx context.Context) (store.Status, error) { return c.reads.Do(ctx, key) })
}

// orArchived runs a call that needs a quorum. If that is slow, it looks for an
// outcome in the archives too: one that is there is committed, and final.
func (c *Client) orArchived(ctx context.Context, key store.Key, call func(context.Context) (store.Status, error)) (store.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcome := make(chan store.Status, 1)
	defer time.AfterFunc(quick, func() {
		// The one store that has it may be slow, or just starting.
		for pause := 2 * quick; ctx.Err() == nil; pause = min(2*pause, 8*quick) {
			if status, err := c.archived.Do(ctx, key); err == nil && status.State == store.Decided {
				outcome <- status
				cancel()
			}
			process.Sleep(ctx, pause)
		}
	}).Stop()
	status, err := call(ctx)
	if err != nil && len(outcome) > 0 {
		return <-outcome, nil
	}
	return status, err
}

// askArchives returns the outcomes known to any store that answers soon.
func (c *Client) askArchives(ctx context.Context, keys []store.Key) (*[]store.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*quick)
	defer cancel()
	stores := c.credentials.Stores()
	replies := make(chan *[]store.Status, len(stores))
	for _, peer := range stores {
		go func() {
			reply, _ := ArchivedCall.Call(ctx, c.fence, peer, &keys)
			replies <- reply
		}()
	}
	statuses, missing := make([]store.Status, len(keys)), len(keys)
	for asked := 0; asked < len(stores) && missing > 0; asked++ {
		if reply := <-replies; reply != nil && len(*reply) == len(keys) {
			for i, status := range *reply {
				if status.State == store.Decided && statuses[i].State != store.Decided {
					statuses[i] = status
					missing--
				}
			}
		}
	}
	return &statuses, nil
}

func (c *Client) RecordBatch(ctx context.Context, b store.Batch) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Put: &b}, bulky)
	return err
}

func (c *Client) DropBatch(ctx context.Context, id string) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Drop: id}, quick)
	return err
}
