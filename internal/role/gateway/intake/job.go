package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/role/gateway/jobfile"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	errJobConflict = problem.New(problem.Conflict,
		"that job was accepted with other lines or another model name; the first job stands").WithCode("id_conflict")
	errStarved  = problem.Busy("this gateway is short of processor time; send the job to another", 0)
	errSwitched = problem.Busy("the model's active version changed while the job was being sent", 0)
)

// A Job is one that is being submitted. Its body has yet to be read.
type Job struct {
	Key         store.Key
	ModelName   string
	Class       service.Class
	Deadline    time.Time // of a bulk job; zero for the default
	Commitments []receipt.Digest
	More        bool // as api.HeaderMore says
	OwnSalts    bool // as in a Submission
	Crowded     bool // whether it is busy if it is new

	Body io.Reader
	// Parse reads one line, and must not keep it.
	Parse func(line []byte) (*receipt.Request, error)
	// Charge and Parsing are those of a jobfile.Reader.
	Charge  *quota.Charge
	Parsing *semaphore.Weighted
	// CheckToken is called once the body has been read, which may have taken long.
	CheckToken func() error
}

// JobDetails are a store.Job's Details.
type JobDetails struct {
	// Fingerprint covers each line's ID and fingerprint, in order. With the model's name, it tells a resubmission from a conflict.
	Fingerprint store.Digest
	// Digest is the lines' logproof.LinesDigest.
	Digest store.Digest
	More   bool `cbor:",omitzero"`
}

// DetailsOf reads an accepted job's.
func DetailsOf(j *store.JobStatus) (d JobDetails, _ error) { return d, codec.Unmarshal(j.Details, &d) }

// defaultBulkTime is how soon a bulk job is due, unless it says.
const defaultBulkTime = 24 * time.Hour

// SubmitJob records j, or finds that it was recorded before.
func (in *Intake) SubmitJob(ctx context.Context, j *Job) (status *store.JobStatus, err error) {
	u := &upload{in: in, Job: j}
	defer func() { in.Observe(ctx, j.Key.Tenant, max(1, u.lines), store.Status{Fresh: u.accepted}, err) }()
	// The version is read first. If the job is then unknown, it was new when that version was active, so a refusal may rest on it.
	soon, cancel := in.patiently(ctx)
	defer cancel()
	catalog, err := in.Catalog.Fresh(soon)
	if err == nil {
		status, err = in.knownJob(ctx, j.Key)
	}
	switch {
	case err != nil:
		return nil, err
	case status != nil && status.Lost:
		return status, nil
	case status != nil && status.ModelName != j.ModelName:
		return nil, errJobConflict
	case status == nil:
		if err := in.checkDeadline(soon, j.Deadline); err != nil {
			return nil, err
		}
		version := catalog.Active.For(j.ModelName, j.Key.Tenant)
		if u.card, err = in.cardFor(soon, j.Key.Tenant, j.ModelName, j.Commitments, version); err != nil {
			return nil, err
		}
		if j.Crowded {
			return nil, errStarved
		}
		status, err = u.record(ctx, version)
	default:
		if err = u.read(ctx); errors.Is(err, jobfile.ErrNoRoom) {
			err = errKnown
		}
	}
	if err != nil {
		return nil, err
	}
	first, err := DetailsOf(status)
	if err == nil && (status.ModelName != j.ModelName || first.Fingerprint != u.details.Fingerprint && first.Fingerprint != store.Digest(u.other.Sum(nil))) {
		err = errJobConflict
	}
	return status, err
}

// longestDeadline is that of every duration.
const longestDeadline = 3650 * 24 * time.Hour

// checkDeadline goes by the agreed time, since a client takes its refusal as final.
func (in *Intake) checkDeadline(ctx context.Context, deadline time.Time) error {
	switch now, err := in.now(ctx); {
	case err != nil || deadline.IsZero():
		return err
	case now.After(deadline):
		return problem.New(problem.Invalid, "deadline: it has passed")
	case deadline.Sub(now) > longestDeadline:
		return problem.New(problem.Invalid, "deadline: must be within 3650 days")
	}
	return nil
}

// now returns the agreed time, or the answer of a gateway that can't tell it.
func (in *Intake) now(ctx context.Context) (time.Time, error) {
	now, err := in.Clock.Now(ctx)
	if err != nil {
		return now, problem.New(problem.Unavailable, "%v; send it to another gateway", err)
	}
	return now, nil
}

// knownJob returns nil for a job that is new.
func (in *Intake) knownJob(ctx context.Context, key store.Key) (*store.JobStatus, error) {
	ctx, cancel := in.patiently(ctx)
	defer cancel()
	status, err := in.Stores.Job(ctx, key)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	return status, err
}

