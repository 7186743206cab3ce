package plan

import (
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// This file simulates jobs, and the driver's feeder.

const (
	pieceLines = 4096
	pieceTime  = 50 * time.Millisecond
)

type simJob struct {
	queue.Job
	lines, decided int
	// ended is when its last line was decided. No piece of it can be read while it is unreadable.
	ended      time.Time
	unreadable bool
	hangs      time.Duration // before such a read fails
}

type feed struct {
	job   *simJob
	lines int
	done  time.Time
}

// submitJob returns nil if the answer is busy.
func (s *sim) submitJob(tenant int, m *simModel, class service.Class, lines int, within time.Duration) *simJob {
	ask := service.Ask{Tenant: strconv.Itoa(tenant), Model: m.digest, Class: class, Count: lines, Within: within, Job: strconv.Itoa(len(s.jobs))}
	if s.planner == nil {
		return nil
	}
	m.describe(s)
	ask.Excused = s.controllers[s.rand.IntN(2)].Excuse(ask)
	verdict := s.planner.AdmitJob(s.now, ask)
	if verdict == nil || !verdict.Admitted {
		return nil
	}
	j := &simJob{lines: lines, Job: queue.Job{
		Key: queue.Key{Tenant: ask.Tenant, ID: ask.Job}, Model: m.digest, Class: class,
		Accepted: s.now, Due: s.now.Add(within), Expires: verdict.Expires, Unloaded: lines,
	}}
	s.jobs = append(s.jobs, j)
	s.planner.SetJob(s.now, j.Job)
	return j
}

func (s *sim) job(name string) *simJob {
	i, _ := strconv.Atoi(name)
	return s.jobs[i]
}

func (s *sim) startFeeding(c command.Feed) {
	j, took := s.job(c.Job.ID), pieceTime
	if slices.ContainsFunc(s.feeds, func(f feed) bool { return f.job == j }) {
		s.Fatal("a job's lines were asked for twice at once")
	}
	if j.unreadable {
		took = time.Second + j.hangs
	}
	s.feeds = append(s.feeds, feed{j, pieceLines * min(1+(c.Lines-1)/pieceLines, max(1, s.piecesAtOnce)), s.now.Add(took)})
}

func (s *sim) feed() {
	s.feeds = slices.DeleteFunc(s.feeds, func(f feed) bool {
		if s.now.Before(f.done) {
			return false
		}
		j := f.job
		for n := min(f.lines, j.Unloaded); n > 0 && !j.unreadable; n-- {
			r := &simRequest{Request: queue.Request{
				Key: queue.Key{Tenant: j.Key.Tenant, ID: j.Key.ID + "/" + strconv.Itoa(j.Unloaded)}, Job: j.Key.ID,
				Model: j.Model, Class: j.Class, Accepted: j.Accepted, Due: j.Due, Expires: j.Expires,
			}}
			j.Unloaded, s.open[r.Key] = j.Unloaded-1, r
			s.planner.Accept(s.now, r.Request)
		}
		s.planner.Fed(s.now, j.Job)
		return true
	})
}

func (s *sim) decideLine(r *simRequest) {
	j := s.job(r.Job)
	if j.decided++; j.decided == j.lines {
		j.ended = s.now
	}
}
