package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

var (
	// ErrFork means that the network has signed a checkpoint that is inconsistent with one that the client saw
	// before, or denies the earlier one. It is logproof.ErrFork. The error's text has both checkpoints.
	ErrFork = logproof.ErrFork
	// ErrNewIncarnation means that the network has been restored from a backup since the client's checkpoint, and
	// may have lost outcomes. To continue, make a client without that checkpoint.
	ErrNewIncarnation = errors.New("the log is of a new incarnation of the cluster")
)

// A logView is one history of the log. Every checkpoint that it has accepted is a prefix of its latest.
type logView struct {
	key *logproof.Key // the present one alone
	// fetching bounds the calls for inclusion files, since a batch ends thousands of waits at once.
	fetching chan struct{}
	// segments has the latest segments' inclusion files, by the text that a segment's files have in common.
	segments *cache.Cache[string, *logproof.Proved]
	// loss is the last notice of one that has been shown to be in the log.
	loss atomic.Pointer[logproof.Proved]

	mu     sync.Mutex
	latest logproof.Checkpoint
	signed []byte                       // nil until there is a latest
	known  map[logproof.Checkpoint]bool // some prefixes of the latest
	edge   edge                         // of one of those, which is seldom less than the latest
	// waiting counts the callers that wait for each checkpoint, and comparing has the checkpoints whose proofs are being fetched.
	waiting   map[logproof.Checkpoint]int
	comparing map[logproof.Checkpoint]bool
	// changed is closed and replaced when a waiting caller's turn may have come.
	changed chan struct{}
}

// newLogView returns nil if there is no key.
func newLogView(config Config) (*logView, error) {
	if config.LogKey == "" {
		return nil, nil
	}
	key, err := logproof.ParseKey(config.LogKey)
	if err != nil {
		return nil, err
	}
	v := &logView{
		key: key.Present(), fetching: make(chan struct{}, 64), changed: make(chan struct{}), segments: cache.New[string, *logproof.Proved](1<<20, 0),
		known: map[logproof.Checkpoint]bool{}, waiting: map[logproof.Checkpoint]int{}, comparing: map[logproof.Checkpoint]bool{},
	}
	v.signed = bytes.Clone(config.Checkpoint)
	if v.signed != nil {
		v.latest, err = key.OpenCheckpoint(v.signed)
	}
	return v, err
}

// Checkpoint returns the largest checkpoint that the client has accepted, or nil. Keep it, and give
// it to the next client as Config.Checkpoint.
func (c *Client) Checkpoint() []byte {
	if c.log == nil {
		return nil
	}
	c.log.mu.Lock()
	defer c.log.mu.Unlock()
	return bytes.Clone(c.log.signed)
}

// accept returns nil only once a checkpoint is proved consistent with the client's latest. A missing proof counts
// as a failed one, since a cheating operator would simply withhold it. If hint shows it, no call is needed.
func (c *Client) accept(ctx context.Context, proved *logproof.Proved, hint growth) error {
	v, checkpoint := c.log, proved.Logged().Checkpoint
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.known[checkpoint] {
		return nil
	}
	v.waiting[checkpoint]++
	defer v.leave(checkpoint)
	for !v.known[checkpoint] {
		var err error
		consistent := v.signed == nil || hint.links(v.latest, checkpoint)
		switch {
		case consistent:
		case v.mayCompare(checkpoint):
			consistent, err = c.compare(ctx, proved)
		default:
			err = v.awaitChange(ctx)
		}
		if err != nil {
			return err
		}
		if consistent {
			v.add(proved, hint)
		}
	}
	return nil
}

// compare asks the network to prove a checkpoint consistent with the latest, and releases the lock meanwhile. A growth may advance the
// latest in that time. Two checkpoints that extend the same one may still fork, so a larger checkpoint must then be compared again.
func (c *Client) compare(ctx context.Context, proved *logproof.Proved) (consistent bool, _ error) {
	v, checkpoint := c.log, proved.Logged().Checkpoint
	latest, latestSigned := v.latest, v.signed
	v.comparing[checkpoint] = true
	v.mu.Unlock()
	err := c.checkConsistent(ctx, latest, checkpoint)
	v.mu.Lock()
	delete(v.comparing, checkpoint)
	if v.wake(); err != nil {
		return false, fmt.Errorf("%w\nThe client's checkpoint:\n%s\nThe network's:\n%s", err, latestSigned, proved.Checkpoint())
	}
	return checkpoint.Size <= latest.Size || v.latest == latest, nil
}

