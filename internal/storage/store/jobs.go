package store

// A job is a file of requests: one record in the ledger, and its lines' inputs in blobs, called pieces. Its lines are in no
// index. The record says which segment decides each, and changes in the same step as the log.
//
//  1. The ledger names a piece, in an upload, before any blob has it. It stops naming it when the upload is dropped or the
//     piece's lines are decided, and never names it again. So whoever lists the blobs, and then reads the ledger, may delete
//     those that it does not name (package sweep).
//  2. Accepting a job and dropping its upload each take the upload away. So only one of them happens.
//
// As a lone request, each line would cost a call, a signature, a record, an entry in the index of IDs, and the scheduler's memory
// while it waits. A job pays those once. The price is that a gateway which is asked for one line by its ID reads all of the job's
// segments and pieces, and keeps four bytes a line. The record of a job that has ended moves into the log (filing.go).

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// Jobs are the calls that take a job from its upload to its end. Follow tells of them, and Finish decides their lines.
type Jobs interface {
	// BeginUpload makes a place for a job's pieces. It returns ErrTooMuch if the tenant has MaxOpenJobs.
	// An upload that gets no piece for UploadPatience may be dropped unasked.
	BeginUpload(ctx context.Context, tenant string) (Upload, error)
	// PutPiece stores up to MaxPiece bytes, which no other upload may have, and returns the hash that names them. It returns
	// ErrTooMuch if the tenant would hold over MaxWaitingBytes, and ErrNotFound if the upload is gone.
	PutPiece(ctx context.Context, u Upload, data []byte) (Digest, error)
	// DropUpload gives up an upload and its pieces, unless it has become a job.
	DropUpload(ctx context.Context, u Upload) error
	// AcceptJob makes a job of its upload, provided that v is the active version of its model's name at that instant. If the key is
	// known it drops the upload, and returns the first job. Otherwise it may return ErrSwitched, ErrNotFound if the upload is gone, or
	// ErrTooMuch, which is then the answer for that upload for good.
	AcceptJob(ctx context.Context, j Job, v Version) (*JobStatus, error)

	// Job returns a job's status, or ErrNotFound.
	Job(ctx context.Context, key Key) (*JobStatus, error)
	// ListJobs returns up to limit of a tenant's jobs whose Numbers come after one, in order.
	ListJobs(ctx context.Context, tenant string, after uint64, limit int) ([]JobStatus, error)
	// CancelJob is Job for the job that was accepted at that time, after it has set Cancelled on that job if it is open. The scheduler then
	// fails the lines that have not started. For any other job of the name it returns ErrNotFound.
	CancelJob(ctx context.Context, key Key, accepted time.Time) (*JobStatus, error)
	// EndedJobs returns the next records for Finish.Filed, or none unless the ledger has so many. They are as the stores have them.
	EndedJobs(ctx context.Context, atLeast int) ([]JobStatus, error)
	// Piece returns what PutPiece stored. Once its lines are decided it may be deleted, and is then unavailable.
	Piece(ctx context.Context, tenant string, hash Digest) ([]byte, error)
}

const (
	// MaxLines bounds a job, and MaxPiece one of its pieces as it is stored.
	MaxLines, MaxPiece = 100_000, MaxBlob
	// MaxOpenJobs and MaxWaitingBytes bound a tenant's open jobs, and the pieces of those and of its uploads.
	MaxOpenJobs, MaxWaitingBytes = 1024, 16 << 30
	// UploadPatience is how long an upload may go without a piece. A gateway that is killed can't drop its own.
	UploadPatience = 2 * time.Minute
)

// Cancelled is the Failure of a line that had not started when its job was cancelled.
const Cancelled = "cancelled"

// ErrTooMuch means that a tenant has as many open jobs, or bytes in them, as it may. Nothing was recorded.
var ErrTooMuch = &rpc.Error{
	Code: "too-much", Message: fmt.Sprintf("a tenant may have %d open jobs, with %d GiB of quantized inputs", MaxOpenJobs, MaxWaitingBytes>>30),
}

// An Upload is a job on its way in. Its Number is never used again in an incarnation.
type Upload struct {
	Tenant string
	Number uint64
	// Period is that of its pieces. Package vault sets it.
	Period Period `cbor:"-"`
}

