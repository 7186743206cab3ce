package builtin

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (c *Client) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	return c.orArchived(ctx, r.Header.Key, func(ctx context.Context) (store.Status, error) {
		statuses, err := c.AcceptAll(ctx, []store.Request{r}, v)
		if err != nil {
			return store.Status{}, err
		}
		return statuses[0], nil
	})
}

func (c *Client) AcceptAll(ctx context.Context, rs []store.Request, v store.Version) ([]store.Status, error) {
	if err := store.CheckAccept(rs, v); err != nil {
		return nil, err
	}
	set := make([]Submission, len(rs))
	for i, r := range rs {
		set[i] = Submission{Request: r, Since: v.Since, Unless: r.Unless}
	}
	set[0].With = len(set) - 1
	answers, err := c.accepts.Do(ctx, set)
	if err != nil {
		return nil, err
	}
	statuses := make([]store.Status, len(rs))
	for i, a := range answers {
		statuses[i] = a.Status
	}
	switch {
	case slices.ContainsFunc(statuses, store.Status.Known):
		return statuses, nil
	case answers[0].Full:
		return nil, store.ErrFull
	}
	return nil, store.ErrSwitched
}

func codesIn(set []Submission) (size int) {
	for i := range set {
		size += len(set[i].Request.Codes)
	}
	return size
}

// sendAccepts makes one call of several sets, each of which is recorded whole or not at all.
func (c *Client) sendAccepts(ctx context.Context, sets [][]Submission) (*[][]Answer, error) {
	group := slices.Concat(sets...)
	rest, err := c.sendGroup(ctx, group)
	if err != nil {
		return nil, err
	}
	answers := make([][]Answer, len(sets))
	for i, set := range sets {
		answers[i], rest = rest[:len(set)], rest[len(set):]
	}
	return &answers, nil
}

// sendGroup sends a group again after each expiry that the client had not heard of.
func (c *Client) sendGroup(ctx context.Context, group []Submission) ([]Answer, error) {
	for {
		expired := c.expired.Load()
		for i := range group {
			group[i].Expired = expired
		}
		answers, err := value(hedge(ctx, c, AcceptCall, AcceptAgainCall, &group, quick))
		switch {
		case err != nil:
			return nil, err
		case len(answers) != len(group):
			return nil, store.Unavailable(errors.New("a store gave the wrong number of answers"))
		case answers[0].Expired == expired:
			return answers, nil
		}
		c.expired.Store(answers[0].Expired)
	}
}

func (c *Client) Read(ctx context.Context, key store.Key) (store.Status, error) {
	return c.orArchived(ctx, key, func(ctx context.Context) (store.Status, error) { return c.reads.Do(ctx, key) })
}

// orArchived runs a call that needs a quorum. If that is slow, it looks for an
// outcome in the archives too: one that is there is committed, and final.
func (c *Client) orArchived(ctx context.Context, key store.Key, call func(context.Context) (store.Status, error)) (store.Status, error) {
	return orCopy(ctx, call, func(ctx context.Context) (store.Status, bool) {
		status, err := c.Archived(ctx, key)
		return status, err == nil && status.State == store.Decided
	})
}

// Archived needs no quorum. It returns the status Absent unless a store that answers soon has an outcome, and fails if none answers.
func (c *Client) Archived(ctx context.Context, key store.Key) (store.Status, error) {
	return c.archived.Do(ctx, key)
}

// askArchives returns the outcomes known to any store that answers soon.
func (c *Client) askArchives(ctx context.Context, keys []store.Key) (*[]store.Status, error) {
	statuses, missing := make([]store.Status, len(keys)), len(keys)
	err := store.Unavailable(errors.New("no store answers"))
	for reply := range askAll(ctx, c, ArchivedCall, &keys) {
		if len(reply) != len(keys) {
			continue
		}
		for i, status := range reply {
			if status.State == store.Decided && statuses[i].State != store.Decided {
				statuses[i] = status
				missing--
			}
		}
		if err = nil; missing == 0 {
			break
		}
	}
	return &statuses, err
}

func (c *Client) RecordBatch(ctx context.Context, b store.Batch) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Put: &b}, bulky)
	return err
}

func (c *Client) DropBatch(ctx context.Context, id string) error {
	_, err := ask(ctx, c, BatchCall, &BatchUpdate{Drop: id}, quick)
	return err
}
