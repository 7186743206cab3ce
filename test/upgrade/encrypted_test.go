package upgrade

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// readable lists what the storage's files, and some more folders, have of the old requests and weights. PostgreSQL's own log is not searched.
func (n *network) readable(t *testing.T, folders ...string) (found []string) {
	folders = append(folders, e2e.Must(filepath.Glob(n.Path("cluster/store-*/data")))...)
	if n.storage != nil {
		objects := t.TempDir()
		e2e.Check(t, n.storage.Bucket.Download(t.Context(), objects))
		e2e.Check(t, n.storage.Primary.Query(t.Context(), "CHECKPOINT"))
		folders = append(folders, objects, filepath.Join(n.storage.Primary.Dir))
	}
	secrets := map[string][]byte{}
	for id, body := range n.Requests {
		var request map[string]any
		e2e.Check(t, json.Unmarshal([]byte(body), &request))
		delete(request, "model")
		fingerprint := e2e.Must(receipt.ParseRequest([]byte(text(request)))).Fingerprint()
		secrets[id], secrets["the fingerprint of "+id] = []byte(id), fingerprint[:]
	}
	for file := range n.Commitments {
		secrets[file] = n.Read(file)
	}
	for _, folder := range folders {
		filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Base(path) == "pg_wal" {
				return fs.SkipDir
			}
			data, _ := os.ReadFile(path) // it may be a folder, or just have been deleted
			for name, secret := range secrets {
				if bytes.Contains(data, secret) {
					found = append(found, path+" has "+name)
				}
			}
			return nil
		})
	}
	return found
}

func (n *network) checkEncrypted(t *testing.T, folders ...string) {
	if found := n.readable(t, folders...); len(found) > 0 {
		t.Error(strings.Join(found, "\n"))
	}
}

// checkErasure requires the head of an audit from before the migration to hold, and then an erasure to take the old results too.
func (n *network) checkErasure(t *testing.T, m migration, old audit.Report) {
	command := "audit --dir cluster --model " + strings.Join(slices.AppendSeq(slices.Collect(maps.Keys(m.Commitments)), maps.Values(m.Commitments)), ",")
	var inside, outside audit.Report
	n.Run(t, 0, &inside, command, "--head", old.Head)
	fromOutside := strings.Replace(command, "--dir cluster", n.FromOutside()+" --checkpoint old/checkpoint", 1)
	if n.Run(t, 0, &outside, fromOutside); outside.Verified != inside.Verified {
		t.Errorf("from outside the audit says %+v", outside)
	}
	n.Run(t, 0, nil, "tenant erase insurer-01 --dir cluster --accept-loss")
	n.Run(t, 0, nil, fromOutside)
	var report audit.Report
	if n.Run(t, 0, &report, command, "--checkpoint old/checkpoint"); report.Verified != 0 || report.Erased != len(n.Requests)+1 {
		t.Errorf("after an erasure the audit says %+v", report)
	}
}
