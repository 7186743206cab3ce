package golden

// A tenant keeps the folders that submit wrote for years. Release 0.2.1 wrote one of these, for a job. Release 0.3.0 wrote the other, for
// three lone requests and then the same claims as a job, of a model with reasons and a bound column. A witness dated those. Its keys are the test's own.

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// copyOfFolder returns a place for commands, and the flags whose values are in its files of the same names.
func copyOfFolder(t *testing.T, release string, names ...string) (n *e2e.Network, flags string) {
	n = &e2e.Network{Dir: t.TempDir()}
	e2e.Check(t, os.CopyFS(n.Dir, os.DirFS("testdata/folder-"+release)))
	for _, name := range names {
		flags += fmt.Sprintf(" --%s %s", name, strings.TrimSpace(string(n.Read(name))))
	}
	return n, flags
}

type audited struct {
	Verified   int
	ScoreFiles []string `json:"score_files"`
}

func TestAFolderOfRelease021(t *testing.T) {
	n, flags := copyOfFolder(t, "0.2.1", "model")
	var report audited
	if n.Run(t, 0, &report, "audit receipts", flags); report.Verified != 2 || len(report.ScoreFiles) != 1 {
		t.Errorf("the audit found %+v", report)
	}
	n.Run(t, 0, nil, "extract receipts m1 --out one.receipt")
	n.Run(t, 0, nil, "verify one.receipt", flags)
}

func TestAFolderOfRelease030(t *testing.T) {
	n, flags := copyOfFolder(t, "0.3.0", "model", "log-key", "witness")
	var report audited
	if n.Run(t, 0, &report, "audit receipts --claims claims.csv --salt-key salt.key", flags); report.Verified != 6 || len(report.ScoreFiles) != 3 {
		t.Errorf("the audit found %+v", report)
	}
	for _, id := range []string{"a", "night.0/a"} {
		file := strings.ReplaceAll(id, "/", "-")
		n.Run(t, 0, nil, "extract receipts", id, "--out", file+".receipt", "--inclusion", file+".tlog-proof")
		n.Run(t, 0, nil, "verify", file+".receipt", "--inclusion", file+".tlog-proof", "--logged-before 2027-01-11", flags)
	}
}
