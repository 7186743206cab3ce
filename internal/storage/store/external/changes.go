package external

// A change is what a caller is promised, other than an outcome: an acceptance, a publication, a switch or a change of
// tokens. The state counts them, and the bucket has an empty object named for the count before any is confirmed. So a
// database that has lost one is noticed, even if no process that saw it is left.

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

const changeFolder = "changes/"

// changeName names the marker of a state's changes. Later states have names that sort later.
func (s state) changeName() string {
	return fmt.Sprintf("%s%012d-%015d", changeFolder, s.Incarnation.Counter, s.Changes)
}

// markChanges makes sure that the changes which a durable transaction saw are marked.
func (s *ledger) markChanges(ctx context.Context, seen state) error {
	if s.isMarked(seen) {
		s.noted.write()
		return nil
	}
	return s.markBeside(ctx, seen, nil, func() error { return nil })
}

func (s *ledger) isMarked(seen state) bool {
	return seen.Changes == 0 || seen.changeName() <= s.seen.knowledge().change
}

// markBeside is markChanges, and has the copies of some work written meanwhile. So the copies add no round trip.
func (s *ledger) markBeside(ctx context.Context, seen state, work []copiedWork, writeCopies func() error) error {
	s.noted.write()
	name := seen.changeName()
	var copying errgroup.Group
	copying.Go(writeCopies)
	var err error
	if !s.isMarked(seen) {
		err = s.putUnlessGoneOn(ctx, name, nil)
	}
	if err := cmp.Or(err, copying.Wait()); err != nil {
		return err
	}
	// If the database went back while the marker was on its way, another gateway may have compared the two too early.
	if err := s.look(ctx, onlyRead); err != nil {
		return err
	}
	s.seen.learn(func(k *knowledge) { k.change = max(k.change, name) })
	for _, w := range work {
		s.copied.Add(w, struct{}{})
	}
	return nil
}

// change is transact for a call that may make a change, which f must count.
func (s *ledger) change(ctx context.Context, f func(*txn), reads ...read) error {
	var after state
	if err := s.transact(ctx, func(t *txn) { f(t); after = t.state }, reads...); err != nil {
		return err
	}
	return s.markChanges(ctx, after)
}
