// Package wallclock checks a node's wall clock against its peers'.
//
// It promises to tell the time only while this node's clock agrees with those of most hosts that it has
// read. It may import rpc and cluster.
package wallclock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

const (
	// MaxSkew is how far apart two wall clocks may be, and still agree.
	MaxSkew = 2 * time.Second

	compareEvery   = 5 * time.Second
	recompareEvery = 200 * time.Millisecond // while the clock can't be used
	compareTime    = 2 * time.Second
	// readingLifetime is short enough that two monotonic clocks drift by milliseconds.
	readingLifetime = 10 * time.Minute
)

// ErrClock means that a node's wall clock is wrong, or has not been checked.
var ErrClock = errors.New("this node's clock can't be trusted")

// A Clock tells the time on which most of the stores and gateways agree, for the few
// times that pass between nodes. Everything else is timed by the monotonic clock.
//
// It carries each peer's last reading forward by the monotonic clock, and compares afresh
// at every call. So a jump of this node's wall clock is noticed before it is used once.
type Clock struct {
	credentials *rpc.Credentials
	name        string
	database    Source // nil unless it stands in for the stores
	bucket      Source
	log         *slog.Logger

	compared chan struct{} // closed after the first round of readings
	doubted  chan struct{} // asks for another round soon, since the peers' clocks may have been set too

	mu       sync.Mutex
	readings map[string]reading // by name
}

// A reading is a peer's wall clock at some moment between two of our monotonic times.
type reading struct{ wall, asked, answered time.Time }

// New returns a node's clock, which tells no time until it is Run.
func New(config *cluster.Config, credentials *rpc.Credentials, log *slog.Logger) *Clock {
	return &Clock{
		credentials: credentials, name: config.Name, log: log,
		compared: make(chan struct{}), doubted: make(chan struct{}, 1), readings: map[string]reading{},
	}
}

// A Source is a wall clock that is not a node's.
type Source interface {
	Time(context.Context) (time.Time, error)
}

// Consult makes a database's clock count as one more node's, and its bucket's as an umpire's. Call it before Run.
func (c *Clock) Consult(database, bucket Source) { c.database, c.bucket = database, bucket }

// Run reads the peers' clocks until ctx ends, and logs when this node's goes wrong or is mended.
func (c *Clock) Run(ctx context.Context) {
	firstRound := sync.OnceFunc(func() { close(c.compared) })
	defer firstRound()
	complained := false
	for ctx.Err() == nil {
		c.readPeers(ctx)
		firstRound()
		_, err := c.Now(ctx)
		switch {
		case errors.Is(err, errSkewed) && !complained:
			c.log.Error("the clock is wrong", "error", err)
			complained = true
		case err == nil && complained:
			c.log.Info("the clock is right again")
			complained = false
		}
		process.Sleep(ctx, recompareEvery)
		select {
		case <-c.doubted:
		case <-time.After(compareEvery):
		case <-ctx.Done():
		}
	}
}

// electorate is the same at every node.
func (c *Clock) electorate() electorate {
	e := electorate{storage: c.credentials.Stores(), gateways: c.credentials.Gateways()}
	if c.database != nil {
		e.storage, e.umpires = []cluster.Peer{{Name: databaseName}}, c.credentials.Schedulers()
	}
	return e
}

func (c *Clock) readPeers(ctx context.Context) {
	e := c.electorate()
	var wg sync.WaitGroup
	wg.Go(func() { c.read(ctx, slices.Concat(c.credentials.Stores(), e.gateways)) })
	c.readSource(ctx, databaseName, c.database)
	wg.Wait()
	if _, offsets := c.offsets(); slices.ContainsFunc(slices.Collect(maps.Values(offsets)), far) {
		wg.Go(func() { c.read(ctx, e.umpires) })
		c.readSource(ctx, bucketName, c.bucket)
		wg.Wait()
	}
}

func (c *Clock) readSource(ctx context.Context, name string, source Source) {
	if source == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, compareTime)
	defer cancel()
	asked := time.Now()
	if wall, err := source.Time(ctx); err == nil {
		c.note(name, reading{wall, asked, time.Now()})
	}
}

func (c *Clock) read(ctx context.Context, peers []cluster.Peer) {
	ctx, cancel := context.WithTimeout(ctx, compareTime)
	defer cancel()
	var wg sync.WaitGroup
	for _, peer := range peers {
		if peer.Name == c.name {
			continue
		}
		wg.Go(func() {
			asked := time.Now()
			wall, err := rpc.ClockCall.Call(ctx, c.credentials, peer, &struct{}{})
			if err == nil {
				c.note(peer.Name, reading{*wall, asked, time.Now()})
			}
		})
	}
	wg.Wait()
}

func (c *Clock) note(name string, r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings[name] = r
}

var (
	errSkewed    = fmt.Errorf("%w: it is far from the other nodes'", ErrClock)
	errUnchecked = fmt.Errorf("%w: too few other hosts have told it the time", ErrClock)
)

// Now returns the agreed time, which has no monotonic reading. It returns ErrClock unless this node's
// clock wins the vote of those that it has read. It waits only just after a start.
func (c *Clock) Now(ctx context.Context) (time.Time, error) {
	select {
	case <-c.compared:
	case <-ctx.Done():
		return time.Time{}, errUnchecked
	}
	now, err := c.agree()
	if err != nil {
		select {
		case c.doubted <- struct{}{}:
		default:
		}
	}
	return now, err
}

func (c *Clock) agree() (time.Time, error) {
	own, offsets := c.offsets()
	agreed, err := c.electorate().vote(offsets)
	if err != nil {
		return time.Time{}, err
	}
	return own.Add(agreed), nil
}

// offsets returns this node's wall clock, and how far each clock is ahead of it, its own included.
// Of the offsets that a slow call leaves possible, it takes the nearest to zero.
func (c *Clock) offsets() (own time.Time, offsets map[string]time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := time.Now()
	own = c.credentials.WallClock()
	after := time.Now()
	offsets = map[string]time.Duration{c.name: 0}
	for name, r := range c.readings {
		if after.Sub(r.asked) < readingLifetime {
			least := r.wall.Add(before.Sub(r.answered)).Sub(own)
			most := r.wall.Add(after.Sub(r.asked)).Sub(own)
			offsets[name] = min(max(0, least), most).Round(time.Millisecond)
		}
	}
	return own, offsets
}
