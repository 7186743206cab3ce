// Package audit verifies results in bulk: a folder of receipts, or the log of
// outcomes in an archive. It uses all cores, and checks each batch's proof once.
//
// It promises that a result is counted only if its proof verified, and that whatever is not counted is a Problem.
// It may import receiptdir, scorefile, csvinput, jsonl, twin, translog, store, receipt and logproof.
package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Options apply to either kind of audit.
type Options struct {
	// Models are the approved versions, and a result of any other is a problem. They can't
	// be taken from the results, since a forger can make a version under which anything verifies.
	Models []receipt.Digest
	// Progress may be nil.
	Progress func(done, total int)
	// Rows, if not empty, is the Parquet file that gets a row for each verified result.
	Rows string

	// The rest is only for a folder of receipts, and may be nil. LogKey verifies the inclusion files, which date the rows.
	LogKey *logproof.Key
	// Witnesses need LogKey. They must have dated every receipt.
	Witnesses []logproof.WitnessKey
	Claims    *Claims
	// AllowUnchecked passes a file of scores that has no outline, and may have lost rows or scores. It gains no time. It is off because the audit
	// would then pass a file that was cut short. Turn it on once the folder's owner has explained each such file. See
	// journal/bugs/fixed/LED15-an-old-folder-that-lost-its-last-rows.md.
	AllowUnchecked bool
}

// A Report is what an audit found.
type Report struct {
	Verified int        `json:"verified"`
	Failed   int        `json:"failed"`
	Versions []*Version `json:"versions"`
	// Problems lists the first hundred, and ProblemCount counts them all.
	Problems     []string `json:"problems"`
	ProblemCount int      `json:"problem_count"`

	// Saturated counts the verified results whose receipts or tied claims are marked, so that their outputs may mean nothing. SaturatedResults lists the first hundred.
	Saturated        int              `json:"saturated,omitempty"`
	SaturatedResults []receiptdir.Key `json:"saturated_results,omitempty"`
	// Repeats counts the IDs, less their jobs' names, that a tenant had scored more than once. RepeatedIDs lists the first hundred.
	Repeats     int              `json:"repeats"`
	RepeatedIDs []receiptdir.Key `json:"repeated_ids,omitempty"`
	// Copies counts a folder's receipts for a result that was already counted.
	Copies int `json:"copies,omitempty"`
	// WitnessedAt is the time by which the given witnesses had seen each of a folder's verified receipts in the log.
	WitnessedAt time.Time `json:"witnessed_at,omitzero"`
	// Rows is the file of rows, once it has been written.
	Rows string `json:"rows,omitempty"`
	// Claims is nil unless the claims were given.
	Claims *ClaimsReport `json:"claims,omitempty"`
	// ScoreFiles are the files of scores in a folder, which were held to its receipts. Unlisted counts the receipts that none of them has a score for.
	ScoreFiles []string `json:"score_files,omitempty"`
	Unlisted   int      `json:"unlisted,omitempty"`
	// Refused counts their rows that say that a request was refused, though its ID has a receipt. RefusedIDs lists the first hundred.
	Refused    int              `json:"refused,omitempty"`
	RefusedIDs []receiptdir.Key `json:"refused_ids,omitempty"`
	// Acceptances counts those given that have their outcome.
	Acceptances int `json:"acceptances,omitempty"`
	// DeletedAcceptances counts those that can't be checked, because the log records an erasure or an expiry that covers them.
	DeletedAcceptances int `json:"deleted_acceptances,omitempty"`
	// Erased counts the outcomes of the period whose keys the operator has destroyed.
	Erased int `json:"erased"`
	// Unowned counts those of erased tenants that are of release 0.1.0, whose log does not show whose they were.
	Unowned int `json:"unowned,omitempty"`
	// ErasedTenants have such outcomes. Only they can confirm that they are no longer served.
	ErasedTenants []string `json:"erased_tenants,omitempty"`
	// Expired counts those among them that were deleted for their age. Retention is the shortest that the log records, in seconds.
	Expired   int     `json:"expired,omitempty"`
	Retention float64 `json:"retention,omitempty"`
	// Losses are those that the notices which were read record. LostSegments counts the period's, whose outcomes can't be verified.
	Losses       []Loss `json:"losses,omitempty"`
	LostSegments int    `json:"lost_segments,omitempty"`
	// Switches are those of the period.
	Switches []Switch `json:"switches,omitempty"`
	// Earlier counts the outcomes that no earlier audit could see, but that are dated before the period. This
	// one's period excludes them, so no other count has them.
	Earlier int `json:"earlier,omitempty"`
	// Misdated counts the outcomes of the period that another period may count too, because the clocks went back.
	Misdated int `json:"misdated,omitempty"`
	// Restores are the segments with which the cluster went on after a restore from a backup.
	Restores []uint64 `json:"restores,omitempty"`
	// Head is where the log, or the period, ended. A later audit can check that the log still extends it.
	Head *Head `json:"head,omitempty"`
	// From outside, Checkpoint takes the place of Head. Segments are those that an audit of one period read.
	Checkpoint string `json:"checkpoint,omitempty"`
	Segments   Span   `json:"segments,omitzero"`
}

