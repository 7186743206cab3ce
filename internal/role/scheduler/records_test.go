package scheduler_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A damagedStore can't read one version's files, and keeps trying, as a bucket's client does.
type damagedStore struct {
	store.Store
	model store.Digest
}

func (s damagedStore) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	if model == s.model {
		<-ctx.Done()
		return nil, store.Unavailable(ctx.Err())
	}
	return s.Store.File(ctx, model, name)
}

func TestAManifestThatCannotBeReadStopsNoOtherVersion(t *testing.T) {
	t.Parallel()
	r, damaged := newRig(t, roomy), store.Digest{1}
	r.stop("scheduler-1")
	r.check(r.store.RecordBatch(t.Context(), store.Batch{ID: "batch", Model: damaged, Members: store.Keys(failures(r.accept(1)))}))
	r.wrap = func(s store.Store) store.Store { return damagedStore{s, damaged} }
	r.startCandidate("scheduler-2")
	r.eventually("the term has begun, or has ended", func() bool { return r.log.count("took over", "node=scheduler-2") > 0 })
	if r.log.count("no longer the scheduler", "node=scheduler-2") > 0 {
		t.Fatal("the scheduler was stuck")
	}
	r.startProver("prover-1", "")
	r.results(r.accept(1))
}

// A gappedStore has no files while absent is set.
type gappedStore struct {
	store.Store
	absent *atomic.Bool
}

func (s gappedStore) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	if s.absent.Load() {
		return nil, store.ErrNotFound
	}
	return s.Store.File(ctx, model, name)
}

// The new term reads the manifest at most twice: for the open requests, and to preload it. No new request comes.
func TestOpenRequestsAreServedOnceTheirManifestIsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	requests := r.accept(3)
	var absent atomic.Bool
	absent.Store(true)
	r.wrap = func(s store.Store) store.Store { return gappedStore{s, &absent} }
	r.startCandidate("scheduler-2")
	failedReads := func() int { return r.log.count("can't read a version", "node=scheduler-2") }
	r.eventually("the manifest is found missing", func() bool { return failedReads() > 0 })
	for until := time.Now().Add(10 * time.Second); failedReads() < 3; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the scheduler has stopped asking for the manifest")
		}
	}
	absent.Store(false)
	r.startProver("prover-1", "")
	r.results(requests)
}

// acceptJob records a bulk job, as a gateway would, with so many lines in each of its pieces.
func (r *rig) acceptJob(pieces ...int) store.Key {
	return r.acceptJobAs(store.Key{Tenant: "insurer-1", ID: rand.Text()}, pieces...)
}

func (r *rig) acceptJobAs(key store.Key, pieces ...int) store.Key {
	ctx, active := r.Context(), must(r.store.Catalog(r.Context())).Active["fraud"]
	upload := must(r.store.BeginUpload(ctx, key.Tenant))
	job := store.Job{
		Key: key, ModelName: "fraud", Model: active.Model, Class: service.Bulk, Accepted: time.Now().UTC(), Due: time.Now().Add(time.Hour).UTC(),
		Upload: upload.Number, Period: upload.Period,
	}
	for _, lines := range pieces {
		data := store.NewPiece()
		for i := range lines {
			q := store.Request{Codes: make([]byte, receipt.Width(r.models["fraud"].manifest.Card().Inputs))}
			q.Header.Key.ID, q.Header.InputCommitment = strconv.Itoa(job.Lines+i), receipt.Claim{Codes: q.Codes}.Commitment()
			data = store.AppendLine(data, &q)
		}
		piece := store.Piece{Span: store.Span{First: 1 + job.Lines, Count: lines}, Hash: must(r.store.PutPiece(ctx, upload, data)), Bytes: len(data)}
		job.Pieces, job.Lines = append(job.Pieces, piece), job.Lines+lines
	}
	must(r.store.AcceptJob(ctx, job, active))
	return key
}

// jobEnds waits until each of a job's lines has a result.
func (r *rig) jobEnds(key store.Key) {
	r.eventually("the job has ended", func() bool {
		j := must(r.store.Job(r.Context(), key))
		return j.Undecided(store.Span{First: 1, Count: j.Lines}) == 0
	})
	if r.log.count("requests failed") > 0 {
		r.Error("lines have failed")
	}
}

// Its version is no longer active, so only the job needs the manifest.
func TestAJobIsServedOnceItsManifestIsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	job := r.acceptJob(3)
	r.publish("fraud", rival())
	var absent atomic.Bool
	absent.Store(true)
	r.wrap = func(s store.Store) store.Store { return gappedStore{s, &absent} }
	r.startCandidate("scheduler-2")
	r.eventually("the manifest is asked for again", func() bool { return r.log.count("can't read a version", r.commitment.String()) > 2 })
	absent.Store(false)
	r.startProver("prover-1", "")
	r.jobEnds(job)
}

// A refusingStore refuses the first segment, as the stores do if one of its requests has failed and expired meanwhile.
type refusingStore struct {
	store.Store
	refused *atomic.Bool
}

func (s refusingStore) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	if !s.refused.Swap(true) {
		return 0, store.ErrInvalid
	}
	return s.Store.Finish(ctx, f)
}

func TestAStackThatTheStoresRefuseIsProvedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	r.wrap = func(s store.Store) store.Store { return refusingStore{s, new(atomic.Bool)} }
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.jobEnds(r.acceptJob(3))
}

