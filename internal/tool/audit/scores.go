package audit

// This file holds a folder's files of scores to its receipts. People read those files and not the receipts, so a folder whose
// receipts all verify could still show any score.
//
// Every score must be its receipt's, and no file may give a score twice. The receipts alone can't say which rows a file should
// have. For that there are the rows' numbers, the jobs, which are written whole, and the outline that the file's run noted.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
)

// A scoreFile is one that has been read.
type scoreFile struct {
	path    string
	outline scorefile.Outline // of the rows that it has now
	firstID string
	// jobLines counts the receipts of each job for which the file has a row.
	jobLines map[receiptdir.Key]int
	// refused counts the rows that say that a request was refused, though its ID has a receipt.
	refused int
}

// A scoreRow is a row of a scoreFile, as byID has it.
type scoreRow struct {
	receiptdir.Key // whose Tenant is empty if nothing says whose the file is
	file           *scoreFile
	line           int
	hasScore       bool
	isRefused      bool
	marked         bool
	unmarked       bool
	model          receipt.Digest
	values         record
	like           []receipt.Tensor // are shaped as its model's outputs
}

func jobOf(key receiptdir.Key) (job receiptdir.Key, isLine bool) {
	name, _, isLine := strings.Cut(key.ID, "/")
	return receiptdir.Key{Tenant: key.Tenant, ID: name}, isLine
}

