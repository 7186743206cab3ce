//go:build linux

package operating

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// dates gets a dated inclusion file in each way, and checks each offline. It runs before a restore, and again after one.
func (s *story) dates(t *testing.T, auditor, round string) {
	tenant, folder := s.Layout.Tenants["insurer-02"], "dated-"+round
	write := func(name string, file []byte) { e2e.Check(t, os.WriteFile(s.Path(name), file, 0o600)) }
	verify := func(code int, file, inclusion string, flags ...any) time.Time {
		t.Helper()
		var o struct {
			At time.Time `json:"witnessed_at"`
		}
		model := e2e.Must(receipt.NamedModel(s.Read(file)))
		s.Run(t, code, &o, append([]any{"verify", file, "--model", model, "--inclusion", inclusion, "--log-key", s.Layout.LogKey}, flags...)...)
		return o.At
	}
	witness := "--witness " + s.witness.key

	// A result from before the witness was added.
	write("old", s.everywhere(t, tenant, 200, "GET", "/v1/requests/during/receipt", ""))
	write("old.proof", s.everywhere(t, tenant, 200, "GET", "/v1/requests/during/inclusion?witnessed=true", ""))
	write("unasked.proof", s.everywhere(t, tenant, 200, "GET", "/v1/requests/during/inclusion", ""))
	at := verify(0, "old", "old.proof", witness)
	if time.Since(at).Abs() > time.Hour || verify(0, "old", "unasked.proof", witness).IsZero() || !verify(0, "old", "old.proof").IsZero() {
		t.Errorf("the witness's date is %v, or a file has the wrong kind of date", at)
	}
	write("mailed.proof", append(bytes.ReplaceAll(s.Read("old.proof"), []byte("\n"), []byte(" \r\n")), "\r\n"...))
	s.as(t, auditor, 0, "date unasked.proof --out moved.proof --checkpoint mailed.proof")
	if !verify(0, "old", "mailed.proof", witness).Equal(at) || !verify(0, "old", "moved.proof", witness).Equal(at) {
		t.Error("a file with other ends of lines has another date")
	}
	e2e.Check(t, os.Remove(s.Path("moved.proof")))
	verify(0, "old", "old.proof", witness, "--logged-before", at.Format(time.RFC3339))
	verify(1, "old", "old.proof", witness, "--logged-before", at.Add(-time.Second).Format(time.RFC3339))
	verify(1, "old", "old.proof", witness, "--witness", s.Layout.LogKey)
	verify(2, "old", "old.proof", "--logged-before 2099-01-01")
	verify(2, "old", "old.proof", "--witness nonsense")
	write("kept.checkpoint", s.everywhere(t, auditor, 200, "GET", "/v1/checkpoint?witnessed=true", ""))

	// submit dates its folder by itself. A checkpoint from before a result can't date it.
	write("claim.json", fmt.Appendf(nil, `{"id": %q, %s`, round, s.claim[1:]))
	s.Run(t, 0, nil, "submit claim.json --dir cluster --tenant insurer-02 --name fraud --out", folder, "--log-key", s.Layout.LogKey, "--model", s.v1, "--model", s.v2)
	s.Run(t, 0, nil, "extract", folder, round, "--out new --inclusion new.proof")
	verify(0, "new", "new.proof", witness)
	verify(1, "old", "new.proof", witness)
	e2e.Check(t, os.RemoveAll(s.Path(folder+"/dated")))
	s.Run(t, 0, nil, "extract", folder, round, "--out new --inclusion undated.proof")
	verify(1, "new", "undated.proof", witness)
	s.Run(t, 1, nil, "extract", folder, round, "--out new --inclusion new.proof") // which would lose that file's date
	e2e.Check(t, os.Remove(s.Path("new.proof")))
	audit := fmt.Sprint("audit ", folder, " --model ", s.v1, " --model ", s.v2, " --log-key ", s.Layout.LogKey)
	s.Run(t, 1, nil, audit, witness)
	s.as(t, auditor, 1, "date undated.proof --out later.proof --checkpoint kept.checkpoint")
	s.as(t, auditor, 1, "date", folder, "--checkpoint kept.checkpoint")
	s.as(t, auditor, 0, "date undated.proof --out later.proof")
	verify(0, "new", "later.proof", witness)
	s.as(t, tenant, 0, "date", folder)
	s.Run(t, 0, nil, "extract", folder, round, "--out new --inclusion new.proof")
	verify(0, "new", "new.proof", witness)
	s.Run(t, 0, nil, "audit", folder, "--model", s.v1, "--model", s.v2)
	var audited struct {
		At time.Time `json:"witnessed_at"`
	}
	s.Run(t, 0, &audited, audit, witness)
	s.Run(t, 1, nil, audit, witness, "--witness", s.Layout.LogKey)
	s.Run(t, 1, nil, "extract", folder, round, "--out new --inclusion other.proof --witness", s.Layout.LogKey)
	if want := verify(0, "new", "new.proof", witness); !audited.At.Equal(want) {
		t.Errorf("the audit dates the folder %v, and its only receipt is dated %v", audited.At, want)
	}

	// A run with no key keeps no inclusion file, so its receipts can't be dated.
	keyless := fmt.Sprint("submit claim.json --tenant insurer-02 --name fraud --model ", s.v1, " --model ", s.v2, " --token ", tenant, " --gateway ", s.Layout.Gateways[0], " --ca ", s.Layout.CA)
	s.Run(t, 0, nil, keyless, "--out", "keyless-"+round)
	s.as(t, tenant, 1, "date", "keyless-"+round)

	// The checkpoint that was kept before a restore still dates what the restore kept.
	if _, err := os.Stat(s.Path("first.checkpoint")); err != nil {
		write("first.checkpoint", s.Read("kept.checkpoint"))
	}
	s.as(t, auditor, 0, "date unasked.proof --out earliest.proof --checkpoint first.checkpoint")
	if s.firstDate.IsZero() {
		s.firstDate = verify(0, "old", "earliest.proof", witness)
	}
	verify(0, "old", "earliest.proof", witness, "--logged-before", s.firstDate.Format(time.RFC3339))
}
