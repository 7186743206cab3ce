package external

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// Fsck reads every segment up to the head. It checks that they form a chain, and that the database sends each
// of their requests to its outcome. It makes lost markers again, and either of the incarnation's objects.
// The cluster may be running.
func (s *Store) Fsck(ctx context.Context, progress func(done, total int)) (*fsck.Findings, error) {
	return s.FsckFrom(ctx, time.Time{}, progress)
}

// FsckFrom is Fsck for the segments from a time on.
func (s *Store) FsckFrom(ctx context.Context, from time.Time, progress func(done, total int)) (*fsck.Findings, error) {
	var head store.Head
	err := patiently(ctx, func(ctx context.Context) (err error) { head, err = s.Committed(ctx); return err })
	if err != nil {
		return nil, err
	}
	var now state
	var open []store.JobStatus
	if err := patiently(ctx, func(ctx context.Context) error {
		return s.look(ctx, func(t *txn) { now = t.state }, readOpenJobs(&open))
	}); err != nil {
		return nil, err
	}
	f, unnamed, counter := fsck.New(head.Number), now.Unnamed, now.Incarnation.Counter
	f.IndexChecked = true
	err = examine(ctx, blobs.IncarnationName(counter), func(ctx context.Context) error { _, err := s.bucket.ReadIncarnation(ctx, counter); return err })
	err = f.Note("the incarnation", err)
	for pieces := store.PiecesOf(open); err == nil && len(pieces) > 0; pieces = pieces[1:] { // before their lines are decided
		err = f.Note(blobs.PieceName(pieces[0]), s.checkPiece(ctx, pieces[0]))
	}
	if err == nil && from.IsZero() {
		err = f.Note("the usage", s.checkUsage(ctx))
	}
	var ring store.Keyring
	readRing := func(ctx context.Context) (err error) { ring, err = s.Keyring(ctx, store.LatestKeyring); return err }
	if err == nil {
		err = patiently(ctx, readRing)
	}
	if err == nil {
		searching, cancel := context.WithTimeout(ctx, stepTime)
		defer cancel()
		err = f.SkipUntil(searching, s, from)
	}
	if err == nil {
		err = f.CheckLog(ctx, markedLog{s, f, ring.Disposal, ring.GivenUp}, head, func(segment *store.Segment, _ store.Head) error {
			progress(int(head.Number-segment.Number+1), int(head.Number))
			return patiently(ctx, func(ctx context.Context) error { return s.checkIndex(ctx, segment, ring.GivenUp.Frees(segment.Number)) })
		})
	}
	if err == nil {
		err = patiently(ctx, readRing)
	}
	if err != nil {
		return f.End(err)
	}
	f.CheckForms(ring)
	if unnamed != 0 && f.Skipped == 0 && len(f.Problems) == 0 { // a check of the models' files comes next, and names any that are lost
		patiently(ctx, func(ctx context.Context) error {
			return s.transact(ctx, func(t *txn) {
				if t.Unnamed == unnamed {
					t.Unnamed = 0
				}
			})
		})
	}
	return f, nil
}

// A markedLog is the bucket's segments. It checks each one's marker as it is read, and deletes the parts that should be gone.
type markedLog struct {
	*Store
	findings *fsck.Findings
	disposal store.Disposal
	givenUp  store.GivenUp
}

func (l markedLog) Get(ctx context.Context, want store.Blob) (data []byte, err error) {
	if want.Hash == (store.Digest{}) {
		if want, err = l.headAt(ctx, want.Number); err != nil {
			return nil, err
		}
	}
	err = examine(ctx, blobs.MarkerName(want.Number), func(ctx context.Context) error { return l.bucket.CheckMarker(ctx, want) })
	if err := l.findings.Note(fmt.Sprint("the marker of segment ", want.Number), err); err != nil {
		return nil, err
	}
	err = examine(ctx, fmt.Sprint("segment ", want.Number), func(ctx context.Context) (err error) {
		data, err = l.bucket.ReadSegment(ctx, want)
		l.outcomes.lost.reportLoss(ctx, blobs.SegmentName(want), err)
		if h, _, _ := store.CutHeader(data); l.disposal.FormOf(data).TooFull {
			return l.bucket.ThinBody(ctx, l.disposal, h.Body, h.Period)
		}
		return err
	})
	if err == nil || errors.Is(err, store.ErrUnavailable) || !l.givenUp.Has(want.Number) {
		return data, err
	}
	remains, unread := l.bucket.ReadRemains(ctx, want)
	if unread != nil {
		return nil, store.Unavailable(unread)
	} else if remains == nil {
		return nil, errors.New("it has been given up, and the bucket lacks its remains: run sliceproof store give-up again")
	}
	return nil, &fsck.Unread{Heading: remains.Heading, Usage: remains.Usage, Lost: true}
}

