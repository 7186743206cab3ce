package builtin

import (
	"context"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// The calls about jobs. A BeginUploadCall that is repeated leaves an empty upload behind, which is dropped in time.
var (
	BeginUploadCall = call[string, store.Upload]("upload/begin", 0, 0)
	PutPieceCall    = call[NewPiece, store.Digest]("upload/piece", store.MaxPiece+1<<10, 0)
	DropUploadCall  = call[store.Upload, None]("upload/drop", 0, 0)
	AcceptJobCall   = call[NewJob, store.JobStatus]("job/accept", maxJob, maxJob)
	JobCall         = call[store.Key, store.JobStatus]("job/read", 0, maxJob)
	// WholeJobCall needs no quorum.
	WholeJobCall  = call[store.Key, WholeJob]("job/whole", 0, maxJob)
	CancelJobCall = call[Cancellation, store.JobStatus]("job/cancel", 0, maxJob)
	ListJobsCall  = call[JobListing, []store.JobStatus]("job/list", 0, store.MaxSegment)
	EndedJobsCall = call[int, []store.JobStatus]("job/ended", 0, 2*maxJob)
)

// maxJob allows for a job whose every line is in a run of its own.
const maxJob = 8 << 20

// A NewPiece is the arguments of PutPiece.
type NewPiece struct {
	Upload uint64
	Data   []byte
}

// A NewJob asks to accept Job if its model has been active since Since.
type NewJob struct {
	Job   store.Job
	Since int64
}

// A Cancellation is the arguments of CancelJob.
type Cancellation struct {
	Job      store.Key
	Accepted time.Time
}

// A WholeJob is what one store knows by itself of a job's name.
type WholeJob struct {
	// Job is nil unless the store has one that is Whole.
	Job *store.JobStatus
	// Expired is the last segment that the store knows to have expired.
	Expired uint64
}

// A JobListing is the arguments of ListJobs.
type JobListing struct {
	Tenant string
	After  uint64
	Limit  int
}

func (c *Client) BeginUpload(ctx context.Context, tenant string) (store.Upload, error) {
	return value(ask(ctx, c, BeginUploadCall, &tenant, quick))
}

func (c *Client) PutPiece(ctx context.Context, u store.Upload, data []byte) (store.Digest, error) {
	if len(data) > store.MaxPiece {
		return store.Digest{}, fmt.Errorf("%w: a piece of %d bytes", store.ErrInvalid, len(data))
	}
	return value(ask(ctx, c, PutPieceCall, &NewPiece{u.Number, data}, bulky))
}

func (c *Client) DropUpload(ctx context.Context, u store.Upload) error {
	_, err := ask(ctx, c, DropUploadCall, &u, quick)
	return err
}

func (c *Client) AcceptJob(ctx context.Context, j store.Job, v store.Version) (*store.JobStatus, error) {
	if err := store.CheckJob(j, v); err != nil {
		return nil, err
	}
	return ask(ctx, c, AcceptJobCall, &NewJob{j, v.Since}, quick)
}

func (c *Client) Job(ctx context.Context, key store.Key) (*store.JobStatus, error) {
	latest := func(ctx context.Context) (*store.JobStatus, error) { return ask(ctx, c, JobCall, &key, quick) }
	return orCopy(ctx, latest, func(ctx context.Context) (*store.JobStatus, bool) { return c.wholeJob(ctx, key) })
}

// wholeJob looks for a job that has ended, whose record is final until it expires. A store with an old disk may have missed that expiry,
// so a majority must answer.
func (c *Client) wholeJob(ctx context.Context, key store.Key) (latest *store.JobStatus, found bool) {
	answers, expired := 0, uint64(0)
	for known := range askAll(ctx, c, WholeJobCall, &key) {
		if answers, expired = answers+1, max(expired, known.Expired); known.Job != nil && (latest == nil || known.Job.Ended() > latest.Ended()) {
			latest = known.Job
		}
	}
	return latest, 2*answers > len(c.credentials.Stores()) && latest != nil && latest.Ended() > expired
}

func (c *Client) ListJobs(ctx context.Context, tenant string, after uint64, limit int) ([]store.JobStatus, error) {
	return value(ask(ctx, c, ListJobsCall, &JobListing{tenant, after, limit}, quick))
}

func (c *Client) CancelJob(ctx context.Context, key store.Key, accepted time.Time) (*store.JobStatus, error) {
	return ask(ctx, c, CancelJobCall, &Cancellation{key, accepted}, quick)
}

func (c *Client) EndedJobs(ctx context.Context, atLeast int) ([]store.JobStatus, error) {
	return value(ask(ctx, c, EndedJobsCall, &atLeast, bulky))
}

func (c *Client) Piece(ctx context.Context, _ string, hash store.Digest) ([]byte, error) {
	return c.Blob(ctx, hash)
}
