package store

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// This file is the calls about the log of outcomes.

// Finish appends a segment with those of f's outcomes whose requests are still
// undecided, and returns its number, or 0 if there were none. Either way every one
// of those requests has its outcome when Finish returns nil. The caller must have
// verified the payload. The stores prune the open records by themselves.
//
// It returns ErrInvalid if a header is not that of an accepted request.
func (c *Client) Finish(ctx context.Context, f Finish) (uint64, error) {
	number, err := ask(ctx, c, FinishCall, &f, bulky)
	if err != nil {
		return 0, err
	}
	return *number, nil
}

// Head returns the number of the last committed segment.
func (c *Client) Head(ctx context.Context) (uint64, error) {
	head, err := ask(ctx, c, HeadCall, new(uint64(0)), quick)
	if err != nil {
		return 0, err
	}
	return *head, nil
}

// WaitHead waits until the log's length is not after, which it once was, and returns it. It
// is shorter only if a quorum says so: an operator has gone on from an older log.
func (c *Client) WaitHead(ctx context.Context, after uint64) (uint64, error) {
	for {
		head, err := ask(ctx, c, HeadCall, new(after+1), PollTime+quick)
		if err != nil {
			return 0, err
		}
		if *head != after {
			return *head, nil
		}
	}
}

// Segment returns a committed segment, with or without a quorum. It never
// changes, so the caller may cache it.
func (c *Client) Segment(ctx context.Context, number uint64) (*Segment, error) {
	data, err := c.EncodedSegment(ctx, number)
	if err != nil {
		return nil, err
	}
	return ParseSegment(data)
}

// EncodedSegment is Segment, as the bytes whose hash its child names.
func (c *Client) EncodedSegment(ctx context.Context, number uint64) ([]byte, error) {
	data, err := ask(ctx, c, SegmentCall, &number, bulky)
	if err != nil {
		return nil, err
	}
	return *data, nil
}

// Payload returns a committed segment's payload, without the cost of parsing its outcomes.
func (c *Client) Payload(ctx context.Context, number uint64) ([]byte, error) {
	data, err := ask(ctx, c, SegmentCall, &number, bulky)
	if err != nil {
		return nil, err
	}
	var s struct{ Payload []byte }
	err = cluster.Unmarshal(*data, &s)
	return s.Payload, err
}