func failures(requests []store.Request) (outcomes []store.Outcome) {
	for _, q := range requests {
		outcomes = append(outcomes, store.Outcome{Header: q.Header, Failure: "another scheduler gave it up"})
	}
	return outcomes
}

// A countingStore counts the records of batches that were made and dropped. External storage drops none unasked.
type countingStore struct {
	store.Store
	recorded, dropped *atomic.Int64
}

func (s countingStore) RecordBatch(ctx context.Context, b store.Batch) error {
	defer s.recorded.Add(1)
	return s.Store.RecordBatch(ctx, b)
}

func (s countingStore) DropBatch(ctx context.Context, id string) error {
	defer s.dropped.Add(1)
	return s.Store.DropBatch(ctx, id)
}

func TestABatchThatIsGivenUpLeavesNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	var recorded, dropped atomic.Int64
	r.wrap = func(s store.Store) store.Store { return countingStore{s, &recorded, &dropped} }
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "stall=1,hold=1h")
	requests := r.accept(1)
	r.eventually("the batch is recorded", func() bool { return recorded.Load() > 0 })
	must(r.store.Finish(t.Context(), store.Finish{Outcomes: failures(requests)}))
	r.eventually("its record is dropped", func() bool { return dropped.Load() > 0 })
}

// A lossyStore lacks some pieces.
type lossyStore struct {
	store.Store
	lost []store.Piece
}

func (s lossyStore) Piece(ctx context.Context, tenant string, hash store.Digest) ([]byte, error) {
	if slices.ContainsFunc(s.lost, func(p store.Piece) bool { return p.Hash == hash }) {
		return nil, store.ErrUnavailable
	}
	return s.Store.Piece(ctx, tenant, hash)
}

func (r *rig) cancel(job store.Key) *store.JobStatus {
	return must(r.store.CancelJob(r.Context(), job, must(r.store.Job(r.Context(), job)).Accepted))
}

// cancelWithLostPieces cancels a job whose first six lines are lost, and waits until its other four have failed.
func cancelWithLostPieces(t *testing.T) (*rig, *store.JobStatus) {
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	job := r.cancel(r.acceptJob(2, 1, 1, 1, 1, 2, 2))
	r.wrap = func(s store.Store) store.Store { return lossyStore{s, job.Pieces[:5]} }
	r.startCandidate("scheduler-2")
	r.eventually("the lines that can be read have failed", func() bool {
		if r.log.count("can't read a job's lines") > 60 {
			t.Fatal("only the lost pieces are tried")
		}
		job = must(r.store.Job(t.Context(), job.Key))
		return job.Failed >= 4
	})
	return r, job
}

func TestALostPieceHoldsUpNoOtherOfItsJob(t *testing.T) {
	t.Parallel()
	cancelWithLostPieces(t)
}

func TestACancelledJobEndsThoughAPieceIsLost(t *testing.T) {
	t.Parallel()
	r, job := cancelWithLostPieces(t)
	lost := store.PiecesOf([]store.JobStatus{*job})
	if err := r.store.Store.(store.Burier).GiveUpJobs(t.Context(), lost); err != nil {
		t.Fatal(err)
	}
	if job = must(r.store.Job(t.Context(), job.Key)); job.Open() || job.Failed != 4 {
		t.Errorf("%d of its %d lines have failed", job.Failed, job.Lines)
	}
	if err := r.store.Drain(t.Context(), job.Key.Tenant); err != nil {
		t.Errorf("its tenant can't be erased: %v", err)
	}
	next := r.acceptJob(1)
	r.cancel(next)
	r.eventually("the scheduler goes on to another job", func() bool { return !must(r.store.Job(t.Context(), next)).Open() })
}

// publishFalse stores a version under the name "theirs" with changed plans, as release 0.3.0 would have.
func (r *rig) publishFalse(change func(plans []byte) []byte) {
	honest := rival()
	card, plans, _ := bytes.Cut(honest.manifest.Bytes(), []byte("\n"))
	plans = change(plans)
	card = bytes.Replace(card, []byte(honest.manifest.Card().Manifest.String()), fmt.Append(nil, receipt.Digest(sha256.Sum256(plans))), 1)
	r.publish("theirs", published{honest.model, must(proof.ParseManifest(slices.Concat(card, []byte("\n"), plans)))})
}

func TestAStoredManifestWithFalsePlansStopsNoOtherVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.publishFalse(func(plans []byte) []byte { return bytes.ReplaceAll(plans, []byte(`"passes"`), []byte(`"unknown"`)) })
	r.acceptFor("theirs", 1, time.Now())
	r.eventually("the version is found false", func() bool { return r.log.count("its plans are false") > 0 })
	r.startProver("prover-1", "")
	r.results(r.accept(1))
}

func TestAStoredFalseKeyGetsNoProverBanned(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "ACC9")
	r := newRig(t, roomy)
	r.publishFalse(func(plans []byte) []byte {
		return regexp.MustCompile(`("key_opening":.*?"root":")[0-9a-f]{64}`).ReplaceAll(plans, []byte("${1}"+strings.Repeat("1", 64)))
	})
	r.startProver("prover-1", "")
	request := r.acceptFor("theirs", 1, time.Now())[0]
	r.eventually("the request has ended, or the prover is banned", func() bool {
		return r.log.count("prover banned") > 0 || must(r.store.Read(t.Context(), request.Header.Key)).State == store.Decided
	})
	if r.log.count("prover banned") > 0 {
		t.Error("an honest prover was banned")
	}
}
