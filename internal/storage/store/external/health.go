package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/election"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A health says how the database and the bucket stand.
type health struct {
	*ledger
	lost    *lossWatch
	writing sharedCheck[error]
	listed  sharedCheck[error]
}

// Health commits a transaction, and reads from the bucket and writes to it. It takes two seconds at most.
func (s *health) Health(ctx context.Context) store.Health {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	read, written, listed := make(chan error, 1), make(chan error, 1), make(chan error, 1)
	go func() { listed <- s.checkListed(ctx) }()
	go func() { read <- s.bucket.CheckOwn(ctx) }()
	go func() { written <- s.writing.get(ctx, 0, func(error) error { return s.checkWriting() }) }()
	last := txn{Txn: new(postgres.Txn)}
	var failure error
	j := newJob(ctx, func(t *txn) { last = *t }, nil, false)
	retry(ctx, func() error {
		err := s.try(j)
		if err == nil || failure == nil || ctx.Err() == nil { // the last attempt may only have run out of time
			failure = err
		}
		if errors.Is(err, errOld) || errors.Is(err, store.ErrFormat) || errors.Is(err, postgres.ErrUnsafe) {
			return nil // no short wait will change that
		}
		return err
	})

	var slow bool
	if errors.Is(failure, postgres.ErrLate) {
		if earlier, ok := s.onlySlow(); ok {
			last, failure, slow = earlier, nil, true
		}
	}

	database, objects := describe("database", failure), describe(store.BucketName, <-read)
	noBucket := !objects.Sound
	if objects.Sound { // so it is reached, and results can be read, whatever else is wrong
		unwritten := <-written
		noBucket = unwritten != nil
		if err := cmp.Or(unwritten, s.checkStuck(last.state)); err != nil {
			objects.Sound, objects.Detail = false, err.Error()
		}
	}
	for _, h := range []*store.StoreHealth{&database, &objects} {
		h.Incarnation, h.Segments = last.Incarnation.Counter, last.Head.Number
	}
	if slow {
		database.Detail = fmt.Sprintf("slow: a transaction takes %.1f s", s.Pace().Seconds())
	}
	if failure == nil && s.db.Check(last.Settings) != nil {
		database.Detail = "a trial: " + s.db.Check(last.Settings).Error()
	}
	weakStandby := <-listed
	if failure == nil && weakStandby != nil {
		database.Detail = weakStandby.Error()
	}
	ready := database.Sound && objects.Sound
	if ready {
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		s.lost.losses(soon).show(&objects)
	}
	sound := ready && objects.Sound
	return store.Health{
		Ready: ready, Sound: sound, Redundant: sound && s.db.Check(last.Settings) == nil && weakStandby == nil, NoBucket: noBucket,
		Stores: []store.StoreHealth{database, objects},
	}
}

func (s *health) Ready(ctx context.Context) bool { return s.Health(ctx).Ready }

// Reach returns an error unless both the database and the bucket answer. It reads the election's probe, which is larger
// than a packet. That the object is missing or damaged is an answer too, or whoever harmed the archive could feign an outage.
func (s *health) Reach(ctx context.Context) error {
	if _, err := s.Committed(ctx); err != nil {
		return err
	}
	_, err := s.bucket.Get(ctx, election.ProbeName)
	if !errors.Is(err, bucket.ErrNoAnswer) {
		return nil
	}
	return store.Unavailable(err)
}

// checkListed asks the database's other hosts now and then. It does not wait long for one that is down.
func (s *health) checkListed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second/2)
	defer cancel()
	return s.listed.get(ctx, 10*time.Second, func(error) error { return patiently(context.Background(), s.db.CheckListed) })
}

// writableName is an empty object.
const writableName = "writable"

// checkWriting only asks to create an object that exists, unless a write is in doubt, since a bucket may keep every version.
func (s *health) checkWriting() error {
	ctx, cancel := context.WithTimeout(context.Background(), stepTime)
	defer cancel()
	write := s.bucket.Create
	if s.bucket.WriteInDoubt() {
		write = s.bucket.Put
	}
	if err := write(ctx, writableName, nil); err != nil && !errors.Is(err, bucket.ErrExists) {
		return fmt.Errorf("it can be read, but not written to: %w", err)
	}
	if err := s.noticeGoOn(ctx); err != nil { // which every write that is confirmed waits for
		return fmt.Errorf("it can be read, but not listed: %w", err)
	}
	return nil
}

// checkStuck returns an error if this process keeps failing at a transfer, or the scheduler says that it does.
func (s *health) checkStuck(now state) error {
	const advice = ", though the bucket answers other calls: see its log, and look for a limit on the way"
	switch own, scheduler := s.bucket.Stuck(), now.Leader.Term.Holder; {
	case own != bucket.Transfer{}:
		return fmt.Errorf("this gateway keeps failing to %v"+advice, own)
	case now.LeaderCutOff:
		return fmt.Errorf("the scheduler, %s, can't use it: see its log", scheduler)
	case now.LeaderStuck != bucket.Transfer{}:
		return fmt.Errorf("the scheduler, %s, keeps failing to %v"+advice, scheduler, now.LeaderStuck)
	}
	return nil
}

func describe(name string, err error) store.StoreHealth {
	switch {
	case err == nil:
		return store.StoreHealth{Name: name, Phase: store.Serving, Quorum: true, CaughtUp: true, Sound: true}
	case errors.Is(err, errOld), errors.Is(err, store.ErrFormat), errors.Is(err, postgres.ErrUnsafe):
		return store.StoreHealth{Name: name, Phase: store.Waiting, Detail: err.Error()}
	}
	return store.StoreHealth{Name: name, Phase: store.Unreachable, Detail: postgres.Explain(err).Error()}
}
