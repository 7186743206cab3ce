package storage

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type row struct {
	Tenant string    `parquet:"tenant"`
	ID     string    `parquet:"id"`
	Job    string    `parquet:"job,optional"`
	Model  string    `parquet:"model_commitment"`
	Input  string    `parquet:"input_commitment"`
	Time   time.Time `parquet:"time,optional,timestamp(microsecond)"`
	Score  float32   `parquet:"score,optional"`
}

func (e encrypted) rows(t *testing.T) []row {
	rows, err := parquet.ReadFile[row](e.Path("rows.parquet"))
	e2e.Check(t, err)
	return rows
}

// hasRows audits, and returns the rows. They must have the tenants and whole IDs that are wanted.
func (e encrypted) hasRows(t *testing.T, source string, repeats int, want ...string) []row {
	t.Helper()
	var report audit.Report
	e.Run(t, 0, &report, "audit", source, "--rows rows.parquet --model", e.model)
	rows := e.rows(t)
	var got []string
	for _, r := range rows {
		got = append(got, r.Tenant+" "+path.Join(r.Job, r.ID))
	}
	if !slices.Equal(got, want) || report.Repeats != repeats || report.Verified != len(rows) {
		t.Errorf("audit %s has the rows %q, and says %+v", source, got, report)
	}
	return rows
}

func TestTheRowsAreTheResultsThatAreLeft(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			began, e := time.Now(), startEmpty(t, kind)
			e.fill(t)
			e.answer(t, "insurer-02", 200, "PUT", "jobs/night?model=fraud&wait=60", e.claims[0]+"\n"+e.claims[2])
			all := []string{"insurer-01 claim-0", "insurer-02 claim-0", "insurer-02 night/claim-0", "insurer-01 hush-hush/claim-1", "insurer-02 night/claim-2"}
			rows := e.hasRows(t, "--dir cluster", 1, all...)
			file := e.answer(t, "insurer-02", 200, "GET", "requests/claim-0/receipt", "")
			proved := e2e.Must(receipt.Verify(file, receipt.Expect{Model: e2e.Must(receipt.ParseDigest(e.model))}))
			if r := rows[1]; r.Model != e.model || r.Input != proved.InputCommitment.String() || float64(r.Score) != proved.Outputs[0].Data[0] ||
				r.Time.Before(began) || r.Time.After(time.Now()) {
				t.Errorf("the row is %+v, and its receipt proves %+v", r, proved)
			}
			same := func(source string, rows []row, repeats int, want ...string) {
				t.Helper()
				if got := e.hasRows(t, source, repeats, want...); fmt.Sprint(got) != fmt.Sprint(rows) {
					t.Errorf("audit %s has %v, and not %v", source, got, rows)
				}
			}
			e.Run(t, 0, nil, "backup --dir cluster --out backup")
			same("backup --master-key first.key", rows, 1, all...)
			same(e.FromOutside(), rows, 1, all...)
			e.hasRows(t, e.FromOutside()+" --from "+rows[4].Time.Format(time.RFC3339Nano), 0, all[2], all[4])

			e.Run(t, 0, nil, "tenant erase insurer-01 --dir cluster --accept-loss")
			left, leftRows := []string{all[1], all[2], all[4]}, []row{rows[1], rows[2], rows[4]}
			same("--dir cluster", leftRows, 1, left...)
			same(e.FromOutside(), leftRows, 1, left...)

			// The backup is from before the erasure.
			e2e.Check(t, e.Close())
			e.Network = successor(t, e.Network, "new", "--stores 3 --master-key first.key")
			e.Run(t, 0, nil, "restore backup --dir new --accept-loss")
			e.StartAll(t)
			e.awaitErasure(t, "new")
			same("--dir new", leftRows, 1, left...)
		})
	}
}