// record stores a job that seemed new, and returns the first of its name. Another call may have recorded one meanwhile, and
// the answer is then never busy.
func (u *upload) record(ctx context.Context, version store.Version) (status *store.JobStatus, _ error) {
	defer u.close(ctx)
	err := u.begin(ctx)
	if err == nil {
		err = u.read(ctx)
	}
	whole := err == nil
	if whole {
		status, err = u.accept(ctx, version)
	}
	switch {
	case errors.Is(err, jobfile.ErrNoRoom):
		err = errNoRoom
	case errors.Is(err, store.ErrTooMuch):
		err = problem.Busy(store.ErrTooMuch.Message, 10*time.Second).WithCode("too_many_jobs")
	case errors.Is(err, store.ErrNotFound):
		err = problem.New(problem.TooSlow, "body: it did not arrive in time")
	}
	if p, ok := errors.AsType[*problem.Problem](err); !ok || p.Kind != problem.NoRoom && p.Kind != problem.NotListed {
		return status, err
	}
	switch first, unread := u.in.knownJob(ctx, u.Key); {
	case first == nil:
		return nil, cmp.Or(unread, err)
	case whole:
		return first, nil
	}
	return nil, errKnown
}

// accept asks for room for a job whose pieces are stored, and records it.
func (u *upload) accept(ctx context.Context, version store.Version) (*store.JobStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	if !u.in.Limits(u.Key.Tenant).Allow(u.ModelName) { // any longer, since an upload may take half an hour
		return nil, NoModel(u.ModelName)
	}
	now, err := u.in.now(ctx)
	if err != nil {
		return nil, err
	}
	due := now.Add(u.in.Within(service.Standard, version))
	if u.Class == service.Bulk {
		due = cmp.Or(u.Deadline, now.Add(defaultBulkTime))
	}
	if !due.After(now) {
		return nil, problem.Busy("its deadline has passed", 0)
	}
	length := u.card.Shortened(u.codes / u.lines)
	room, err := u.in.reserve(ctx, service.Ask{
		Tenant: u.Key.Tenant, Model: version.Model, Class: u.Class, Count: u.lines, Within: due.Sub(now), Job: u.Key.ID,
		Length: length, Longest: u.card.Shortened(u.mostCodes),
	})
	if err != nil {
		return nil, err
	}
	defer room.Settle(0)
	job := store.Job{
		Key: u.Key, ModelName: u.ModelName, Model: version.Model, Lines: u.lines, Length: length, Class: u.Class, Accepted: now.UTC(), Due: due.UTC(),
		Expires: room.Expires(), Details: codec.Marshal(u.details), Upload: u.stored.Number, Period: u.stored.Period, Pieces: u.pieces,
		Trace: tracing.Parent(ctx),
	}
	for {
		status, err := u.in.Stores.AcceptJob(ctx, job, version)
		u.accepted = err == nil && status.Upload == job.Upload && status.Accepted.Equal(now)
		if u.accepted || errors.Is(err, store.ErrUnavailable) { // it may yet be recorded, and needs its room
			room.Settle(u.lines)
		}
		if !errors.Is(err, store.ErrSwitched) {
			return status, err
		}
		// The values are gone, so only the version that they were quantized for will do.
		if version, err = u.in.Catalog.Next(ctx, u.ModelName, u.Key.Tenant, version); err != nil {
			return nil, err
		}
		if version.Model != job.Model {
			return nil, cmp.Or(checkListed(u.Commitments, version.Model), error(errSwitched))
		}
	}
}

// paceJob is the end of reserve, for a job.
func (in *Intake) paceJob(ctx context.Context, ask service.Ask, rate int, permit service.Permit) (service.Permit, error) {
	refund, wait := in.Rates.TakeJob(ctx, ask.Tenant, rate, ask.Count)
	if wait > 0 {
		permit.Settle(0)
		return nil, problem.Busy(fmt.Sprintf("your limit is %d new requests a second, and your last job's lines still count", rate), wait)
	}
	return &room{Permit: permit, refund: func(recorded int) {
		if recorded == 0 {
			refund()
		}
	}}, nil
}

// checkLine holds a line to its job. It may repeat what the job says, and must then agree.
func (j *Job) checkLine(r *receipt.Request) error {
	switch {
	case r.ID == "":
		return problem.New(problem.Invalid, "id: missing")
	case r.Model != "" && r.Model != j.ModelName:
		return problem.New(problem.Invalid, "model: the line says %q and the job %q", r.Model, j.ModelName)
	}
	return nil
}

// checkNewLine is for what is no part of a job's identity, and so does not bind one that is sent again.
func (j *Job) checkNewLine(r *receipt.Request, model receipt.Digest) error {
	if r.ServiceClass != "" && r.ServiceClass != j.Class.String() {
		return problem.Malformed(fmt.Errorf("parameters.service_class: the line says %s, and the job is %v", r.ServiceClass, j.Class))
	}
	return checkListed(r.Commitments, model)
}

// checkListed refuses the active version if a submission lists only others.
func checkListed(listed []receipt.Digest, active receipt.Digest) error {
	if len(listed) > 0 && !slices.Contains(listed, active) {
		return problem.New(problem.NotListed, "commitments: the active version is %v, which is not listed; nothing was recorded", active)
	}
	return nil
}
