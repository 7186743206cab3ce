package external

// This file is how a repair opens again the work that the database has lost, from the bucket's copies (copies.go). A copy may be older
// than its work's outcome. So the repair takes each copy when the log has the head at which the work was seen open. The later
// segments then decide that work as they do the database's own.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// unknownCopies lists, by their heads, the copies whose work the database may lack.
func (r *repair) unknownCopies(ctx context.Context) ([]blobs.CopyName, error) {
	last, err := r.bucket.LastIncarnation(ctx)
	if err != nil {
		return nil, err
	}
	from := r.now.Head.Number
	if last <= r.origin { // so the database knows what became of the work up to its own head, though the bucket may be behind
		from = max(from, r.now.Had)
	}
	names, err := r.bucket.ListCopies(ctx)
	return slices.DeleteFunc(names, func(n blobs.CopyName) bool { return n.Incarnation != last || n.Head < from }), err
}

// reopenUpTo takes the first of some copies, up to those of a head, and returns the rest.
func (r *repair) reopenUpTo(ctx context.Context, head uint64, names []blobs.CopyName) ([]blobs.CopyName, error) {
	for ; len(names) > 0 && names[0].Head <= head; names = names[1:] {
		c, err := r.bucket.ReadCopy(ctx, names[0])
		switch {
		case errors.Is(err, bucket.ErrDamaged):
			r.damagedCopies++
		case errors.Is(err, store.ErrNotFound): // a deletion was on its way
		case err != nil:
			return nil, fmt.Errorf("%s: %w", names[0], err)
		default:
			reopen := func(ctx context.Context) error { return r.reopenRequests(ctx, c.Requests) }
			if c.Job != nil {
				reopen = func(ctx context.Context) error { return r.reopenJob(ctx, *c.Job) }
			}
			if err := r.hastily(ctx, r.knowOpenWork, reopen); err != nil {
				return nil, err
			}
		}
	}
	return names, nil
}

// reopenRequests replaces any other open request of the same ID, which is from a history that has been given up.
func (r *repair) reopenRequests(ctx context.Context, requests []store.Request) error {
	var keys []store.Key
	for _, request := range requests {
		keys = append(keys, request.Header.Key)
	}
	var statuses []store.Status
	return r.step(ctx, func(t *txn) error {
		var lost []store.Request
		for i, request := range requests {
			isOpen := statuses[i].Header == request.Header && statuses[i].Accepted.Equal(request.Accepted)
			if statuses[i].State != store.Decided && !isOpen {
				lost = append(lost, request)
			}
		}
		t.reopen(lost)
		r.open.add(lost, nil)
		return nil
	}, readStatuses(&statuses, keys))
}

// reopen records some requests, in place of any open ones that have their keys.
func (t *txn) reopen(requests []store.Request) {
	var fresh []submission
	for _, request := range requests {
		t.Queue(dropRequest, []byte(request.Header.Key.Tenant), []byte(request.Header.Key.ID))
		fresh = append(fresh, submission{request: request, record: codec.Marshal(request)})
	}
	t.open(fresh)
}

func (r *repair) reopenJob(ctx context.Context, j store.JobStatus) error {
	var known map[store.Key]*store.JobStatus
	var rivals []store.JobStatus
	return r.step(ctx, func(t *txn) error {
		own := known[j.Key]
		isSame := own != nil && own.Accepted.Equal(j.Accepted)
		switch {
		case isSame && (!own.Lost || own.GivenUp):
			if own.Open() && j.Cancelled {
				own.Cancelled = true
				t.putJob(own)
			}
			return nil
		case isSame: // and only its segments have told of it
			j.Number = own.Number
		case r.open.numbers[j.Number] || len(rivals) > 0:
			j.Number = 0
		}
		t.putJob(&j)
		r.open.add(nil, []store.JobStatus{j})
		return nil
	}, readJobs(&known, []store.Key{j.Key}), readRivals(&rivals, []store.JobStatus{j}))
}

// copyAllFor gives an incarnation that is about to begin its first copies.
func (r *repair) copyAllFor(ctx context.Context, incarnation uint64) error {
	var requests []openRequest
	var jobs []store.JobStatus
	if err := r.scan(ctx, readAllOpen(&requests, &jobs)...); err != nil {
		return err
	}
	if r.now.Format < store.CurrentFormat { // the first release's requests are in the clear, which the bucket must not show
		requests = slices.DeleteFunc(requests, func(request openRequest) bool { return request.Ciphertext == nil })
	}
	return r.writeCopies(ctx, incarnation, r.now.Head, requests, jobs)
}
