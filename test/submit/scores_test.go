package submit

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// An edit changes a file's rows, which are its lines after any header.
type edit func(rows []string) []string

var (
	rowIndex = regexp.MustCompile(`^(\{"index":)?\d+`)
	rowID    = regexp.MustCompile(`claim-\d+`)
	rowScore = regexp.MustCompile(`("data":\[|claim-\d+,)[^,\]]+`)
	// rowResult is all that follows the ID.
	rowResult = regexp.MustCompile(`(claim-\d+"?),.*`)
)

func renumbered(rows []string) []string {
	for i := range rows {
		rows[i] = rowIndex.ReplaceAllString(rows[i], fmt.Sprint("${1}", i))
	}
	return rows
}

func failed(row, words string) string {
	if row[0] == '{' {
		return rowResult.ReplaceAllString(row, `$1,"error":"`+words+`"}`)
	}
	return rowResult.ReplaceAllString(row, "$1"+strings.Repeat(",", strings.Count(row, ",")-1)+`"`+words+`"`)
}

var edits = map[string]edit{
	"changed":  func(r []string) []string { r[2] = rowScore.ReplaceAllString(r[2], "${1}0.123"); return r },
	"missing":  func(r []string) []string { return slices.Delete(r, 2, 3) },
	"added":    func(r []string) []string { return renumbered(append(r, rowID.ReplaceAllString(r[0], "claim-99"))) },
	"repeated": func(r []string) []string { return renumbered(append(r, r[0])) },
	"moved":    func(r []string) []string { r[1], r[2] = r[2], r[1]; return r },
	"damaged":  func(r []string) []string { r[2] = r[2][:20] + "\n"; return r },
	"failed":   func(r []string) []string { r[2] = failed(r[2], "the request was accepted, and failed"); return r },
	"swapped": func(r []string) []string {
		r[1], r[2] = rowID.ReplaceAllString(r[1], "claim-2"), rowID.ReplaceAllString(r[2], "claim-1")
		return r
	},
	"cut short":              func(r []string) []string { return r[:4] },
	"missing and renumbered": func(r []string) []string { return renumbered(slices.Delete(r, 2, 3)) },
	"refused":                func(r []string) []string { r[2] = failed(r[2], scorefile.Unfit); return r },
}

func TestAnAuditHoldsEachFileOfScoresToTheReceipts(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	var published struct{ Commitment string }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 8 --requests six.jsonl --count 6")
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --activate --dir cluster")
	five := slices.Collect(strings.Lines(string(n.Read("six.jsonl"))))[:5]
	write := func(name, text string) { e2e.Check(t, os.WriteFile(n.Path(name), []byte(text), 0o600)) }
	write("five.jsonl", strings.Join(five, ""))
	to := "--name fraud --dir cluster --tenant insurer-01 --model " + published.Commitment
	n.Run(t, 0, nil, "submit five.jsonl --out lone --scores lone/scores.csv", to)
	n.Run(t, 0, nil, "submit five.jsonl --out job --job night --results job/night.out --scores job/scores.csv", to)
	audits := func(folder string, code int) (report audit.Report) {
		t.Helper()
		n.Run(t, code, &report, "audit", folder, "--model", published.Commitment)
		return report
	}

	// A table that is renamed or copied is still held to its outline, and so is one that has lost the columns by which it is known.
	table := string(n.Read("lone/scores.csv"))
	for _, isCopy := range []bool{false, true} {
		if write("lone/scores.csv", table); !isCopy {
			e2e.Check(t, os.Remove(n.Path("lone/scores.csv")))
		}
		write("lone/final.csv", table)
		audits("lone", 0)
		write("lone/final.csv", strings.Join(slices.Collect(strings.Lines(table))[:4], ""))
		audits("lone", 1)
		n.Run(t, 0, nil, "audit lone --allow-unchecked --model", published.Commitment)
	}
	// The results have the table's outline, and yet can't stand for a table that is gone.
	lines := slices.Collect(strings.Lines(table))
	slices.Reverse(lines[1:])
	e2e.Check(t, os.Remove(n.Path("lone/scores.csv")))
	write("lone/final.csv", lines[0]+strings.Join(renumbered(lines[1:]), ""))
	audits("lone", 1)
	write("lone/scores.csv", table)
	write("lone/final.csv", regexp.MustCompile(`(,[^,\n]*){3}\n`).ReplaceAllString(table, "\n"))
	audits("lone", 1)
	e2e.Check(t, os.Remove(n.Path("lone/final.csv")))

	for _, hasOutlines := range []bool{true, false} { // as in the folders of earlier releases
		for _, file := range []string{"lone/results.jsonl", "lone/scores.csv", "job/night.out", "job/scores.csv"} {
			folder, whole := filepath.Dir(file), string(n.Read(file))
			if !hasOutlines {
				e2e.Check(t, os.RemoveAll(n.Path(folder+"/"+scorefile.OutlinesFile)))
			}
			for name, change := range edits {
				lines := slices.Collect(strings.Lines(whole))
				header, rows := lines[:len(lines)-5], lines[len(lines)-5:]
				write(file, strings.Join(header, "")+strings.Join(change(rows), ""))
				if r := audits(folder, 1); r.Verified != 5 || !strings.Contains(r.Problems[0], file) {
					t.Errorf("%s, %s: %+v", file, name, r)
				}
			}
			// A spreadsheet or an editor may save it again.
			write(file, strings.NewReplacer("\n", "\r\n", "\ufeff", "", "false", "FALSE").Replace(whole))
			if r := audits(folder, 0); len(r.ScoreFiles) != 2 || r.Unlisted != 0 {
				t.Errorf("%s: %+v", file, r)
			}
			write(file, whole)
		}
	}

	// The folder is as after a longer run that was killed while it wrote its results.
	n.Run(t, 0, nil, "submit five.jsonl --out lone --scores lone/scores.csv", to)
	n.Run(t, 0, nil, "submit six.jsonl --out lone --results elsewhere.jsonl", to)
	write("lone/.partial-1", string(n.Read("elsewhere.jsonl")[:100]))
	if r := audits("lone", 0); r.Verified != 6 || r.Unlisted != 1 {
		t.Errorf("%+v", r)
	}
	e2e.Check(t, os.Symlink("lone", n.Path("link")))
	n.Run(t, 0, nil, "submit six.jsonl --out link --results lone/results.jsonl", to)
	if r := audits("lone", 0); r.Unlisted != 0 {
		t.Errorf("%+v", r)
	}
}
