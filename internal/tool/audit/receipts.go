package audit

// This file audits a folder. It verifies the receipts and reads the files of scores, sorts both by ID, and then meets each ID once.

import (
	"cmp"
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/spill"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A folder is one audit of a folder.
type folder struct {
	*tally
	report *Report
	// byID has a record for each receipt and for each row of scores: the ID, the kind of record, and then the rest.
	byID spill.Sorter
	// paths are those of the receipts, which records give by number.
	paths []string
	// outputs has one result's for each version, which show how they are shaped.
	outputs map[receipt.Digest][]receipt.Tensor
	// onlyTenant is that of all the receipts, or empty if they are of several.
	onlyTenant string
	files      []*scoreFile
	// jobLines counts the verified results of each job.
	jobLines map[receiptdir.Key]int
}

// These are the kinds of record in byID, in the order in which an ID's are met.
const (
	rejectedReceipt = iota
	verifiedReceipt
	rowOfScores
)

// A proved is a verified receipt, as byID has it.
type proved struct {
	receiptdir.Key
	at           place
	model, input receipt.Digest
	marked       bool
	time         time.Time
	values       record
	// scoredIn lists the files that have a score for the receipt.
	scoredIn []*scoreFile
	// isSaidMarked says that some file marks the score. deniedAt, if not nil, is a row that says that the score is not marked.
	isSaidMarked bool
	deniedAt     *place
}

// Folder verifies the receipts below dir, which holders has, and holds each file of scores there to them. Nothing in a folder can
// show that a receipt was left out: only a Log can.
func Folder(ctx context.Context, dir string, holders []Holder, o Options) (*Report, error) {
	f := &folder{tally: newTally(o), report: newReport(), outputs: map[receipt.Digest][]receipt.Tensor{}, jobLines: map[receiptdir.Key]int{}}
	defer f.byID.Close()
	defer f.tally.close()
	if err := f.verify(ctx, holders); err != nil {
		return nil, err
	}
	outlines, err := f.readScoreFiles(ctx, dir)
	if err != nil {
		return nil, err
	}
	if err := f.meetEachID(ctx); err != nil {
		return nil, err
	}
	f.checkJobsAreWhole()
	if !o.AllowUnchecked {
		f.checkUnoutlined(outlines)
	}
	f.byID.Close()
	return f.report, f.finish(ctx, f.report)
}

func (f *folder) verify(ctx context.Context, holders []Holder) error {
	var verifier receipt.Verifier
	for done, part := range windows(holders) {
		results, errs := make([]*checked, len(part)), make([]error, len(part))
		parallel.For(len(part), func(i int) {
			if ctx.Err() == nil {
				results[i], errs[i] = f.verifyFile(ctx, &verifier, part[i])
			}
		})
		if err := ctx.Err(); err != nil {
			return err
		}
		for i, r := range results {
			if errs[i] != nil {
				f.reject(part[i], errs[i])
			} else {
				f.addReceipt(part[i].place, r)
			}
		}
		f.progress(done, len(holders))
	}
	return nil
}

// reject reports a receipt. Its rows of scores then need no problems of their own.
func (f *folder) reject(rejected file, err error) {
	f.report.problem("%v: %v", rejected.place, err)
	if receipt.CheckResultID(rejected.listed.ID) == nil {
		f.byID.Add(record{}.name(rejected.listed.ID).number(rejectedReceipt))
	}
}

func (f *folder) addReceipt(at place, r *checked) {
	if r.witnessedAt.After(f.report.WitnessedAt) {
		f.report.WitnessedAt = r.witnessedAt
	}
	if len(f.paths) == 0 {
		f.onlyTenant = r.Tenant
	} else if f.onlyTenant != r.Tenant {
		f.onlyTenant = ""
	}
	if len(f.paths) == 0 || f.paths[len(f.paths)-1] != at.path {
		f.paths = append(f.paths, at.path)
	}
	if f.outputs[r.Model] == nil {
		parsed, _ := receipt.ParseUnverified(r.parts.Bytes()) // it has been verified
		f.outputs[r.Model], f.cards[r.Model] = r.Outputs, parsed.Card
		f.report.version(r.Model)
	}
	f.byID.Add(make(record, 0, 160).name(r.ID).number(verifiedReceipt).name(r.Tenant).number(len(f.paths) - 1).number(at.line).
		digest(r.Model).digest(r.InputCommitment).flag(len(r.Saturated) > 0).time(r.time).values(r.Outputs))
}

func (f *folder) takeReceipt(id string, r record) *proved {
	p := &proved{Key: receiptdir.Key{Tenant: r.takeName(), ID: id}, at: place{f.paths[r.takeNumber()], r.takeNumber()}}
	p.model, p.input, p.marked, p.time = r.takeDigest(), r.takeDigest(), r.takeFlag(), r.takeTime()
	p.values = r
	return p
}

func (f *folder) meetEachID(ctx context.Context) error {
	var id string
	var receipts []*proved // one for each tenant that has the ID
	var isReported bool    // says that a receipt with the ID has been rejected
	for sorted, err := range f.byID.Sorted() {
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		r := record(sorted)
		if next := r.takeName(); next != id {
			f.finishID(receipts)
			id, receipts, isReported = next, nil, false
		}
		switch r.takeNumber() {
		case rejectedReceipt:
			isReported = true
		case verifiedReceipt:
			receipts = f.count(f.takeReceipt(id, r), receipts)
		case rowOfScores:
			f.checkRow(f.takeRow(id, r), receipts, isReported)
		}
	}
	f.finishID(receipts)
	return nil
}

// count adds a receipt to the report and to those of its ID, unless its request already has one.
func (f *folder) count(p *proved, receipts []*proved) []*proved {
	if len(receipts) > 0 && receipts[len(receipts)-1].Tenant == p.Tenant {
		// A model and an input determine the outputs.
		if first := receipts[len(receipts)-1]; first.model == p.model && first.input == p.input {
			f.report.Copies++
			first.time = cmp.Or(first.time, p.time)
		} else {
			f.report.problem("%v: the request %s of %q has another result too", p.at, p.ID, p.Tenant)
		}
		return receipts
	}
	f.report.verified(p.model, p.Tenant, 1)
	if p.marked {
		f.report.saturated(p.Key)
	}
	if job, isLine := jobOf(p.Key); isLine {
		f.jobLines[job]++
	}
	return append(receipts, p)
}

// finishID passes the receipts of one ID to the tally.
func (f *folder) finishID(receipts []*proved) {
	for _, p := range receipts {
		if len(f.files) > 0 && p.scoredIn == nil {
			f.report.Unlisted++
		}
		r := newScored(p.Tenant, p.ID)
		if p.deniedAt != nil && p.isSaidMarked {
			f.report.problem("%v: %s is said not to be marked, unlike in another file"+allowAdvice, *p.deniedAt, p.ID)
		}
		r.isSaidUnmarked = p.deniedAt != nil && !p.isSaidMarked
		if series, _ := splitDerived(r.ID); series != "" || r.job != "" {
			f.wasSubmitted = true
		}
		r.model, r.input, r.time, r.marked, r.values = p.model, p.input, p.time, p.marked, p.values
		f.byOwnID.Add(f.encode(r))
	}
}
