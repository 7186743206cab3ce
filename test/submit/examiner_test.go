package submit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestAnExaminerTiesAFolderToItsClaims(t *testing.T) {
	t.Parallel()
	n := startNightly(t)
	write := func(name, text string) { e2e.Check(t, os.WriteFile(n.Path(name), []byte(text), 0o600)) }
	var challenger struct{ Commitment string } // which takes the columns in another order
	n.Run(t, 0, nil, "model generate other.onnx --layers 1 --width 4 --inputs 2 --seed 1")
	n.Run(t, 0, &challenger, "model publish other.onnx --name challenger --slices 1 --columns b,a --activate --dir cluster")
	const header, claims = "id,a,b\n", "x,1,1\ny,1,0\nz,0.5,0\n"
	send := func(name, rows, flags string) {
		write(name+".csv", header+rows)
		n.Run(t, 0, nil, "submit", name+".csv --dir cluster --tenant insurer-01 --out receipts --results receipts/"+name+".jsonl", flags)
	}
	fraud := fmt.Sprint("--name fraud --model ", n.version)
	send("all", claims, fraud+" --job jan")
	send("again", "x,1,1\n", fraud+" --job feb")
	send("shopped", "y,1,0\n", "--job other --name challenger --model "+challenger.Commitment)
	send("renamed", "new,0.5,0\n", fraud+" --no-salt")

	models, key := fmt.Sprint("--model ", n.version, ",", challenger.Commitment), "--salt-key "+e2e.Must(client.DefaultSaltKeyFile())
	var r audit.Report
	write("claims.csv", header+claims+"unsent,0,0\n")
	n.Run(t, 0, &r, "audit receipts --claims claims.csv --claims renamed.csv --rows rows.parquet --log-key", n.Layout.LogKey, key, models)
	if got := fmt.Sprint(r.Repeats, r.RepeatedIDs, *r.Claims); got != "2 [{insurer-01 x} {insurer-01 y}] {6 1 1 [{insurer-01 z new}]}" {
		t.Errorf("the audit found %s", got)
	}
	type row struct {
		ID    string    `parquet:"id"`
		Claim string    `parquet:"claim_digest,optional"`
		Time  time.Time `parquet:"time,optional,timestamp(microsecond)"`
	}
	rows := e2e.Must(parquet.ReadFile[row](n.Path("rows.parquet")))
	if len(rows) != 6 || rows[0].Claim != rows[5].Claim || rows[0].Claim == rows[1].Claim || time.Since(rows[1].Time) > time.Hour {
		t.Errorf("the rows are %v", rows)
	}
	// A folder's times are only its owner's word, unless the log's key has signed them.
	n.Run(t, 0, nil, "audit receipts --rows rows.parquet", models)
	if rows := e2e.Must(parquet.ReadFile[row](n.Path("rows.parquet"))); !rows[1].Time.IsZero() {
		t.Errorf("with no key, a row is %v", rows[1])
	}
	_, otherLog, _ := note.GenerateKey(nil, strings.Split(n.Layout.LogKey, "+")[0])
	n.Refused(t, "its inclusion file", "audit receipts --rows rows.parquet --log-key", otherLog, models)

	for table, want := range map[string]string{
		header + "x,1,1\ny,1,0\nz,0.51,0\n":        "is of other values",
		header + "x,1,0\ny,1,1\nz,0.5,0\n":         "is of other values",
		"id,b,a\n" + claims:                        "is of other values",
		header + "x,1,1\nz,0.5,0\n":                "no row has the ID y",
		header + "x,1,1\ny,$1,0\nz,0.5,0\n":        `line 3, column \"a\": \"$1\" is not`,
		header + claims + "x,0,0\n":                "the ID x has other values in line 2",
		header + claims + "x,1,1\n":                "the ID x is in line 2 too",
		header + claims + "late,\"12,500.00\",0\n": "has a row that can't be read",
		header + "x ,1,1\ny,1,0\nz,0.5,0\n":        "has spaces around it",
		"id,A,a,b\nx,0,1,1\ny,0,1,0\nz,0,0.5,0\n":  "a query could take either",
		"id,a,c\nx,0,0\n" + header + claims:        "stands above the header",
		"id,a\nx,1\n":                              "no column is named",
	} {
		write("claims.csv", table)
		n.Refused(t, want, "audit receipts --claims claims.csv --claims renamed.csv", key, models)
	}
	e2e.Must(client.OpenSaltKey(n.Path("other.key")))
	n.Refused(t, "salted with another key", "audit receipts --claims all.csv --claims renamed.csv --salt-key other.key", models)
	n.Refused(t, "needs the tenant's key", "audit receipts --claims all.csv --claims renamed.csv", models)
	for _, usage := range []string{"receipts --rows rows.csv", "receipts --claims rows.parquet --rows rows.parquet", "receipts " + key, "--dir cluster --claims all.csv"} {
		n.Run(t, 2, nil, "audit", usage, models)
	}

	// Requests in JSON are claims too, and a job's lines with no IDs have their numbers.
	write("bare.csv", "a,b\n1,0\n0,1\n")
	for _, input := range []string{"lines.jsonl", "bare.csv"} {
		folder, _, _ := strings.Cut(input, ".")
		n.Run(t, 0, nil, "submit", input, n.job(folder), n.through(t))
		if n.Run(t, 0, &r, "audit", folder, "--claims", input, key, models); r.Claims.Tied != 2 {
			t.Errorf("%s: %+v", input, r.Claims)
		}
	}

	// Lone requests with no IDs have their numbers too, and a number is no ID that recurs.
	write("other.csv", "a,b\n0.5,0\n0,0.5\n1,1\n")
	n.Run(t, 0, nil, "submit bare.csv --out bare --results bare/lone.jsonl", fraud, n.through(t))
	n.Run(t, 0, &r, "audit bare --claims bare.csv --claims other.csv", key, models)
	if r.Claims.Tied != 4 || r.Claims.Unscored != 3 || r.Claims.Renamed != 2 || r.Repeats != 0 {
		t.Errorf("with a table that was not sent: %+v, and %d repeats", r.Claims, r.Repeats)
	}
	write("shifted.csv", "a,b\ninf,0\n1,0\n0,1\n")
	n.Refused(t, "is of other values", "audit bare --claims shifted.csv", key, models)

	var extracted struct{ ID string }
	if n.Run(t, 0, &extracted, "extract receipts z --out z.receipt"); extracted.ID != "jan.0/z" {
		t.Errorf("z is %s", extracted.ID)
	}
	n.Run(t, 0, nil, "verify z.receipt --id jan.0/z --model", n.version)
	write("z.json", string(e2e.Must(n.Command(t.Context(), "salt z --tenant insurer-01 --request all.csv --receipt z.receipt").Output())))
	n.Run(t, 0, nil, "verify z.receipt --request z.json --model", n.version)
	n.Refused(t, "several jobs, as feb.0/x, jan.0/x", "extract receipts x --out x.receipt")
	n.Refused(t, "holds no receipt", "extract receipts feb.0/z --out x.receipt")
	list := e2e.Must(filepath.Glob(n.Path("receipts/feb.0-*" + receiptdir.PackedSuffix)))[0]
	e2e.Check(t, os.Truncate(list, e2e.Must(os.Stat(list)).Size()/2))
	n.Refused(t, "perhaps in a job whose list can't be read", "extract receipts x --out x.receipt")
	n.Run(t, 0, nil, "extract receipts jan.0/x --out x.receipt")
}
