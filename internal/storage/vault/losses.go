package vault

// This file takes a loss through the steps of store/losses.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// HearOfLosses takes the LossSerial of a lease, and reports whether that is news. Only one goroutine at a time may call it.
func (v *Vault) HearOfLosses(serial uint64) (news bool) {
	if news = serial > v.lossesHeard.Load(); news {
		v.lossesHeard.Store(serial)
	}
	return news
}

// GivenUp returns the losses that the process knows of. It first reads the keyring again if a lease has told of later ones.
// Until that succeeds, their segments are only unavailable.
func (v *Vault) GivenUp(ctx context.Context) (none store.GivenUp) {
	if heard := v.lossesHeard.Load(); heard > v.lossesRead.Load() {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if ring := v.known(); ring != nil && ring.Record().Serial >= heard {
			v.lossesRead.Store(heard)
		} else if _, err := v.StoredRing(ctx); err == nil {
			v.lossesRead.Store(heard)
		}
	}
	if ring := v.known(); ring != nil {
		return ring.Record().GivenUp
	}
	return none
}

// Segment adds store.ErrGivenUp to the error for a segment that has been. It still asks for that segment, since a copy may have come back.
func (v *Vault) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if !v.GivenUp(ctx).Has(number) {
		return v.Store.Segment(ctx, number)
	}
	s, err := v.Store.Segment(store.Unasked(ctx), number)
	if store.IsLoss(err) {
		err = fmt.Errorf("segment %d: %w: %w", number, store.ErrGivenUp, err)
	}
	return s, err
}

// Losses are what a search has found to have no copy, and has yet to be given up.
type Losses struct {
	Segments []store.LostSegment
	// Headless, unless it is zero, is a segment that has lost its heading too. The search ends there, since no later one could be buried.
	Headless uint64
	// Jobs wait only for lost pieces. Busy jobs have lost some pieces, and still have others. Each lists only the lost ones.
	Jobs, Busy []store.JobStatus
}

// stepTime bounds one page of a search, and each step of giving up, unless the storage is making progress.
const stepTime = 2 * time.Minute

func step[T any](ctx context.Context, calls func(context.Context) (T, error)) (T, error) {
	for {
		soon, cancel := context.WithTimeout(ctx, stepTime)
		answer, err := calls(soon)
		if cancel(); !errors.Is(err, store.ErrSearching) || ctx.Err() != nil {
			return answer, err
		}
	}
}

// FindLosses searches the open jobs, and the segments from one on. below must be the vault's own store. progress counts the segments.
func (v *Vault) FindLosses(ctx context.Context, below store.Burier, first uint64, progress func(done, total int)) (found Losses, _ error) {
	head, noHead := step(ctx, v.Head)
	givenUp, err := step(ctx, v.givenUp)
	if err := cmp.Or(noHead, err); err != nil {
		return found, err
	}
	for first = max(first, 1); first <= head && found.Headless == 0; {
		last := min(first-first%store.LossPage+store.LossPage-1, head)
		lost, err := step(ctx, func(ctx context.Context) ([]store.LostSegment, error) { return below.LostSegments(ctx, first, last) })
		if err != nil {
			return found, err
		}
		for _, s := range lost {
			if s.Heading == nil {
				found.Headless = s.Number
				break
			}
			if !s.Buried || !givenUp.Has(s.Number) {
				found.Segments = append(found.Segments, s)
			}
		}
		first = last + 1
		progress(int(last), int(head))
	}
	return found, v.findLostPieces(ctx, below, &found)
}

func (v *Vault) openJobs(ctx context.Context) ([]store.JobStatus, error) {
	open, err := store.Listing(ctx, v.Store)
	if err != nil || open.Jobs == nil {
		return nil, err
	}
	return open.Jobs.Changed, nil
}

// findLostPieces reads the jobs again after the search, since a piece is deleted once its lines are decided.
func (v *Vault) findLostPieces(ctx context.Context, below store.Burier, found *Losses) error {
	const atOnce = 16
	jobs, err := step(ctx, v.openJobs)
	var lost []store.Digest
	for pieces := range slices.Chunk(store.PiecesOf(jobs), atOnce) {
		var more []store.Digest
		if err == nil {
			more, err = step(ctx, func(ctx context.Context) ([]store.Digest, error) { return below.LostPieces(ctx, pieces) })
		}
		lost = append(lost, more...)
	}
	if err != nil || lost == nil {
		return err
	}
	jobs, err = step(ctx, v.openJobs)
	for _, j := range jobs {
		had := len(j.Pieces)
		switch j.Pieces = slices.DeleteFunc(j.Pieces, func(p store.Piece) bool { return !slices.Contains(lost, p.Hash) }); len(j.Pieces) {
		case 0:
		case had:
			found.Jobs = append(found.Jobs, j)
		default:
			found.Busy = append(found.Busy, j)
		}
	}
	return err
}

