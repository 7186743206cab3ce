package builtin

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// This file is the calls about the log of outcomes.

func (c *Client) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	if f.By.IsZero() {
		return value(ask(ctx, c, FinishCall, &f, bulky))
	}
	fresh, cancel := context.WithDeadline(ctx, f.By)
	defer cancel()
	number, err := value(ask(fresh, c, FinishCall, &f, bulky))
	if errors.Is(err, store.ErrUnavailable) && fresh.Err() != nil {
		if _, err = c.Head(ctx); err == nil {
			err = store.ErrStale
		}
	}
	return number, err
}

func (c *Client) Head(ctx context.Context) (uint64, error) {
	return value(ask(ctx, c, HeadCall, new(uint64(0)), quick))
}

// NewsCall waits for PollTime at most.
var NewsCall = call[uint64, store.News]("news", 16, store.MaxSegment)

func (c *Client) WaitHead(ctx context.Context, after uint64) (store.News, error) {
	for {
		if news, err := value(ask(ctx, c, NewsCall, &after, PollTime+quick)); err != nil || news.Head != after {
			return news, err
		}
	}
}

func (c *Client) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	data, err := c.EncodedSegment(ctx, number)
	if err != nil {
		return nil, err
	}
	return store.ParseSegment(data)
}

// EncodedSegment is Segment, as the bytes whose hash its child names.
func (c *Client) EncodedSegment(ctx context.Context, number uint64) ([]byte, error) {
	if !store.IsPrompt(ctx) {
		return value(ask(ctx, c, SegmentCall, &number, c.readPatience()))
	}
	data, err := value(ask(ctx, c, SegmentAtHandCall, &number, c.readPatience()))
	if err == nil && len(data) == 0 {
		err = store.ErrNotAtHand
	}
	return data, err
}

// SegmentAtHandCall is SegmentCall, but gives no bytes for a segment that has only a stub.
var SegmentAtHandCall = call[uint64, []byte]("segment/at-hand", 0, SegmentCall.MaxReply)

// RemainsCall is for a segment whose pack is lost.
var RemainsCall = call[uint64, store.Remains]("remains", 16, store.MaxSegment)

func (c *Client) Remains(ctx context.Context, number uint64) (store.Remains, error) {
	return value(ask(ctx, c, RemainsCall, &number, c.readPatience()))
}

func (c *Client) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	return value(ask(ctx, c, HeadingsCall, &HeadingsQuery{first, count}, c.readPatience()))
}

func (c *Client) Positions(ctx context.Context, tenant string, from store.Position, limit int) ([]store.Position, error) {
	return value(ask(ctx, c, PositionsCall, &PositionsQuery{tenant, from, limit}, quick))
}

func (c *Client) Usage(ctx context.Context, q store.UsageQuery) ([]store.Usage, error) {
	return value(ask(ctx, c, UsageCall, &q, bulky))
}

// ExpiredCall is store.Log's.
var ExpiredCall = call[None, store.Position]("expired", 16, 64)

func (c *Client) Expired(ctx context.Context) (store.Position, error) {
	return value(ask(ctx, c, ExpiredCall, &None{}, quick))
}
