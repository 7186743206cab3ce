package queue

import (
	"slices"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A Job is requests that were accepted together, and are loaded a few at a time.
type Job struct {
	Key           Key
	Model         [32]byte
	Class         service.Class
	Accepted, Due time.Time
	Expires       time.Duration
	// Unloaded counts its lines that have no outcome, and have not been added to the table.
	Unloaded int
	// InputBytes is the size of a line as it is stored.
	InputBytes int
	// Cancelled says to fail the lines that are in no batch.
	Cancelled bool
}

// An OpenJob is a job that has lines with no outcome.
type OpenJob struct {
	Job
	// Tier and Place are those of its lines. A bulk job has no place: each of its lines gets one as it is loaded.
	Tier  Tier
	Place time.Time
	// Pressing says that it is a bulk job which can wait no longer for its version to be loaded.
	Pressing bool
	// Guarded says that light live work may be refused for its sake. A small bulk job needs only the gaps between
	// live batches, unless those are backed up.
	Guarded bool

	queue  *Queue
	lines  []*request // the loaded ones, and some that are gone
	loaded int
	// reserved is until when it keeps the room that it was admitted to. It is zero once the stores have told of it.
	reserved time.Time
	// failing says that its lines are loaded only to fail, and urgent that it can't wait for its tenant's turn.
	failing, urgent bool
	// ahead is the bytes of its loaded lines, and those of the urgent jobs that are due before it.
	ahead int
	// read is nil unless some of its lines are being loaded. stuck says that the last read, which began at lastRead, loaded none.
	read     *read
	lastRead time.Time
	stuck    bool
	// unreadable says that its reads have long failed, since stuckSince. Its unloaded lines then count only against new bulk jobs.
	unreadable bool
	stuckSince time.Time
}

// Left counts the job's lines that are yet to be proved, and can be.
func (j *OpenJob) Left() (unloaded, loaded int) {
	switch {
	case j.failing:
		return 0, 0
	case j.unreadable:
		return 0, j.loaded
	}
	return j.Unloaded, j.loaded
}

// Awaited counts the lines that Left omits because they can't be read, if they could still be on time.
func (j *OpenJob) Awaited(now time.Time) int {
	if j.unreadable && !j.failing && now.Before(j.Due) {
		return j.Unloaded
	}
	return 0
}

// Reserved reports whether the job has been admitted, and the stores have yet to tell of it.
func (j *OpenJob) Reserved() bool { return !j.reserved.IsZero() }

// Press sets Pressing, for good.
func (j *OpenJob) Press() { j.Pressing = true }

// Guard sets Guarded, for good.
func (j *OpenJob) Guard() { j.Guarded = true }

// started counts the job's lines that are in batches.
func (j *OpenJob) started() (lines int) {
	for _, r := range j.lines {
		if r.group != nil && !r.gone {
			lines++
		}
	}
	return lines
}

type jobs struct {
	list     []*OpenJob // by due time
	byKey    map[Key]*OpenJob
	unloaded int
	supply   supply
	// all is the sum of byTenant, which has no tenant without a job.
	all      JobHolding
	byTenant map[string]JobHolding
	// served is the seconds of bulk work that each tenant with a bulk job has had loaded (see Table.Feeds).
	// A tenant that joins them starts from turn, which is that of the last to be chosen.
	served map[string]float64
	turn   float64
}

// A JobHolding counts some open jobs, those of them that are bulk, and the bytes of their unloaded lines.
type JobHolding struct{ Jobs, Bulk, Bytes int64 }

func (h JobHolding) plus(other JobHolding) JobHolding {
	return JobHolding{h.Jobs + other.Jobs, h.Bulk + other.Bulk, h.Bytes + other.Bytes}
}

// JobsHeld returns what all tenants hold, and what one of them does.
func (t *Table) JobsHeld(tenant string) (all, own JobHolding) {
	return t.jobs.all, t.jobs.byTenant[tenant]
}

// count counts a job in, with 1, or out, with -1. The job must have no unloaded lines then.
func (s *jobs) count(j *OpenJob, n int64) {
	change, tenant := JobHolding{Jobs: n}, j.Key.Tenant
	if j.Class == service.Bulk {
		change.Bulk = n
	}
	s.hold(tenant, change)
	if s.byTenant[tenant].Bulk == 0 {
		delete(s.served, tenant)
	}
	if s.byTenant[tenant].Jobs == 0 {
		delete(s.byTenant, tenant)
	}
}

func (s *jobs) hold(tenant string, change JobHolding) {
	s.all, s.byTenant[tenant] = s.all.plus(change), s.byTenant[tenant].plus(change)
}

// Jobs lists the open jobs by due time. The caller must not change or keep the list.
func (t *Table) Jobs() []*OpenJob { return t.jobs.list }

// BulkDueBy reports whether any bulk job is due by the given time.
func (t *Table) BulkDueBy(by time.Time) bool {
	i := slices.IndexFunc(t.jobs.list, func(j *OpenJob) bool { return j.Tier == Bulk && !j.unreadable })
	return i >= 0 && !t.jobs.list[i].Due.After(by)
}

// SetJob adds a job, or takes the news of it. A job that was only reserved counts as new.
func (t *Table) SetJob(job Job) (isNew bool) {
	t.Release(job.Key)
	j := t.jobs.byKey[job.Key]
	if isNew = j == nil; isNew {
		j = &OpenJob{Job: job, Tier: Bulk, queue: t.Queue(job.Model)}
		if j.Unloaded = 0; job.Class != service.Bulk {
			j.Tier, j.Place = t.shares.place(job.Class, t.shares.tenants[job.Key.Tenant].work+j.queue.price*float64(job.Unloaded), job.Accepted, job.Due)
		} else if _, ok := t.jobs.served[job.Key.Tenant]; !ok {
			t.jobs.served[job.Key.Tenant] = t.jobs.turn
		}
		i := sort.Search(len(t.jobs.list), func(i int) bool { return t.jobs.list[i].Due.After(job.Due) })
		t.jobs.list, t.jobs.byKey[job.Key] = slices.Insert(t.jobs.list, i, j), j
		t.nextExpiry = min(t.nextExpiry, j.Expires)
		t.jobs.count(j, 1)
	}
	t.jobs.addUnloaded(j, job.Unloaded-j.Unloaded)
	j.Cancelled, j.failing = job.Cancelled, j.failing || job.Cancelled
	return isNew
}

func (s *jobs) addUnloaded(j *OpenJob, lines int) {
	if j.unreadable {
		j.queue.unreadable += lines
	} else {
		j.queue.hold(j.Key.Tenant, j.Class, lines)
	}
	j.Unloaded, s.unloaded = j.Unloaded+lines, s.unloaded+lines
	s.hold(j.Key.Tenant, JobHolding{Bytes: int64(lines) * int64(j.InputBytes)})
}

func (s *jobs) setUnreadable(j *OpenJob, unreadable bool) {
	lines := j.Unloaded
	s.addUnloaded(j, -lines)
	j.unreadable = unreadable
	s.addUnloaded(j, lines)
}

// Reserve counts a job that has been admitted as open, until the given time or until SetJob tells of it.
func (t *Table) Reserve(job Job, until time.Time) {
	if t.jobs.byKey[job.Key] == nil {
		t.SetJob(job)
		t.jobs.byKey[job.Key].reserved = until
	}
}

// Release undoes Reserve.
func (t *Table) Release(key Key) {
	if j := t.jobs.byKey[key]; j != nil && !j.reserved.IsZero() {
		t.jobs.drop(func(other *OpenJob) bool { return other == j })
	}
}

// ForgetJobs drops the jobs that have ended, and those that were admitted and never recorded.
func (t *Table) ForgetJobs(now time.Time) {
	t.jobs.drop(func(j *OpenJob) bool {
		return j.Unloaded+j.loaded == 0 && j.read == nil || !j.reserved.IsZero() && now.After(j.reserved)
	})
}

func (s *jobs) drop(ended func(*OpenJob) bool) {
	s.list = slices.DeleteFunc(s.list, func(j *OpenJob) bool {
		if !ended(j) {
			return false
		}
		s.addUnloaded(j, -j.Unloaded)
		s.count(j, -1)
		delete(s.byKey, j.Key)
		return true
	})
}