// GiveUp records what FindLosses has just found. If it is interrupted, another search finds whatever is left to do.
func (v *Vault) GiveUp(ctx context.Context, below store.Burier, found Losses) error {
	steps := []func(context.Context) error{
		func(ctx context.Context) error { return v.recordSegments(ctx, found.Segments) },
	}
	if len(found.Segments) > 0 {
		steps = append(steps, func(ctx context.Context) error { return v.outlastLeases(ctx, below) })
	}
	for _, s := range found.Segments {
		if !s.Buried {
			steps = append(steps, func(ctx context.Context) error { return below.Bury(ctx, *s.Heading) })
		}
	}
	steps = append(steps, func(ctx context.Context) error { return v.giveUpJobs(ctx, below, found.Jobs) }, v.repeatLostErasures)
	for _, take := range steps {
		if _, err := step(ctx, func(ctx context.Context) (any, error) { return nil, take(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// outlastLeases returns once no gateway can answer without having heard of the keyring's losses.
func (v *Vault) outlastLeases(ctx context.Context, below store.Burier) error {
	ring, err := v.Keyring(ctx, store.LatestKeyring)
	if err == nil {
		err = below.AwaitLeases(ctx, ring.GivenUp.Serial)
	}
	if err == nil && !process.Sleep(ctx, store.LeaseEnd) {
		err = store.Unavailable(ctx.Err())
	}
	return err
}

// givenUp returns the stored keyring's list, unless a go-on has undone its notice.
func (v *Vault) givenUp(ctx context.Context) (none store.GivenUp, _ error) {
	ring, err := v.Keyring(ctx, store.LatestKeyring)
	if err != nil || ring.GivenUp.Notice.Number == 0 {
		return none, err
	}
	if head, err := v.Head(ctx); err != nil || head < ring.GivenUp.Notice.Number {
		return none, err
	}
	if h, err := store.HeadingOf(ctx, v, ring.GivenUp.Notice.Number); err != nil || h.Head() != ring.GivenUp.Notice {
		return none, err
	}
	return ring.GivenUp, nil
}

// recordSegments logs the earlier losses again with the new ones. So one segment explains them all, even if the last such is now lost.
func (v *Vault) recordSegments(ctx context.Context, lost []store.LostSegment) error {
	before, err := v.givenUp(ctx)
	losses := before.With(lost)
	if err != nil || slices.Equal(losses, before.Losses) {
		return err
	}
	if err := v.CheckEncrypted(ctx); err != nil {
		return err
	}
	var notices []logproof.Notice
	for _, l := range losses {
		notices = append(notices, logproof.Loss(l))
	}
	if err := v.announce(ctx, notices...); err != nil {
		return err
	}
	number, err := v.searchNotices(ctx, func(record []byte) bool { _, is := logproof.ParseNotice(record).(logproof.Loss); return is })
	if err != nil {
		return err
	}
	notice, err := store.HeadingOf(ctx, v, number)
	if err != nil {
		return err
	}
	return v.setGivenUp(ctx, store.GivenUp{Losses: losses, Notice: notice.Head()})
}

func (v *Vault) setGivenUp(ctx context.Context, g store.GivenUp) error {
	return v.change(ctx, func(ring *keyring.Ring, master keyring.Key) store.Keyring {
		next := ring.Wrap(master)
		next.GivenUp = g
		next.GivenUp.Serial = next.Serial
		return next
	})
}

func (v *Vault) giveUpJobs(ctx context.Context, below store.Burier, jobs []store.JobStatus) error {
	var notices []logproof.Notice
	for _, j := range jobs {
		for _, p := range j.Pieces {
			notices = append(notices, logproof.LostPiece{Hash: p.Hash, Tenant: j.Key.Tenant})
		}
	}
	if notices == nil {
		return nil
	}
	if err := v.announce(ctx, notices...); err != nil {
		return err
	}
	return below.GiveUpJobs(ctx, store.PiecesOf(jobs))
}

// repeatLostErasures logs again each erasure whose notice has been given up, since an audit would miss that.
func (v *Vault) repeatLostErasures(ctx context.Context) error {
	ring, err := v.Keyring(ctx, store.LatestKeyring)
	for _, tenant := range ring.Disposal.Erased {
		if err == nil && ring.GivenUp.Has(ring.Notices[tenant]) {
			err = v.Erase(ctx, tenant)
		}
	}
	return err
}

// ForgetUndoneLosses is for a go-on, which may have undone the notice of some losses, and so freed their segments' numbers.
// It reports whether the keyring listed any such.
func (v *Vault) ForgetUndoneLosses(ctx context.Context) (bool, error) {
	ring, unread := v.Keyring(ctx, store.LatestKeyring)
	holds, err := v.givenUp(ctx)
	if err := cmp.Or(unread, err); err != nil || holds.Notice == ring.GivenUp.Notice {
		return false, err
	}
	return true, v.setGivenUp(ctx, holds)
}
