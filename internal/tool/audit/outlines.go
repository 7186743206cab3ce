package audit

// This file looks for files of scores that have lost their last rows, or whose scores were turned into refusals. A file's outline shows
// that, but a file may have none: an early release wrote it, or it was written elsewhere. It then passes only if nothing else in the
// folder has scores that it could have had.

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
)

const allowAdvice = ". If that has been explained to you, add --allow-unchecked"

// checkUnoutlined is given the folder's outlines, by their files' paths.
func (f *folder) checkUnoutlined(outlines map[string]scorefile.Outline) {
	noted, found, mostRows := map[scorefile.Outline]bool{}, map[scorefile.Outline]bool{}, map[string]*scoreFile{}
	rowsOnly := func(o scorefile.Outline) scorefile.Outline { o.Tenant = ""; return o } // since a table names no tenant
	for _, outline := range outlines {
		noted[rowsOnly(outline)] = true
	}
	for _, file := range f.files {
		if _, hasOwn := outlines[file.path]; !hasOwn { // A run's results and its table have one outline, and neither is the other, renamed.
			found[rowsOnly(file.outline)] = true
		}
		if mostRows[file.firstID] == nil || mostRows[file.firstID].outline.Rows < file.outline.Rows {
			mostRows[file.firstID] = file
		}
	}
	paths := slices.Sorted(maps.Keys(outlines))
	gone := slices.IndexFunc(paths, func(path string) bool {
		return !found[rowsOnly(outlines[path])] && !slices.Contains(f.report.ScoreFiles, path)
	})
	for _, file := range f.files {
		if _, hasOwn := outlines[file.path]; hasOwn || noted[rowsOnly(file.outline)] {
			continue
		}
		switch longest := mostRows[file.firstID]; {
		case file.refused > 0:
			f.report.problem("%q says of %d requests that they were refused, and their IDs have receipts"+allowAdvice, file.path, file.refused)
		case gone >= 0:
			f.report.problem("%q is gone, and %q, which no run has noted, may be a changed copy of it"+allowAdvice, paths[gone], file.path)
		case longest.outline.Rows > file.outline.Rows:
			f.report.problem("%q begins as %q does, and may have lost its last rows"+allowAdvice, file.path, longest.path)
		case f.report.Unlisted > 0:
			f.report.problem("%d receipts are in no file of scores, and %q may have lost their rows"+allowAdvice, f.report.Unlisted, file.path)
		}
	}
}
