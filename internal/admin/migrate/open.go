package migrate

// This file decides the requests and the jobs that are open at the stop. Each is pinned to the version that was active when it was
// accepted, so it can't pass to that version's successor. If this release can prove the version, the work stays open, and is proved
// after the start. Otherwise only the earlier release could finish it. A failure spends an ID for good, so the migration then refuses,
// unless the operator accepts that in this very run, or no release could finish the work.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/receipt"
)

const upgraded = "the cluster was upgraded, and can no longer prove this request's version: send the claim again under a new ID"

// failuresPerSegment keeps a segment small.
const failuresPerSegment = 8192

// unprovable is the open work whose versions are of an earlier protocol.
type unprovable struct {
	requests []*store.Request
	jobs     []*store.JobStatus
	// ofFirstRelease counts those requests whose versions only release 0.1.0 could prove.
	ofFirstRelease int
}

func (m *migration) listUnprovable(ctx context.Context) (work unprovable, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 10*patience)
	defer cancel()
	open, err := store.Listing(ctx, m.vault)
	if err != nil {
		return work, err
	}
	cards := translog.StoredCards(m.vault)
	for _, r := range open.Accepted {
		card, err := cards(ctx, r.Header.Model)
		if errors.Is(err, store.ErrNotFound) { // which no release can prove, and which must not stop the migration for good
			continue
		} else if err != nil {
			return work, err
		}
		if card.Protocol < receipt.Protocol {
			work.requests = append(work.requests, &r)
		}
		if card.Format == 1 {
			work.ofFirstRelease++
		}
	}
	for _, job := range cmp.Or(open.Jobs, new(store.JobNews)).Changed {
		card, err := cards(ctx, job.Model)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return work, err
		}
		if card.Protocol < receipt.Protocol {
			work.jobs = append(work.jobs, &job)
		}
	}
	return work, nil
}

// checkDrained comes before the earlier release is shut out, so that it can still finish the work.
func checkDrained(ctx context.Context, m *migration) error {
	work, err := m.listUnprovable(ctx)
	if err != nil {
		return err
	}
	return m.checkConsent(ctx, work)
}

// checkConsent refuses while an earlier release could finish work that this one can't.
func (m *migration) checkConsent(ctx context.Context, work unprovable) error {
	if m.AcceptLoss {
		return nil
	}
	open := len(work.requests)
	for _, job := range work.jobs {
		open += job.Lines - job.Done - job.Failed
	}
	if encrypted, err := patiently(ctx, m.vault.HasEncrypted); err != nil {
		return err
	} else if encrypted { // so release 0.1.0 can't run
		open -= work.ofFirstRelease
	}
	if open == 0 {
		return nil
	}
	remedy := "Start the nodes with the release that accepted them"
	if shutOut := max(m.found, m.report.Format) != store.Unnumbered; shutOut {
		remedy = "The release that accepted them can no longer use this storage. With that release, restore its backup and start the nodes"
	}
	return fmt.Errorf("requests are open (%d), and no version was changed. %s, "+
		"send nothing new, wait until `sliceproof status` shows none waiting, stop the nodes, and run this again. "+
		"Or add --accept-loss to fail them, so that their tenants must send them again under new IDs", open, remedy)
}

func failUnprovableWork(ctx context.Context, m *migration) error {
	work, err := m.listUnprovable(ctx)
	if err == nil {
		err = m.checkConsent(ctx, work) // since a gateway that checkStopped could not reach may have accepted more
	}
	if err != nil {
		return err
	}
	var failures []body.Failure
	for _, r := range work.requests {
		failures = append(failures, body.Failure{Request: r, Reason: upgraded})
	}
	if err := m.decide(ctx, failures); err != nil {
		return err
	}
	for _, job := range work.jobs {
		if err := m.failJob(ctx, job); err != nil {
			return err
		}
	}
	if m.report.Failed > 0 {
		m.note("warning: %d open requests and lines have failed, since this release can't prove their versions. "+
			"Their tenants must send them again under new IDs.", m.report.Failed)
	}
	return nil
}

// failJob fails the lines that have no outcome. A job that has lost a piece is cancelled, so that those lines fail if the piece comes back.
func (m *migration) failJob(ctx context.Context, job *store.JobStatus) error {
	reason := upgraded
	if job.Cancelled {
		reason = store.Cancelled
	}
	var failures []body.Failure
	for _, piece := range job.Pieces {
		data, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return m.vault.Piece(ctx, job.Key.Tenant, piece.Hash) })
		if store.IsLoss(err) {
			m.note("warning: a job of %s has lost the inputs of %d lines, which get no outcomes.", job.Key.Tenant, job.Undecided(piece.Span))
			if _, err = patiently(ctx, func(ctx context.Context) (*store.JobStatus, error) {
				return m.vault.CancelJob(ctx, job.Key, job.Accepted)
			}); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		lines, err := job.Requests(piece, data)
		if err != nil {
			return err
		}
		for _, r := range lines {
			if r.Codes = nil; !job.Decided(r.Line) { // which a failure does not need, and may be large
				failures = append(failures, body.Failure{Request: &r, Reason: reason})
			}
		}
	}
	return m.decide(ctx, failures)
}

// decide dates the failures by what is stored, since the operator's clock may be wrong.
func (m *migration) decide(ctx context.Context, failures []body.Failure) error {
	for some := range slices.Chunk(failures, failuresPerSegment) {
		_, err := patiently(ctx, func(ctx context.Context) (int, error) {
			now, err := store.LogTime(ctx, m.vault)
			if err != nil {
				return 0, err
			}
			last := slices.MaxFunc(some, func(a, b body.Failure) int { return a.Request.Accepted.Compare(b.Request.Accepted) })
			return m.vault.Decide(ctx, body.Draft{Failures: some}, nil, slices.MaxFunc([]time.Time{now, last.Request.Accepted}, time.Time.Compare))
		})
		if err != nil {
			return err
		}
		m.report.Failed += len(some)
	}
	return nil
}