// A Job is what a gateway records of one.
type Job struct {
	Key       Key // the tenant, and the job's name
	ModelName string
	Model     Digest
	Lines     int
	// Length is the class of length of its mean line, or 0 for its version's longest or only one. Lines that wait are priced by it.
	Length int `cbor:",omitempty"`
	// Class, Accepted, Due and Expires are those of each line's Request.
	Class         service.Class
	Accepted, Due time.Time
	Expires       time.Duration
	// Trace is the traceparent of the call that brought it, if that is being traced. Package vault encrypts it.
	Trace string `cbor:"-" json:"-"`
	// Details are the gateways' own, and no store reads them.
	Details []byte
	// Upload is the number of the one that has its pieces, and Period is that one's.
	Upload uint64
	Period Period `cbor:",omitzero"`
	// Pieces are in the order of their lines. A JobStatus lists only those that have an undecided line.
	Pieces []Piece
}

// A Span is Count consecutive lines. A job's first line is number 1.
type Span struct{ First, Count int }

// End is the line after the span's last.
func (s Span) End() int { return s.First + s.Count }

// Compare says whether the span comes before a line, has it, or comes after it.
func (s Span) Compare(line int) int {
	return max(cmp.Compare(s.First, line), 0) + min(cmp.Compare(s.End()-1, line), 0)
}

// A Piece is a blob with the inputs of some lines. The store sets its Bytes.
type Piece struct {
	_ struct{} `cbor:",toarray"`
	Span
	Hash  Digest
	Bytes int
}

// A Run is some lines that one segment decides.
type Run struct {
	_ struct{} `cbor:",toarray"`
	Span
	Segment uint64
}

// A JobStatus is a job, and how far it has come.
type JobStatus struct {
	Job
	// Number orders the jobs by their acceptance, from 1.
	Number       uint64
	Runs         []Run // in the order of their lines
	Done, Failed int
	Cancelled    bool
	// Lost says that an operator has gone on without the job's record, or without a piece. Its other lines will have no
	// outcomes. It is kept, perhaps with only its Key and Number, so that the lines which have one can't get another.
	Lost bool
	// GivenUp says that the job is Lost by a notice in the log, and that nothing was undone. So its record is still its own.
	GivenUp bool `cbor:",omitempty"`
	// LostIn is the segment with which a Lost job expires, if no line of it has an outcome.
	LostIn uint64 `cbor:",omitempty"`
}

// Open reports whether some line is yet to be decided.
func (j *JobStatus) Open() bool { return !j.Lost && j.Done+j.Failed < j.Lines }

// Ended returns the last segment that has one of its lines, or else LostIn, which is 0 while it is open. The job's record is deleted when that expires.
func (j *JobStatus) Ended() (segment uint64) {
	for i := 0; i < len(j.Runs) && !j.Open(); i++ {
		segment = max(segment, j.Runs[i].Segment)
	}
	return cmp.Or(segment, j.LostIn)
}

// Run returns the one that has a line, if that is decided.
func (j *JobStatus) Run(line int) (Run, bool) {
	i, found := slices.BinarySearchFunc(j.Runs, line, Run.Compare)
	if !found {
		return Run{}, false
	}
	return j.Runs[i], true
}

// Decided reports whether a line has its outcome.
func (j *JobStatus) Decided(line int) bool {
	_, decided := j.Run(line)
	return decided
}

// Piece returns the one that has a line, unless that has been let go.
func (j *Job) Piece(line int) (Piece, bool) {
	i, found := slices.BinarySearchFunc(j.Pieces, line, Piece.Compare)
	if !found {
		return Piece{}, false
	}
	return j.Pieces[i], true
}

// Undecided counts the lines of a span that have no outcome.
func (j *JobStatus) Undecided(s Span) int {
	count := s.Count
	for i, _ := slices.BinarySearchFunc(j.Runs, s.First, Run.Compare); i < len(j.Runs) && j.Runs[i].First < s.End(); i++ {
		count -= min(j.Runs[i].End(), s.End()) - max(j.Runs[i].First, s.First)
	}
	return count
}

// Bytes is the size of the job's pieces.
func (j *Job) Bytes() (bytes int64) {
	for _, p := range j.Pieces {
		bytes += int64(p.Bytes)
	}
	return bytes
}

// JobNews is what a Change says of jobs.
type JobNews struct {
	// Changed are the open jobs that have been accepted, or cancelled, or have had lines decided. A Reset has them all.
	Changed []JobStatus
	// Ended has the Number of each job that has ceased to be open. Some may have come and gone without being Changed.
	// A new job of the same name may be among the Changed. A Reset has none.
	Ended []uint64
}
