package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// jobPromises are the accepted jobs of which an audit has yet to meet some line.
type jobPromises map[store.Key][]*jobPromise

type jobPromise struct {
	logproof.JobAcceptance
	met    map[int]line // by their numbers
	last   uint64       // the last segment that has one
	broken string       // says how, if it is
}

// A line is what a job's acceptance binds of one.
type line struct {
	id    string
	input receipt.Digest
}

func jobKeyOf(a logproof.JobAcceptance) store.Key { return store.Key{Tenant: a.Tenant, ID: a.Job} }

func newJobPromises(all []logproof.JobAcceptance) jobPromises {
	p := jobPromises{}
	for _, a := range all {
		p[jobKeyOf(a)] = append(p[jobKeyOf(a)], &jobPromise{JobAcceptance: a, met: map[int]line{}})
	}
	return p
}

// meet takes the outcome of a line. Once a job has them all, their IDs and input commitments must give its digest.
func (p jobPromises) meet(report *Report, segment uint64, o store.Outcome) {
	job := o.Header.Key.Job()
	if p[job] == nil {
		return
	}
	p[job] = slices.DeleteFunc(p[job], func(a *jobPromise) bool {
		if a.last = segment; a.broken != "" {
			return false
		}
		if o.Header.Model != a.Model || o.Line < 1 || o.Line > a.Lines {
			a.broken = fmt.Sprintf("segment %d: request %q of %q has an outcome for another line or model than was accepted", segment, o.Header.Key.ID, a.Tenant)
			return false
		}
		if a.met[o.Line] = (line{o.Header.Key.ID[len(job.ID)+1:], o.Header.InputCommitment}); len(a.met) < a.Lines {
			return false
		}
		var digest logproof.LinesDigest
		for i := range a.Lines {
			digest.Add(a.met[i+1].id, a.met[i+1].input)
		}
		if digest.Sum() == a.Digest {
			report.Acceptances++
		} else {
			a.broken = fmt.Sprintf("job %q of %q has outcomes for other IDs or inputs than were accepted", a.Job, a.Tenant)
		}
		return a.broken == ""
	})
}

// expire forgets the lines that were of earlier jobs with the same names.
func (p jobPromises) expire(until store.Position) {
	for _, same := range p {
		for _, a := range same {
			if a.last <= until.Segment && a.Time.UnixNano() > until.Time {
				clear(a.met)
				a.broken = ""
			}
		}
	}
}

// reportUnmet reports every job of which some line has no outcome.
func (p jobPromises) reportUnmet(report *Report, all []logproof.JobAcceptance, deleted *deletions) {
	for _, accepted := range all {
		for _, a := range p[jobKeyOf(accepted)] {
			if deleted.excuses(a.Tenant, a.Time) {
				report.DeletedAcceptances++
				continue
			}
			if a.broken != "" {
				report.problem("%s", a.broken)
				continue
			}
			first := 1
			for a.met[first] != (line{}) {
				first++
			}
			report.problem("job %q of %q was accepted at %s, and %d of its %d lines have no outcome; the first is line %d",
				a.Job, a.Tenant, a.Time.Format(time.RFC3339), a.Lines-len(a.met), a.Lines, first)
		}
		delete(p, jobKeyOf(accepted))
	}
}
