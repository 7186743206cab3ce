package submit

// This file sends the input as the network's jobs NAME.0, NAME.1 and so on. They are sent in order, so the network
// never has one without those before it.
//
// In one folder a job's name stands for the same claims for ever, even once a retention or a restore has freed it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func jobID(name string, number int) string { return fmt.Sprintf("%s.%d", name, number) }

// splitJobID is the inverse of jobID. Any other ID has the number -1.
func splitJobID(id string) (name string, number int) {
	name = id[:max(0, strings.LastIndexByte(id, '.'))]
	if number, err := strconv.Atoi(strings.TrimPrefix(id, name+".")); err == nil && number >= 0 && id == jobID(name, number) {
		return name, number
	}
	return id, -1
}

// maxJobSize bounds the sizes of a job's requests, and so this program's memory. A run can resume only
// if it cuts the input where the last one did, so neither this nor size may change.
const maxJobSize = 128 << 20

// size is about the most that a request takes in JSON.
func size(request *receipt.Request) int {
	n := 2 * len(request.Salt)
	for _, t := range request.Inputs {
		n += 64 + len(t.Name) + 20*t.Len()
		for _, text := range t.Text {
			n += len(text)
		}
	}
	return n
}

// sendJobs passes each job to accepted, once the folder has it.
func (r *run) sendJobs(ctx context.Context, in *input, accepted func(sentJob)) error {
	job := client.Job{Model: r.Model, ServiceClass: r.ServiceClass, Deadline: r.Deadline}
	if err := r.sentJobs.begin(r.Name); err != nil {
		return err
	}
	number, bytes := 0, 0
	send := func(more bool) error {
		job.ID, job.More = jobID(r.Name, number), more
		s, err := r.sendJob(ctx, job)
		if errors.Is(err, client.ErrConflict) {
			return fmt.Errorf("the job %s has been sent before with other claims, another model or another salt key: give the same ones, or another name", job.ID)
		}
		if err != nil {
			return fmt.Errorf("the job %s, which has the requests %d to %d: %w", job.ID, r.sent, r.sent+len(job.Requests)-1, err)
		}
		r.busy.accepted()
		sent, err := r.keepJob(s, more)
		if err == nil && number == 0 {
			err = r.markSaltKey(in)
		}
		if err != nil {
			return err
		}
		accepted(sent)
		number, bytes, job.Requests = number+1, 0, nil
		return nil
	}
	err := in.each(ctx, func(_ int, request *receipt.Request) error {
		if len(job.Requests) == client.MaxJobLines || bytes > 0 && bytes+size(request) > maxJobSize {
			if err := send(true); err != nil {
				return err
			}
		}
		job.Requests, bytes = append(job.Requests, request), bytes+size(request)
		return nil
	})
	if err != nil && err == in.checked.failure() && number > 0 {
		return fmt.Errorf("%w\nThe jobs up to %s have been accepted, with the first %d requests. Keep those as they are, mend the rest, and submit it again",
			err, jobID(r.Name, number-1), r.sent)
	}
	if err != nil {
		return err
	}
	return send(false)
}

// sendJob holds a job to the folder's record of it, if there is one. It sends none whose results the folder has.
func (r *run) sendJob(ctx context.Context, job client.Job) (*client.JobSubmission, error) {
	old, known := r.sentJobs.latest[job.ID]
	if !known {
		return r.client.SubmitJob(ctx, job)
	}
	card, kept := r.keptList(ctx, &old.JobSubmission)
	whole := card != nil && len(kept) == old.Lines
	var err error
	if card == nil {
		card, err = r.client.JobCard(ctx, &old.JobSubmission)
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil, fmt.Errorf("%s has it for the version %v, which the network lacks: use another folder", r.Out, old.Model)
	} else if err != nil {
		return nil, err
	}
	s, err := r.client.MatchJob(job, old.JobSubmission, card)
	switch {
	case errors.Is(err, client.ErrConflict):
		return nil, fmt.Errorf("it has been sent before with other claims or another model, from %s: give the same ones, or another name or folder", r.Out)
	case err != nil:
		return nil, err
	case whole && !r.AcceptNewLog: // after a restore the network may have lost it
		return s, r.Config.Pinned.Check(s.ModelName, s.Model)
	}
	return r.client.SubmitJob(ctx, job)
}

// keptList returns the card of the folder's receipts of a job, or nil, and their IDs. They are verified when they are collected.
func (r *run) keptList(ctx context.Context, job *client.JobSubmission) (card *receipt.Card, ids idHashes) {
	folder := r.folder.Reader()
	for e, err := range folder.Packed(listName(job)) {
		if err != nil {
			break
		}
		if ids = ids.with(e.ID); len(ids) > 1 {
			continue
		}
		file, _ := folder.Receipt(ctx, e)
		if first, err := receipt.ParseUnverified(file); err == nil && first.Card.Commitment() == job.Model {
			card = first.Card
		}
	}
	return card, ids
}

// keepJob adds a job to JobsFile, and returns it as it is there. That leaves out its lines, which would fill the memory.
func (r *run) keepJob(s *client.JobSubmission, more bool) (sentJob, error) {
	r.noteJob(s)
	old, known := r.sentJobs.latest[s.ID]
	same := known && old.Model == s.Model && old.Digest == s.Digest
	was, _ := logproof.ReadJobAcceptance([]byte(old.Acceptance))
	now, _ := logproof.ReadJobAcceptance([]byte(s.Acceptance))
	marked := []string{}
	for _, id := range slices.Sorted(maps.Keys(s.Saturated)) {
		marked = append(marked, strings.TrimPrefix(id, receipt.LineID(s.ID, "")))
	}
	switch {
	case same && old.More == more && (old.Acceptance == s.Acceptance || r.logKey == nil):
		if old.Marked != nil {
			return old, nil
		}
		old.Marked = marked // which an earlier release did not keep
		return r.sentJobs.add(old)
	case known && r.holds() && (!same || acceptedAnew(was.Origin, now.Origin, was.Time, now.Time)):
		return old, errOtherAcceptance(JobsFile, "the job "+s.ID)
	}
	return r.sentJobs.add(sentJob{*s, more, marked})
}