// headAt is for a segment whose child can't be read. It asks the database, or else the bucket's marker.
func (s *Store) headAt(ctx context.Context, number uint64) (head store.Head, _ error) {
	err := patiently(ctx, func(ctx context.Context) error {
		summaries, err := s.Summaries(ctx, number, number)
		head = store.Head{Number: number, Hash: summaries[number].Hash}
		if err == nil && len(summaries) == 0 { // the segment is older than the table
			err = examine(ctx, blobs.MarkerName(number), func(ctx context.Context) (err error) { head, err = s.bucket.ReadMarker(ctx, number); return err })
		}
		return err
	})
	return head, err
}

// checkIndex allows later outcomes if a loss has freed the segment's IDs.
func (s *Store) checkIndex(ctx context.Context, segment *store.Segment, freed bool) error {
	keys := store.Keys(segment.Outcomes)
	statuses, err := s.readAll(ctx, keys)
	if err != nil {
		return err
	}
	var now state
	var tallied int
	condition, args := ofSegment(segment)
	err = s.look(ctx, func(t *txn) { now = t.state }, readValue(&tallied, `SELECT coalesce(sum(done + failed), 0) FROM tallies WHERE `+condition, args...))
	if err != nil || segment.Number <= now.Expired.Segment {
		return err
	}
	for i, key := range keys {
		if (*statuses)[i] != store.DecidedIn(segment.Number, key) && !freed {
			return fmt.Errorf("the database has another outcome for a request of %s, or none", key.Tenant)
		}
	}
	if now.isCounted() && tallied < len(segment.Outcomes) {
		return errors.New("the database leaves its outcomes out of the listings: run sliceproof store go-on")
	}
	return nil
}

func (s *Store) checkUsage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scanTime)
	defer cancel()
	var short bool
	switch now, err := s.snapshot(ctx, readUsageIsShort(&short)); {
	case err != nil:
		return store.Unavailable(err)
	case short && now.isCounted() && !now.NothingToCount:
		return errors.New("the database has counted too few outcomes: run sliceproof store go-on")
	}
	return nil
}

// checkPiece passes one that was deleted because its lines have been decided.
func (s *Store) checkPiece(ctx context.Context, hash store.Digest) error {
	_, damage := s.examinePiece(ctx, hash)
	if damage == nil {
		return nil
	}
	var open []store.JobStatus
	err := patiently(ctx, func(ctx context.Context) error { return s.look(ctx, onlyRead, readOpenJobs(&open)) })
	if err != nil || !slices.Contains(store.PiecesOf(open), hash) {
		return err
	}
	return damage
}

// LostFiles reads the files of every published version, and returns a line for each that is missing or damaged.
// It stops at the first that gets no answer.
func (s *Store) LostFiles(ctx context.Context) (problems []string, _ error) {
	var catalog *store.Catalog
	refresh := func(ctx context.Context) (err error) { catalog, err = s.Catalog(ctx); return err }
	if err := patiently(ctx, refresh); err != nil {
		return nil, err
	}
	for name, versions := range catalog.Published {
		for _, model := range versions {
			unreadable := modelfile.Unreadable(ctx, Examiner{s}, model, stepTime)
			if len(unreadable) > 0 && !catalog.Lives[model].Gone() { // it may have been retired meanwhile
				if err := patiently(ctx, refresh); err != nil {
					return problems, err
				}
			}
			var outage error
			for file, err := range unreadable {
				if errors.Is(err, store.ErrUnavailable) {
					outage = err
				} else if file == store.CardFile || !catalog.Lives[model].Gone() {
					problems = append(problems, fmt.Sprintf("the %s of %s, version %x: %v; publish the same file again to mend it", file, name, model[:], err))
				}
			}
			if outage != nil {
				return problems, outage
			}
		}
	}
	slices.Sort(problems)
	return problems, ctx.Err()
}