// readScoreFiles returns the folder's outlines, by their files' paths.
func (f *folder) readScoreFiles(ctx context.Context, dir string) (map[string]scorefile.Outline, error) {
	outlines := map[string]scorefile.Outline{}
	err := walk(dir, map[string]bool{}, func(path string) error {
		if filepath.Base(path) != scorefile.OutlinesFile {
			return ctx.Err()
		}
		noted, err := scorefile.Outlines(filepath.Dir(path))
		if err != nil {
			f.report.problem("%v", err)
		}
		for name, outline := range noted {
			outlines[filepath.Join(filepath.Dir(path), filepath.FromSlash(name))] = outline
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return outlines, walk(dir, map[string]bool{}, func(path string) error {
		if outline, isNoted := outlines[path]; isNoted {
			f.readScoreFile(path, &outline)
		} else if filepath.Ext(path) != ".receipt" {
			f.readScoreFile(path, nil)
		}
		return ctx.Err()
	})
}

// readScoreFile passes over a file of another kind, unless a run has noted that it wrote scores there.
func (f *folder) readScoreFile(path string, noted *scorefile.Outline) {
	var rows scorefile.Outliner
	var firstID string
	tenant, next := cmp.Or(noted, new(scorefile.Outline)).Tenant, 0
	err := scorefile.Read(path, func(row scorefile.Row) {
		rows.Add(row)
		firstID = cmp.Or(firstID, row.ID)
		if row.Index != next {
			f.report.problem("%v: its index is %d where %d is due, so rows are missing, added or moved", place{path, row.At}, row.Index, next)
		}
		next, tenant = row.Index+1, cmp.Or(tenant, row.Tenant)
		if err := f.addRow(row, cmp.Or(row.Tenant, tenant, f.onlyTenant)); err != nil {
			f.report.problem("%v: %v", place{path, row.At}, err)
		}
	})
	if errors.Is(err, scorefile.ErrOtherKind) && noted == nil && !f.hasOutputs(err) {
		return
	}
	found := rows.Outline(tenant)
	f.files, f.report.ScoreFiles = append(f.files, &scoreFile{path, found, firstID, map[receiptdir.Key]int{}, 0}), append(f.report.ScoreFiles, path)
	switch {
	case err != nil:
		f.report.problem("%q: %v", path, err)
	case noted != nil && found.Rows != noted.Rows:
		f.report.problem("%q has %d rows, and was written with %d", path, found.Rows, noted.Rows)
	case noted != nil && found != *noted:
		f.report.problem("%q is not as it was written: some row has another ID, place or mark, or has gained or lost its score", path)
	}
}

// hasOutputs reports whether a file of another kind is a table with the columns of some version's outputs. People would take those for scores.
func (f *folder) hasOutputs(otherKind error) bool {
	table, isTable := errors.AsType[scorefile.OtherTable](otherKind)
	return isTable && slices.ContainsFunc(slices.Collect(maps.Values(f.outputs)), table.Has)
}

// addRow takes a row of the file that is being read.
func (f *folder) addRow(row scorefile.Row, tenant string) error {
	isRefused := !row.HasScore() && row.Refused()
	if !row.HasScore() && row.ID == "" { // a job's line that has expired has no ID
		return nil
	}
	if receipt.CheckResultID(row.ID) != nil || tenant != "" && receipt.CheckTenant(tenant) != nil {
		return fmt.Errorf("no receipt can have the ID %.80q and the tenant %.80q", row.ID, tenant)
	}
	model := *cmp.Or(row.Model, new(receipt.Digest))
	r := make(record, 0, 128).name(row.ID).number(rowOfScores).name(tenant).number(len(f.files)).number(row.At).flag(row.HasScore()).flag(isRefused).
		flag(row.Saturated == scorefile.Marked).flag(row.Unmarked).digest(model)
	if like := f.outputs[model]; like != nil && row.HasScore() { // otherwise no receipt is of that model
		outputs, err := row.Scores(f.cards[model], like)
		if err != nil {
			return err
		}
		r = r.values(outputs)
	}
	f.byID.Add(r)
	return nil
}

func (f *folder) takeRow(id string, r record) scoreRow {
	row := scoreRow{Key: receiptdir.Key{Tenant: r.takeName(), ID: id}, file: f.files[r.takeNumber()], line: r.takeNumber()}
	row.hasScore, row.isRefused, row.marked, row.unmarked, row.model = r.takeFlag(), r.takeFlag(), r.takeFlag(), r.takeFlag(), r.takeDigest()
	row.values, row.like = r, f.outputs[row.model]
	return row
}

// checkRow is given the receipts that have the row's ID, and whether some other has been reported as a problem.
func (f *folder) checkRow(row scoreRow, receipts []*proved, isReported bool) {
	p := row.receiptAmong(receipts)
	if row.isRefused { // which may be so, since another run may have sent other values under the ID
		if p != nil {
			row.file.refused++
			f.report.refused(p.Key)
		}
		return
	}
	if err := row.check(p); err != nil && !isReported {
		f.report.problem("%v: %s %v", place{row.file.path, row.line}, row.ID, err)
	}
	if p == nil || slices.Contains(p.scoredIn, row.file) {
		return
	}
	p.scoredIn, p.isSaidMarked = append(p.scoredIn, row.file), p.isSaidMarked || row.marked
	if row.unmarked && !p.marked && !f.AllowUnchecked { // Early releases wrote false where they could not tell.
		p.deniedAt = &place{row.file.path, row.line}
	}
	if job, isLine := jobOf(p.Key); isLine {
		row.file.jobLines[job]++
	}
}

// receiptAmong returns the receipt of the row's tenant, or nil. A row of no known tenant may be any one's.
func (row scoreRow) receiptAmong(receipts []*proved) (found *proved) {
	for _, p := range receipts {
		if p.Tenant == row.Tenant || row.Tenant == "" && (row.isRefused || row.hasScore && (found == nil || row.agrees(p))) {
			found = p
		}
	}
	return found
}

func (row scoreRow) agrees(p *proved) bool {
	meant := func(values record) record { return record{}.values(normalized(values.takeValues(row.like))) }
	return row.model == p.model && (bytes.Equal(row.values, p.values) || bytes.Equal(meant(row.values), meant(p.values)))
}

func (row scoreRow) check(p *proved) error {
	switch {
	case p == nil && row.hasScore:
		return errors.New("has a score, and no receipt for it has been verified")
	case p == nil:
		return nil
	case !row.hasScore:
		return errors.New("is said to have no result, and has a receipt")
	case slices.Contains(p.scoredIn, row.file):
		return errors.New("has a score in an earlier line too")
	case row.model != p.model:
		return fmt.Errorf("has another model than its receipt, which is %v", p.at)
	case !row.agrees(p):
		return fmt.Errorf("has other outputs than its receipt, which is %v", p.at)
	case row.unmarked && p.marked:
		return fmt.Errorf("is said not to be marked, unlike its receipt, which is %v", p.at)
	}
	return nil
}

// checkJobsAreWhole reports a file that has only a part of a job's results. A run writes all of them, or none.
func (f *folder) checkJobsAreWhole() {
	byName := func(a, b receiptdir.Key) int { return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.ID, b.ID)) }
	for _, file := range f.files {
		for _, job := range slices.SortedFunc(maps.Keys(file.jobLines), byName) {
			if file.jobLines[job] < f.jobLines[job] {
				f.report.problem("%q has rows for only %d of the %d results of the job %s", file.path, file.jobLines[job], f.jobLines[job], job.ID)
			}
		}
	}
}
