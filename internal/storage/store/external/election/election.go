// Package election chooses the scheduler of a cluster on PostgreSQL and S3. The choice needs only the database, but a scheduler
// can do nothing without the bucket. So each candidate keeps trying the bucket. The scheduler's heartbeat says if it has lost
// that, and a rival that has not then takes over at once. The heartbeat also names a transfer that is stuck or overdue
// though the probe succeeds. A rival takes over if it can make a like one first.
//
// It promises that a fault which all of them share deposes nobody. It imports only packages store and bucket.
package election

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

const (
	probeEvery, probeTime = 400 * time.Millisecond, 1500 * time.Millisecond
	// When the bucket returns for all, the scheduler's next probe comes before a rival has had so many succeed.
	successesToTakeOver = 8
	// ProbeName's object takes more than one packet on any network, since a path may lose only the large ones.
	ProbeName, probeSize = "probe", 16 << 10
	// A rival's like transfer may be large, so it has a longer time, and is made less often.
	likeEvery, likeTime = 5 * time.Second, time.Minute
)

// An Office is the election's record in the database.
type Office struct {
	Leader        store.LeaderRecord
	LeaderCutOff  bool            // whether it has said that it can't reach the bucket
	LeaderStuck   bucket.Transfer // one that it has said keeps failing, though it can
	LeaderOverdue bucket.Attempt  // a write that has not failed, but takes unusually long
}

// trouble is what a rival must do better, if anything.
func (o *Office) trouble() bucket.Attempt {
	if o.LeaderStuck != (bucket.Transfer{}) {
		return bucket.Attempt{Transfer: o.LeaderStuck}
	}
	return o.LeaderOverdue
}

// A Candidate is one process's part in the election.
type Candidate struct {
	bucket   *bucket.Bucket
	checkOwn func(context.Context) error
	reach    reach
	like     like
}

// New returns a candidate, which writes its probe only once checkOwn has said that the bucket is the cluster's.
func New(b *bucket.Bucket, checkOwn func(context.Context) error) *Candidate {
	return &Candidate{bucket: b, checkOwn: checkOwn}
}

// Elect does as store.Store's does. transact must make its change atomically, and may call it more than once.
func (c *Candidate) Elect(request store.ElectRequest, transact func(change func(*Office)) error) (leader store.LeaderRecord, _ error) {
	var cutOff, sound bool
	if request.Token != "" {
		cutOff, sound = c.reach.state(c.probe)
	}
	stuck, overdue := c.bucket.Stuck(), c.bucket.Overdue()
	var trouble bucket.Attempt
	err := transact(func(o *Office) {
		request := request
		if request.Stale != store.NeverStale && sound && (o.LeaderCutOff || c.like.made(o.trouble())) {
			request.Stale = o.Leader.Heartbeat
		}
		request.Challenge = request.Challenge && sound
		trouble = o.trouble()
		if next, won := request.Wins(o.Leader); won {
			*o, trouble = Office{next, cutOff, stuck, overdue}, bucket.Attempt{}
		}
		leader = o.Leader
	})
	if err == nil && request.Token != "" {
		c.like.attempt(c.bucket, trouble)
	}
	return leader, err
}

// A like is a rival's attempt at a transfer like the one at which the scheduler is stuck.
type like struct {
	mu      sync.Mutex
	running bool
	done    bucket.Attempt // from a second after it has succeeded, in which the scheduler may get over a fault that has passed
}

func (l *like) made(t bucket.Attempt) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t != bucket.Attempt{} && l.done == t
}

// attempt begins one, if there is a transfer and one is due.
func (l *like) attempt(b *bucket.Bucket, t bucket.Attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.running || t == (bucket.Attempt{}) {
		return
	}
	l.running = true
	set := func(running bool, done bucket.Attempt) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.running, l.done = running, done
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), likeTime)
		defer cancel()
		if b.Try(ctx, t.Transfer) == nil {
			time.Sleep(time.Second)
			set(true, t)
		}
		time.Sleep(likeEvery)
		set(false, bucket.Attempt{})
	}()
}

// probe writes only if its object can't be read or another write is in doubt, since a bucket may keep every version of an object.
func (c *Candidate) probe() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTime+2*c.bucket.WriteTime())
	defer cancel()
	if probe, err := c.bucket.Get(ctx, ProbeName); err == nil && len(probe) == probeSize && !c.bucket.WriteInDoubt() {
		return nil
	}
	if err := c.checkOwn(ctx); err != nil {
		return err
	}
	if err := c.bucket.Put(ctx, ProbeName, make([]byte, probeSize)); err != nil {
		return err
	}
	_, err := c.bucket.Get(ctx, ProbeName)
	return err
}

// A reach is what the latest probes have shown.
type reach struct {
	mu              sync.Mutex
	successes       int       // since the last failure
	failing         bool      // whether the last probe to end has failed
	began, answered time.Time // the last probe, and the last success
}

// state starts another probe if one is due, even if the last still hangs. A candidate stops being sound sooner than it
// counts as cut off, so an outage that they all share deposes nobody.
func (r *reach) state(probe func() error) (cutOff, sound bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.began) >= probeEvery {
		r.began = time.Now()
		go func() { r.count(probe()) }()
	}
	silence := time.Since(r.answered)
	return r.failing && silence >= probeTime, r.successes >= successesToTakeOver && silence < probeTime*2/3
}

func (r *reach) count(failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure == nil {
		r.successes, r.failing, r.answered = r.successes+1, false, time.Now()
	} else {
		r.successes, r.failing = 0, true
	}
}