// A Span is some consecutive segments.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// A Switch made a version active under a name, for some tenants or else for all.
type Switch struct {
	Time       time.Time      `json:"time"`
	Name       string         `json:"name"`
	Commitment receipt.Digest `json:"commitment"`
	Tenants    []string       `json:"tenants,omitempty"`
}

// A Version is the part of a report that concerns one model commitment.
type Version struct {
	Commitment receipt.Digest `json:"commitment"`
	Verified   int            `json:"verified"`
	// Tenants counts the verified results of each.
	Tenants map[string]int `json:"tenants"`

	// Only a log has these: the requests that ended in an explicit failure, and the
	// times of the first outcome and the last.
	Failed int       `json:"failed,omitempty"`
	First  time.Time `json:"first,omitzero"`
	Last   time.Time `json:"last,omitzero"`
}

const maxProblems = 100

// So many files are checked side by side before their findings are added, in order, to the report.
const window = 1024

func newReport() *Report { return &Report{Versions: []*Version{}, Problems: []string{}} }

func (r *Report) problem(format string, args ...any) {
	if r.ProblemCount++; r.ProblemCount <= maxProblems {
		r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
	}
}

func (r *Report) saturated(key receiptdir.Key) {
	if r.Saturated++; r.Saturated <= maxProblems {
		r.SaturatedResults = append(r.SaturatedResults, key)
	}
}

func (r *Report) refused(key receiptdir.Key) {
	if r.Refused++; r.Refused <= maxProblems {
		r.RefusedIDs = append(r.RefusedIDs, key)
	}
}

func (r *Report) repeated(key receiptdir.Key) {
	if r.Repeats++; r.Repeats <= maxProblems {
		r.RepeatedIDs = append(r.RepeatedIDs, key)
	}
}

// version returns a commitment's entry. Entries are in the order of their first use.
func (r *Report) version(model receipt.Digest) *Version {
	i := slices.IndexFunc(r.Versions, func(v *Version) bool { return v.Commitment == model })
	if i < 0 {
		i, r.Versions = len(r.Versions), append(r.Versions, &Version{Commitment: model, Tenants: map[string]int{}})
	}
	return r.Versions[i]
}

func (r *Report) verified(model receipt.Digest, tenant string, n int) {
	v := r.version(model)
	r.Verified += n
	v.Verified += n
	v.Tenants[tenant] += n
}

func (v *Version) decidedAt(t time.Time) {
	t = t.UTC()
	if v.First = cmp.Or(v.First, t); t.Before(v.First) {
		v.First = t
	}
	if t.After(v.Last) {
		v.Last = t
	}
}

func (o Options) approve(model receipt.Digest) error {
	if !slices.Contains(o.Models, model) {
		return fmt.Errorf("its model is %v, which is not among those given", model)
	}
	return nil
}

func (o Options) progress(done, total int) {
	if o.Progress != nil {
		o.Progress(done, total)
	}
}