func (r *run) noteJob(s *client.JobSubmission) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Jobs = append(r.summary.Jobs, s.ID)
	maps.Copy(r.summary.Saturated, s.Saturated)
	if r.input != nil {
		r.summary.Requests = r.input.checked.rows()
	}
	if r.sent += s.Lines; r.Detach && r.Progress != nil {
		r.Progress(r.sent, r.summary.Requests)
	}
}

// findJobs is sendJobs for a run with no input. It takes the jobs from the folder, or if that has none from the network.
func (r *run) findJobs(ctx context.Context) (found []sentJob, _ error) {
	kept := r.sentJobs.latest
	if _, ok := kept[jobID(r.Name, 0)]; !ok {
		if r.sentJobs.begun(r.Name) {
			return nil, fmt.Errorf("%s was being sent from %s, and that was refused or interrupted: submit it again, to resume", r.Name, r.Out)
		}
		r.summary.Untied = true
		return r.askForJobs(ctx)
	}
	for more := true; more; {
		job, ok := kept[jobID(r.Name, len(found))]
		if !ok {
			return nil, fmt.Errorf("only the first part of the input of %s was sent from %s: submit it again, to resume", r.Name, r.Out)
		}
		found, more = append(found, job), job.More
	}
	return found, nil
}

func (r *run) askForJobs(ctx context.Context) ([]sentJob, error) {
	c, err := client.New(r.Config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	var last time.Time
	next := 0
	found, err := EachJob(ctx, c, r.Name, func(id string) (sentJob, error) {
		if id != r.Name && id != jobID(r.Name, next) {
			return sentJob{}, fmt.Errorf("%s has expired, so only a part is left: fetch each of the others by its own name, such as %s", jobID(r.Name, next), id)
		}
		s, err := c.FindJob(ctx, id)
		if err != nil {
			return sentJob{}, err
		}
		accepted, err := logproof.ReadJobAcceptance([]byte(s.Acceptance))
		if accepted.Time.Before(last.Add(-clockSkew)) {
			err = fmt.Errorf("%s is older than the job before it, so it may be left from an earlier input: fetch into the folder that they were sent from", id)
		}
		last, next = accepted.Time, next+1
		return sentJob{JobSubmission: *s}, err
	})
	if err != nil {
		return nil, err
	}
	status, err := c.JobStatus(ctx, found[len(found)-1].ID)
	return found, cmp.Or(err, CheckLast(r.Name, status))
}

// CheckLast is given the last job that the network has of a name. It returns an error if the input was to go on.
func CheckLast(name string, last client.JobStatus) error {
	if last.More && last.ID != name {
		return fmt.Errorf("only the first part of the input of %s has been sent, up to the job %s: submit it again, to resume", name, last.ID)
	}
	return nil
}

// clockSkew is more than two gateways' clocks can differ by.
const clockSkew = 10 * time.Second

// EachJob calls NAME.0, NAME.1 and so on until one is not found. If there is none it calls NAME, as a job that was sent
// over HTTP may be named. Failing that the first may have expired, and it calls the later parts.
func EachJob[T any](ctx context.Context, c *client.Client, name string, call func(id string) (T, error)) (answers []T, err error) {
	add := func(id string) (added bool) {
		answer, failure := call(id)
		if failure == nil {
			answers = append(answers, answer)
		}
		err = failure
		return err == nil
	}
	for add(jobID(name, len(answers))) {
	}
	if answers == nil && errors.Is(err, client.ErrNotFound) && !add(name) && errors.Is(err, client.ErrNotFound) {
		ids, unlisted := laterParts(ctx, c, name)
		err = cmp.Or(unlisted, err)
		for _, id := range ids {
			if !add(id) && !errors.Is(err, client.ErrNotFound) {
				break
			}
		}
	}
	if err != nil && (answers == nil || !errors.Is(err, client.ErrNotFound)) {
		return nil, fmt.Errorf("the job %s: %w", name, err)
	}
	return answers, nil
}

// laterParts lists what is left of an input whose first job is gone. Any program may name a job claims.2027, so such jobs count as
// parts only if the first says that its input goes on, and only up to one that doesn't.
func laterParts(ctx context.Context, c *client.Client, name string) (ids []string, _ error) {
	goesOn := map[int]bool{}
	for job, err := range c.ListJobs(ctx) {
		if err != nil {
			return nil, err
		}
		if of, number := splitJobID(job.ID); of == name && number >= 0 {
			goesOn[number] = job.More
		}
	}
	for _, number := range slices.Sorted(maps.Keys(goesOn)) {
		if ids = append(ids, jobID(name, number)); goesOn[number] {
			continue
		} else if len(ids) == 1 {
			return nil, fmt.Errorf("there is no %s, and %s may be another job: if you mean that one, give its whole name", jobID(name, 0), ids[0])
		}
		break
	}
	return ids, nil
}

// pinJobs gives the versions that were pinned with no name to the model that the jobs are for.
func (r *run) pinJobs(jobs []sentJob) {
	pins := client.Pins{}
	for _, job := range jobs {
		pins[job.ModelName] = slices.Concat(r.Config.Pinned[job.ModelName], r.Config.Pinned[""])
	}
	r.Config.Pinned = pins
}
