// Package fsck checks a log of outcomes in any store.Blobs: a store's archive, a backup or a bucket. Each of those adds
// the checks of its own index to the same Findings.
//
// It promises that a blob which got no answer is never called damaged. It imports only packages store and twice.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/twice"
)

// Findings are the result of a check.
type Findings struct {
	Segments uint64 `json:"segments"`
	Outcomes uint64 `json:"outcomes"` // results and failures
	Results  uint64 `json:"results"`
	Failures uint64 `json:"failures"`
	Blobs    int    `json:"blobs"`
	// Skipped is how many segments at the log's beginning are not to be checked. Twice asks for requests with two outcomes to be
	// looked for, at 32 bytes of temporary files for each that is no job's line. The caller sets both.
	Skipped uint64 `json:"skipped,omitempty"`
	Twice   bool   `json:"-"`
	// GivenUp, which the caller sets too, excuses a second outcome for an ID that a loss had freed.
	GivenUp store.GivenUp `json:"-"`
	// Cold counts the segments that are in the cold bucket, and Unread those whose packs were only seen to be there.
	Cold   uint64 `json:"cold,omitempty"`
	Unread uint64 `json:"unread,omitempty"`
	// Lost counts the segments that have only their remains. Those are among the Problems unless they have expired or been given up.
	Lost uint64 `json:"lost,omitempty"`
	// IndexChecked is false for a running store, since that holds its index's lock.
	IndexChecked bool     `json:"index_checked"`
	Problems     []string `json:"problems"`
	// Lacks lists what a stopped store's own state names and its archive does not have. That has been lost, unless the
	// store has peers, and was stopped before it had copied it.
	Lacks []string `json:"lacks,omitempty"`
	Forms Forms    `json:"-"`
	// Keyring is the one by which the Forms were judged.
	Keyring store.Keyring `json:"-"`

	versions map[store.Digest]uint64 // a segment that still has a result of each
}

// MaxProblems ends a check that has found enough.
const MaxProblems = 100

// New returns the findings for a log of so many segments, before any has been read.
func New(segments uint64) *Findings { return &Findings{Segments: segments, Problems: []string{}} }

// Problem records damage.
func (f *Findings) Problem(format string, args ...any) {
	if len(f.Problems) < MaxProblems {
		f.Problems = append(f.Problems, fmt.Sprintf(format, args...))
	}
}

// Note records the error of a check of something, if it shows damage. It returns any other error.
func (f *Findings) Note(what string, err error) (outage error) {
	if errors.Is(err, store.ErrUnavailable) || errors.Is(err, context.Canceled) {
		return err
	}
	if err != nil {
		f.Problem("%s: %v", what, err)
	}
	return nil
}

// End ends a check, which an outage may have cut short. That must not hide the problems that have been found.
func (f *Findings) End(outage error) (*Findings, error) {
	if outage != nil && len(f.Problems) == 0 {
		return nil, outage
	}
	if outage != nil {
		f.Problems = append(f.Problems, "stopped early: "+outage.Error())
	}
	return f, nil
}

// SkipUntil leaves out the segments before a time, unless that is zero.
func (f *Findings) SkipUntil(ctx context.Context, log store.Headings, from time.Time) error {
	if from.IsZero() {
		return nil
	}
	first, err := store.FirstAt(ctx, log, f.Segments, from)
	if err == nil {
		f.Skipped = first - 1
	}
	return f.Note("the period's beginning", err)
}

// An Unread is the error with which blobs pass over a segment's body. The rest of it is checked.
type Unread struct {
	store.Heading
	Usage []store.Usage
	// Lost says that it is in no pack.
	Lost bool
}

func (*Unread) Error() string { return "its body was not read" }

// CheckLog reads the segments from the last down, so that each is asked for with the hash that its child has. They must form a
// chain that passes through committed. index, unless it is nil, is given each that can be read. CheckLog returns only an outage.
func (f *Findings) CheckLog(ctx context.Context, blobs store.Blobs, committed store.Head, index func(*store.Segment, store.Head) error) error {
	var decisions twice.Sorter
	defer decisions.Close()
	var expired uint64       // the IDs up to there are free again
	var parent *store.Digest // as the last segment has it, if that could be read
	for number := f.Segments; number > f.Skipped && len(f.Problems) < MaxProblems; number-- {
		what, want := fmt.Sprint("segment ", number), store.Blob{Number: number}
		if parent != nil {
			want.Hash = *parent
		} else if number == committed.Number {
			want = committed
		}
		segment, heading, err := f.read(ctx, blobs, want)
		if err != nil {
			if parent = nil; ctx.Err() != nil || f.Note(what, err) != nil {
				return err
			}
			continue
		}
		if parent != nil && heading.Hash != *parent {
			f.Problem("segment %d does not follow segment %d: one of them was altered", number+1, number)
		}
		if number == committed.Number && heading.Head() != committed {
			f.Problem("segment %d is not the one that was committed", number)
		}
		if parent = &heading.Parent; number == 1 && *parent != (store.Digest{}) {
			f.Problem("segment 1 is not the first of its log")
		}
		if expired = max(expired, heading.Expiry.Segment); segment == nil {
			continue
		}
		if !segment.Format1 && segment.Leaves().Root() != segment.Root {
			f.Problem("segment %d has other outcomes than its entry in the transparency log", number)
		}
		if f.Twice && number > expired {
			err = addDecisions(&decisions, segment)
		}
		if index != nil && err == nil {
			err = f.Note(what, index(segment, heading.Head()))
		}
		if err != nil {
			return err
		}
	}
	return decisions.Overlaps(ctx, func(_ twice.Hash, earlier, later uint64) {
		if !f.GivenUp.Frees(earlier) {
			f.Problem("segment %d decides a request of segment %d a second time", later, earlier)
		}
	})
}

func addDecisions(to *twice.Sorter, segment *store.Segment) (err error) {
	for _, key := range store.Keys(segment.Outcomes) {
		err = cmp.Or(err, to.AddRequest(twice.HashOf(key), segment.Number))
	}
	for _, d := range store.Decisions(segment.Outcomes) {
		for _, lines := range d.Spans {
			err = cmp.Or(err, to.Add(twice.HashOf(d.Job), lines, segment.Number))
		}
	}
	return err
}

// read counts a segment's outcomes. It returns no segment if the body was passed over.
func (f *Findings) read(ctx context.Context, blobs store.Blobs, want store.Blob) (_ *store.Segment, heading store.Heading, _ error) {
	data, err := blobs.Get(ctx, want)
	if unread, passed := errors.AsType[*Unread](err); passed {
		if unread.Lost {
			f.Lost++
			f.Forms.AddLost(unread.Heading)
		} else {
			f.Unread++
		}
		f.count(unread.Usage)
		return nil, unread.Heading, nil
	} else if err != nil {
		return nil, heading, err
	}
	segment, err := store.ParseSegment(data)
	if err != nil {
		return nil, heading, err
	}
	if segment.Number != want.Number {
		return nil, heading, fmt.Errorf("segment %d is in its place", segment.Number)
	}
	f.count(segment.Usage())
	f.NoteVersions(segment)
	heading, err = store.ParseHeading(data)
	f.Forms.Add(heading, store.Deleted(data))
	heading.Hash = store.SegmentHash(data) // which covers the body too
	return segment, heading, err
}

func (f *Findings) count(usage []store.Usage) {
	for _, u := range usage {
		f.Results, f.Failures = f.Results+uint64(u.Done), f.Failures+uint64(u.Failed)
	}
	f.Outcomes = f.Results + f.Failures
}