// add takes a checkpoint that is consistent with the latest.
func (v *logView) add(proved *logproof.Proved, hint growth) {
	checkpoint := proved.Logged().Checkpoint
	if v.wouldAdvance(checkpoint) {
		v.latest, v.signed = checkpoint, proved.Checkpoint()
	}
	if checkpoint.Size > v.edge.size {
		if e, ok := edgeOf(proved); ok {
			v.edge = e
		}
	}
	const remembered = 4096
	if len(v.known) >= remembered {
		clear(v.known)
	}
	for _, prefix := range hint.upTo(checkpoint) {
		v.known[prefix] = true
	}
	v.wake()
}

// edgeNow returns the largest tree to which the client can append. v may be nil.
func (v *logView) edgeNow() edge {
	if v == nil {
		return edge{}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.edge
}

func (v *logView) wouldAdvance(checkpoint logproof.Checkpoint) bool {
	return v.signed == nil || checkpoint.Size > v.latest.Size
}

// mayCompare reports whether a waiting checkpoint may be compared with the latest now.
//
// Suppose that the log grows by 20 segments a second, and that a proof takes 70 ms to fetch. A client that compared the checkpoints
// in turn would fall ever further behind. Two checkpoints that each extend the latest may still fork, so:
//
//  1. Only one checkpoint that is larger than the latest is compared at a time, since all but one would have to be compared again.
//  2. That is the largest that waits. The others are then no larger than the latest.
//  3. Those are compared side by side, since a prefix of the latest is a prefix of every later one.
func (v *logView) mayCompare(checkpoint logproof.Checkpoint) bool {
	if v.comparing[checkpoint] {
		return false
	}
	if !v.wouldAdvance(checkpoint) {
		return true
	}
	for other := range v.waiting {
		if other.Size > checkpoint.Size || v.comparing[other] && v.wouldAdvance(other) {
			return false
		}
	}
	return true
}

// awaitChange releases the lock while it waits.
func (v *logView) awaitChange(ctx context.Context) error {
	changed := v.changed
	v.mu.Unlock()
	defer v.mu.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *logView) wake() {
	close(v.changed)
	v.changed = make(chan struct{})
}

// leave ends one caller's wait for a checkpoint. Once no caller waits for it, a smaller checkpoint may be the largest.
func (v *logView) leave(checkpoint logproof.Checkpoint) {
	if v.waiting[checkpoint]--; v.waiting[checkpoint] == 0 {
		delete(v.waiting, checkpoint)
		v.wake()
	}
}

func (c *Client) checkConsistent(ctx context.Context, older, newer logproof.Checkpoint) error {
	if older.Origin != newer.Origin {
		return ErrNewIncarnation
	}
	if older.Size > newer.Size {
		older, newer = newer, older
	}
	if older.Size == newer.Size {
		return newer.Extends(older, nil)
	}
	path := fmt.Sprintf("/v1/consistency?from=%d&to=%d", older.Size, newer.Size)
	tooLarge := &Error{Status: http.StatusBadRequest}
	var mismatch error
	// The call is never nested, since the checkpoint is signed, and no other gateway's answer may take its place.
	_, err := c.gateways.do(ctx, call{method: http.MethodGet, path: path, token: c.token, owed: true, expected: tooLarge, alarming: true, few: true, check: func(a *answer) error {
		if err := newer.Extends(older, a.body); err != nil {
			mismatch = err
			return ErrUnverified
		}
		return nil
	}})
	// Neither of these is ErrUnverified. That would send the caller to a gateway with another checkpoint, and hide the fork.
	switch {
	case errors.Is(err, tooLarge):
		return fmt.Errorf("%w: it denies a size that it has signed: %v", ErrFork, err)
	case errors.Is(err, ErrUnverified):
		return mismatch
	}
	return err
}
