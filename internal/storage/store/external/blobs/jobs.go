package blobs

// A segment names its lines' jobs, but has no room for their records. So the segment that decides a job's first lines has an
// object beside it with that record, from which a go-on recovers the job. Release 0.2.0 wrote none.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const jobFolder = "jobs/"

type begunJobs struct {
	Period store.Period // the segment's
	Jobs   []store.JobStatus
	// Cancelled are the jobs with lines in the segment that have been cancelled. A line that had started does not show that.
	Cancelled []store.Key `cbor:",omitempty"`
	// Remains are in an object of their own, beside a segment that has been given up. They are thinned in the same pass.
	Remains *store.Remains `cbor:",omitempty"`
}

// beside turns a segment's name, or its prefix, into that of its jobs' object.
func beside(segment string) string { return jobFolder + strings.TrimPrefix(segment, SegmentFolder) }

// WriteJobs stores those that begin in a segment, if any, without their pieces and outcomes, and names those that are cancelled.
func (b *Bucket) WriteJobs(ctx context.Context, head store.Head, p store.Period, jobs []store.JobStatus, cancelled []store.Key) error {
	if len(jobs)+len(cancelled) == 0 {
		return nil
	}
	begun := begunJobs{Period: p, Cancelled: cancelled}
	for _, j := range jobs {
		j.Pieces = nil
		begun.Jobs = append(begun.Jobs, store.JobStatus{Job: j.Job, Number: j.Number, Cancelled: j.Cancelled})
	}
	return b.Put(ctx, beside(SegmentName(head)), codec.Marshal(begun))
}

// ReadJobs returns none if the object is lost.
func (b *Bucket) ReadJobs(ctx context.Context, head store.Head) (jobs []store.JobStatus, cancelled []store.Key, _ error) {
	var begun begunJobs
	data, err := b.Get(ctx, beside(SegmentName(head)))
	if IsLoss(err) {
		return nil, nil, nil
	} else if err == nil {
		err = codec.Unmarshal(data, &begun)
	}
	return begun.Jobs, begun.Cancelled, err
}

// ThinJobs deletes those that have expired or been erased, beside the segments of some numbers and their rivals.
func (b *Bucket) ThinJobs(ctx context.Context, d store.Disposal, first, last uint64) error {
	thin := func(data []byte) ([]byte, bool) {
		var begun begunJobs
		codec.Unmarshal(data, &begun) // an object that is lost has none
		had := len(begun.Jobs) + len(begun.Cancelled)
		isGone := func(job store.Key) bool {
			return d.Expires(store.SegmentHeader{Period: begun.Period}) || slices.Contains(d.Erased, job.Tenant)
		}
		begun.Jobs = slices.DeleteFunc(begun.Jobs, func(j store.JobStatus) bool { return isGone(j.Key) })
		begun.Cancelled = slices.DeleteFunc(begun.Cancelled, isGone)
		thinner := thinRemains(begun.Remains, d)
		return codec.Marshal(begun), len(begun.Jobs)+len(begun.Cancelled) < had || thinner
	}
	for name, err := range b.List(ctx, jobFolder, beside(SegmentPrefix(first))) {
		if err != nil || name > beside(SegmentPrefix(last+1)) {
			return err
		}
		if err := b.Rewrite(ctx, name, thin); err != nil {
			return err
		}
	}
	return nil
}

// survivorsObject comes after every segment's.
const survivorsObject = jobFolder + "survivors"

// WriteSurvivors replaces the bucket's, unless those are of a later incarnation or head.
func (b *Bucket) WriteSurvivors(ctx context.Context, incarnation uint64, s store.Survivors) error {
	return b.Rewrite(ctx, survivorsObject, func(data []byte) ([]byte, bool) {
		var there datedSurvivors
		codec.Unmarshal(data, &there) // an object that is lost has none
		isLater := cmp.Or(cmp.Compare(incarnation, there.Incarnation), cmp.Compare(s.Head.Number, there.Head.Number)) >= 0
		return codec.Marshal(datedSurvivors{s, incarnation}), isLater && !(s.IsEmpty() && there.IsEmpty())
	})
}

type datedSurvivors struct {
	store.Survivors
	Incarnation uint64
}

// ReadSurvivors returns none if the object is lost, or is not of the marked log.
func (b *Bucket) ReadSurvivors(ctx context.Context) (none store.Survivors, _ error) {
	var there datedSurvivors
	var marked store.Head
	data, err := b.Get(ctx, survivorsObject)
	if err == nil {
		err = codec.Unmarshal(data, &there)
	}
	if err == nil {
		marked, err = b.ReadMarker(ctx, there.Head.Number)
	}
	if IsLoss(err) || err == nil && marked != there.Head {
		return none, nil
	}
	return there.Survivors, err
}
