package submit

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestAFileIsSubmittedAsJobs(t *testing.T) {
	t.Parallel()
	submitJobs(t, e2e.StartNetwork(t))
}

func submitJobs(t *testing.T, n *e2e.Network) {
	const claims = client.MaxJobLines + 3
	var published struct{ Commitment receipt.Digest }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 2")
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --columns a,b --activate --dir cluster")
	table, random := []byte("id,b,a\n"), rand.New(rand.NewPCG(1, 2))
	values := make([][]float64, claims)
	for i := range values {
		values[i] = []float64{float64(random.IntN(64)-32) / 16, float64(random.IntN(64)-32) / 16}
		table = fmt.Appendf(table, "c%d,%v,%v\n", i, values[i][1], values[i][0])
	}
	e2e.Check(t, os.WriteFile(n.Path("claims.csv"), table, 0o600))
	const tenant = "--dir cluster --tenant insurer-01"
	as := fmt.Sprint("--job night --model ", published.Commitment, " ", tenant)
	send := "submit claims.csv --name fraud --service-class bulk " + as

	// A line that the model can't take is found before the first job is sent.
	e2e.Check(t, os.WriteFile(n.Path("gap.csv"), append(table, "last,1,\n"...), 0o600))
	n.Refused(t, fmt.Sprintf(`line %d: input`, claims+2), "submit gap.csv --name fraud --service-class bulk --out kept", as)
	n.Refused(t, "no job of that name", "job status night", tenant)

	var summary submit.Summary
	if n.Run(t, 0, &summary, send, "--out kept --detach"); !slices.Equal(summary.Jobs, []string{"night.0", "night.1"}) {
		t.Fatalf("the file was cut into %v", summary.Jobs)
	}
	n.Refused(t, "not a file of scores", "fetch --out kept --scores claims.csv", as)
	if n.Run(t, 0, &summary, "fetch --out kept --scores scores.csv", as); summary.Verified != claims || summary.Resumed != 0 || summary.Untied {
		t.Fatalf("%d were verified, and %d resumed", summary.Verified, summary.Resumed)
	}
	checkScores(t, n, values)
	size := 0
	for _, file := range (&submitter{Network: n}).files(t, "kept") {
		size += len(file)
	}
	if size > 1000*claims {
		t.Errorf("the folder has %d bytes a claim", size/claims)
	}

	// A damaged list fails an audit, and is the only one that is fetched again.
	results := n.Read("kept/results.jsonl")
	list := e2e.Must(filepath.Glob(n.Path("kept/night.1-*" + receiptdir.PackedSuffix)))[0]
	e2e.Check(t, os.WriteFile(list, e2e.Flipped(e2e.Must(os.ReadFile(list)), 500), 0o600))
	n.Run(t, 1, nil, "audit kept --model", published.Commitment)
	if n.Run(t, 0, &summary, send, "--out kept"); summary.Resumed != client.MaxJobLines || !bytes.Equal(results, n.Read("kept/results.jsonl")) {
		t.Errorf("%d were resumed, or the results have changed", summary.Resumed)
	}
	var report audit.Report
	if n.Run(t, 0, &report, "audit kept --model", published.Commitment); report.Verified != claims {
		t.Errorf("the audit verified %d", report.Verified)
	}
	n.Run(t, 0, nil, "audit --dir cluster --acceptances kept/jobs.jsonl --model", published.Commitment)
	last := fmt.Sprint("night.1/c", claims-1)
	n.Run(t, 0, nil, "extract kept", last, "--out last.receipt --inclusion last.inclusion")
	request := e2e.Must(n.Command(t.Context(), "salt", last, "--tenant insurer-01 --request claims.csv --receipt last.receipt").Output())
	e2e.Check(t, os.WriteFile(n.Path("last.json"), request, 0o600))
	n.Run(t, 0, nil, "verify last.receipt --request last.json --inclusion last.inclusion --id", last, "--log-key", n.Layout.LogKey, "--model", published.Commitment)
	n.Run(t, 0, nil, "verify last.receipt --request last.json --model", published.Commitment)

	// Nothing but the same claims, with the same salts, can have the name.
	e2e.Check(t, os.WriteFile(n.Path("other.csv"), []byte("id,b,a\nc0,1,1\n"), 0o600))
	n.Refused(t, "sent before with other claims", "submit other.csv --name fraud --out refused", as)
	n.Refused(t, "refused or interrupted", "fetch --out refused", as)
	n.Refused(t, "there is no salt key", send, "--out other --salt-key lost.key")
	n.Refused(t, "is not pinned", "fetch --job night --out other --model", receipt.Digest{1}, tenant)
	if n.Run(t, 0, &summary, "fetch --job night.1 --out other --no-receipts --model", published.Commitment, tenant); summary.Verified != 3 || !summary.Untied {
		t.Errorf("another folder has %d results of the last job", summary.Verified)
	}
	first, _, _ := bytes.Cut(n.Read("kept/jobs.jsonl"), []byte("\n"))
	e2e.Check(t, os.WriteFile(n.Path("kept/jobs.jsonl"), first, 0o600))
	n.Refused(t, "only the first part", "fetch --out kept", as)

	var status client.JobStatus
	if n.Run(t, 0, &status, "job cancel night", tenant); status.Status != "done" || status.Counts.Done != claims {
		t.Errorf("got %+v", status)
	}
}

func checkScores(t *testing.T, n *e2e.Network, values [][]float64) {
	m := e2e.Must(importer.Import(n.Read("m.onnx")))
	card, port := receipt.PortsCard(m.Inputs, m.Outputs), m.Inputs[0]
	var inputs [][]byte
	for _, data := range values {
		request := &receipt.Request{Inputs: []receipt.Tensor{{Name: port.Name, Shape: port.Shape, Datatype: port.Datatype, Data: data}}}
		inputs = append(inputs, e2e.Must(card.Quantize(request)).Codes)
	}
	rows := e2e.Must(csv.NewReader(bytes.NewReader(n.Read("scores.csv"))).ReadAll())[1:]
	for i, codes := range m.Run(inputs) {
		id, want := fmt.Sprintf("night.%d/c%d", i/client.MaxJobLines, i), card.Dequantize(codes)[0].Data[0]
		if row := rows[i]; row[1] != id || float32(e2e.Must(strconv.ParseFloat(row[2], 32))) != float32(want) {
			t.Fatalf("%s should score %v, and has the row %q", id, want, row)
		}
	}
}
