package external

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A repair is an operator's change to the history, in steps. From its first step until its last, the database
// serves nobody. Each step makes one attempt, and a repair that failed may be run again.
type repair struct {
	*outcomes
	unfinished string                                                     // what the state says meanwhile
	now        state                                                      // after the last step
	completes  func(head store.Head, leaf store.Digest) map[string][]byte // may be nil

	ring     store.Keyring // the new incarnation's
	origin   uint64        // the incarnation that the database's jobs are from
	open     *openWork     // nil until the log is extended
	hasty    bool          // whether its steps are tentative
	hadPlain bool          // whether it has deleted rows of release 0.1.0

	damagedCopies int // of open work
}

// givenUp is the state's Old in a database that a move by release 0.1.0 has left for another.
const givenUp = "it was given up, and the cluster has moved to other storage: start the gateways from the folders that that move wrote"

func (s *outcomes) newRepair(unfinished string) *repair {
	r := &repair{outcomes: s, unfinished: unfinished}
	if s.subtrees != nil {
		r.completes = s.subtrees()
	}
	return r
}

func (r *repair) step(ctx context.Context, f func(*txn) error, reads ...read) error {
	return r.stepWithin(ctx, stepTime, f, reads...)
}

func (r *repair) stepWithin(ctx context.Context, limit time.Duration, f func(*txn) error, reads ...read) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	// A gateway may not pause in a transaction, but f may work through much of a backup.
	unhurried := readValue(new(string), `SELECT set_config('idle_in_transaction_session_timeout', $1, true)`, fmt.Sprint(limit.Milliseconds()))
	return r.commitAsOperator(ctx, func(t *txn) error {
		if r.now.Cluster != "" && (t.Head != r.now.Head || t.Old != r.unfinished || t.Claimed != r.now.Claimed || t.Repair != r.now.Repair) {
			return errors.New("the database has changed meanwhile: has it failed over, or is another go-on or restore running?")
		}
		if t.Old == givenUp {
			return fmt.Errorf("the database can't be used again: %s", givenUp)
		}
		err := f(t)
		if r.now.Cluster == "" {
			t.Old, t.Repair = r.unfinished, rand.Uint64()
		} else {
			t.Repair++ // so that the next step notices if this one is lost
			t.Tentative = r.hasty
		}
		r.now = t.state
		return err
	}, append([]read{unhurried}, reads...)...)
}

// hastily runs steps on which no write to the bucket rests. They don't wait to be durable, since the step after them does.
func (r *repair) hastily(ctx context.Context, steps ...func(context.Context) error) error {
	defer func(was bool) { r.hasty = was }(r.hasty)
	r.hasty = true
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// commitAsOperator is commit for a caller that makes one attempt, and so must outlast a slow login.
func (s *ledger) commitAsOperator(ctx context.Context, f func(*txn) error, reads ...read) error {
	return postgres.Explain(postgres.OutlastLogins(ctx, func() error { return s.commit(ctx, postgres.Seen{}, f, reads...) }))
}

// patiently bounds a call that would otherwise keep trying.
func patiently(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	return call(ctx)
}

// extend indexes and marks a segment that is in the bucket, and must follow the head.
func (r *repair) extend(ctx context.Context, segment *store.Segment, head store.Head) error {
	if segment.Parent != r.now.Head.Hash {
		return fmt.Errorf("segment %d does not follow the database's head", head.Number)
	}
	err := r.checkConverted(segment)
	if err == nil {
		err = r.knowOpenWork(ctx)
	}
	if err != nil {
		return err
	}
	survivors := r.open.survivors
	if segment.Expiry.Segment == 0 {
		survivors = survivors.In(head.Number)
	}
	jobs, begun := jobsAmong(&store.Finish{Outcomes: segment.Outcomes, Filed: segment.Filed}, survivors), survivors.Begun(head.Number)
	var cancelled []store.Key
	if len(jobs.reads) > 0 && !segment.Expired() {
		if begun, cancelled, err = r.bucket.ReadJobs(ctx, head); err != nil {
			return err
		}
	}
	leaf := r.leafOf(ctx, segment)
	var hashes map[string][]byte
	if r.completes != nil && len(leaf) > 0 {
		hashes = r.completes(head, store.Digest(leaf))
	}
	err = r.step(ctx, func(t *txn) error {
		r.dropUnnamed(t, segment)
		r.matchJobs(t, segment, jobs.known, begun, cancelled)
		t.append(segment, head, leaf, jobs)
		for _, j := range jobs.known {
			r.open.numbers[j.Number] = true
			if j.Lost && survivors.Cover(head.Number, j) { // an expiry has taken it for ended, since its other lines are yet to come
				t.putJob(j)
			}
		}
		for name, hash := range hashes {
			t.putCached(store.ModelKey{Name: name}, hash)
		}
		return nil
	}, jobs.reads...)
	if err != nil {
		return err
	}
	return patiently(ctx, func(ctx context.Context) error { return r.markNew(ctx, head) })
}

// finish begins an incarnation whose counter exceeds the given one, and all that the bucket knows of.
// The incarnation's object holds the head at which it began.
func (r *repair) finish(ctx context.Context, above uint64) error {
	if err := r.hastily(ctx, r.dropExpired, r.loseJobs, r.recoverVersions, r.dropStale, r.recoverDrafts, r.recoverRestrictions); err != nil {
		return err
	}
	counter, err := r.bucket.LastIncarnation(ctx)
	if err != nil {
		return err
	}
	counter = max(counter, above, r.now.Incarnation.Counter)
	for claimed := false; !claimed; {
		// Of two repairs at once, only the one with the higher counter may end, or the database would seem to be behind the bucket.
		if err := r.step(ctx, func(t *txn) error { t.Claimed = max(t.Claimed, counter) + 1; return nil }); err != nil {
			return err
		}
		counter = r.now.Claimed
		if err := r.copyAllFor(ctx, counter); err != nil {
			return err
		}
		err := r.bucket.Create(ctx, blobs.IncarnationName(counter), codec.Marshal(r.now.Head))
		if claimed = err == nil; !claimed && !errors.Is(err, bucket.ErrExists) {
			return err
		}
	}
	if err := r.bucket.Put(ctx, blobs.IncarnationName(counter)+blobs.CopySuffix, codec.Marshal(r.now.Head)); err != nil {
		return err
	}
	process.Sleep(ctx, store.LeaseEnd) // by when a database that is left behind answers no more
	var open int
	var filled []string
	var empty bool
	return r.step(ctx, func(t *txn) error {
		t.Old, t.Incarnation, t.Open = "", store.Incarnation{Counter: counter, ID: rand.Uint64()}, open
		t.Had, t.Loading, t.Filled, t.NothingToCount = 0, "", filled, empty && t.isCounted()
		t.Leader.Served = 0 // since another counter may have stamped the work that a backup or a copy has brought
		return nil
	}, readValue(&open, `SELECT count(*) FROM open_requests`), readFilled(&filled), readValue(&empty, `SELECT `+lacksTallies+` OR `+lacksUsage))
}
