//go:build linux

package jobs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A story is one cluster's life.
type story struct {
	*e2e.Network
	pieces func() int // that the storage has
	v1, v2 receipt.Digest
	claims [][]byte

	calls       int
	files       map[string]string // by their jobs' names
	acceptances []byte
}

func TestJobsOnTheBuiltInStores(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	tell(t, n, func() int { return len(e2e.Must(filepath.Glob(n.Path("cluster/store-*/data/archive/pieces/*")))) })
}

func TestJobsOnPostgreSQLAndS3(t *testing.T) {
	t.Parallel()
	storage := e2e.StartStorage(t)
	tell(t, e2e.StartNetworkOn(t, storage.Flags(t, "jobs")), func() (pieces int) {
		e2e.Check(t, storage.Bucket.Delete(t.Context(), "", func(name string) bool { pieces += strings.Count(name, "/pieces/"); return false }))
		return pieces
	})
}

// The check is held up before it reaches a store, as it is by the stores before that one.
func TestFsckMissesNoPieceOfAJobThatHasSinceEnded(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	pieces := func() int { return len(e2e.Must(filepath.Glob(n.Path("cluster/store-1/data/archive/pieces/*")))) }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --inputs 16 --requests claims.jsonl --count 50")
	n.Run(t, 0, nil, "model publish m.onnx --name fraud --activate --dir cluster")
	s := &story{Network: n, files: map[string]string{}, claims: slices.Collect(bytes.Lines(n.Read("claims.jsonl")))}
	s.submit(t, "night", "&service_class=bulk", s.file("n", 5000))
	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Check(t, n.Kill(prover.Name))
	}

	unlock := e2e.Must(durable.LockDir(n.Path("cluster/store-1/data/archive")))
	var said bytes.Buffer
	fsck := n.Command(t.Context(), "fsck --dir cluster --stores store-1")
	fsck.Stderr = &said
	e2e.Check(t, fsck.Start())
	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Check(t, n.Start(prover.Name))
	}
	s.call(t, 200, "GET", "jobs/night?wait=600", "")
	e2e.Eventually(t, func() bool { return pieces() == 0 })
	if unlock(); fsck.Wait() != nil {
		t.Error(&said)
	}
}

func tell(t *testing.T, n *e2e.Network, pieces func() int) {
	s := &story{Network: n, pieces: pieces, files: map[string]string{}}
	for seed, commitment := range []*receipt.Digest{&s.v2, &s.v1} {
		var published struct{ Commitment receipt.Digest }
		s.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --inputs 16 --requests claims.jsonl --count 50 --seed", seed)
		s.Run(t, 0, &published, "model publish m.onnx --name fraud --activate --dir cluster")
		*commitment, s.claims = published.Commitment, slices.Collect(bytes.Lines(s.Read("claims.jsonl")))
	}
	_ = t.Run("AFileIsScored", s.score) && t.Run("ThroughKillsASwitchAndACancellation", s.upheaval) && t.Run("AllIsAccountedFor", s.account) &&
		t.Run("LoneRequestsHaveClassesToo", s.classes)
}

func (s *story) score(t *testing.T) {
	file := s.file("claim-", 300)
	s.submit(t, "day", "", file)
	if lines := bytes.Count(s.call(t, 200, "GET", "jobs/day/results?from=100&wait=600", ""), []byte("\n")); lines != 200 {
		t.Errorf("the stream had %d lines", lines)
	}
	s.verify(t, "day", s.v1)
	for name, data := range map[string][]byte{
		"line.json": []byte(strings.Split(file, "\n")[7]),
		"receipt":   s.call(t, 200, "GET", "jobs/day/requests/claim-7/receipt", ""),
		"inclusion": s.call(t, 200, "GET", "jobs/day/requests/claim-7/inclusion", ""),
	} {
		e2e.Check(t, os.WriteFile(s.Path(name), data, 0o600))
	}
	verify := fmt.Sprint("verify receipt --request line.json --inclusion inclusion --log-key ", s.Layout.LogKey, " --model ", s.v1)
	s.Run(t, 0, nil, verify, "--id day/claim-7")
	s.Run(t, 1, nil, verify, "--id claim-7")
	s.call(t, 404, "GET", "requests/claim-7", "")
	s.call(t, 200, "PUT", "requests/claim-7?wait=600", `{"model":"fraud",`+string(s.Read("line.json")[1:]))
}

func (s *story) upheaval(t *testing.T) {
	const night, dropped = 20_000, api.MaxJobLines // which is more than the batches that are proved at once
	droppedFile := s.file("d", dropped)
	s.submit(t, "night", "&service_class=bulk", s.file("n", night))
	s.submit(t, "dropped", "&service_class=bulk", droppedFile)
	for _, prover := range s.Nodes(cluster.Prover) { // so that the job can't end before it is cancelled
		e2e.Check(t, s.Kill(prover.Name))
	}
	s.call(t, 202, "GET", fmt.Sprint("jobs/dropped/requests/d", dropped-1), "")
	s.call(t, anySuccess, "POST", "jobs/dropped/cancel", "")
	if s.pieces() == 0 {
		t.Error("this test can't see the pieces")
	}
	e2e.Eventually(t, func() bool {
		return decode[api.Job](s.call(t, anySuccess, "GET", "jobs/dropped", "")).Counts.Failed > 0
	})
	counted := func(status string) float64 {
		schedulers := s.Nodes(cluster.Scheduler)
		return s.Metric(schedulers[0], "outcomes_total", status) + s.Metric(schedulers[1], "outcomes_total", status)
	}
	if e2e.Eventually(t, func() bool { return counted("cancelled")+counted("failed") > 0 }); counted("failed") > 0 {
		t.Error("a cancellation would set off the alert for failed requests")
	}
	s.Run(t, 0, nil, "model activate fraud", s.v2, "--dir cluster")
	for _, prover := range s.Nodes(cluster.Prover) {
		e2e.Check(t, s.Start(prover.Name))
	}
	victims := []string{s.AwaitProvers(t, 3).Scheduler, "gateway-1", "prover-1"}
	if len(s.Nodes(cluster.Store)) > 0 {
		victims = append(victims, "store-1")
	}
	for _, name := range victims {
		e2e.Check(t, s.Kill(name))
	}
	for _, name := range victims {
		e2e.Check(t, os.RemoveAll(s.Path("cluster/"+name+"/data")))
		e2e.Check(t, s.Start(name))
	}
	s.Run(t, 0, nil, "backup --dir cluster --out backup")
	s.Run(t, 0, nil, "fsck backup")

	if counts := s.verify(t, "night", s.v1); counts.Done != night {
		t.Errorf("night has %+v", counts)
	}
	if counts := s.verify(t, "dropped", s.v1); counts.Failed == 0 {
		t.Errorf("dropped has %+v", counts)
	}
	ended := s.call(t, 200, "GET", "jobs/night", "")
	if again := s.call(t, 200, "PUT", fmt.Sprint("jobs/night?model=fraud&commitments=", s.v1), s.files["night"]); !bytes.Equal(again, ended) ||
		!bytes.Equal(s.call(t, 200, "POST", "jobs/night/cancel", ""), ended) {
		t.Errorf("a job that had ended as %s is now %s", ended, again)
	}
	s.call(t, 409, "PUT", "jobs/night?model=fraud", s.file("n", night-1))
	s.call(t, 412, "PUT", fmt.Sprint("jobs/next?model=fraud&commitments=", s.v1), s.files["night"])
	s.submit(t, "next", "", s.file("n", 3))
	s.verify(t, "next", s.v2)
}

func (s *story) account(t *testing.T) {
	listed := map[string]int{}
	for page := (api.Page[api.Listed]{HasMore: true}); page.HasMore; {
		page = decode[api.Page[api.Listed]](s.call(t, 200, "GET", "requests?after="+page.After, ""))
		for _, item := range page.Data {
			if listed[item.Outcome.ID]++; listed[item.Outcome.ID] > 1 {
				t.Fatal("listed twice:", item.Outcome.ID)
			}
		}
	}
	var done, failed int
	for _, u := range decode[api.Page[api.Usage]](s.call(t, 200, "GET", "usage?from=2020-01-01&to=2200-01-01", "")).Data {
		done, failed = done+int(u.Done), failed+int(u.Failed)
	}
	var report audit.Report
	e2e.Check(t, os.WriteFile(s.Path("accepted"), s.acceptances, 0o600))
	s.Run(t, 0, &report, "audit --dir cluster --acceptances accepted --model", s.v1, "--model", s.v2)
	sent := 1
	for _, file := range s.files {
		sent += strings.Count(file, "\n")
	}
	if len(listed) != sent || done+failed != sent || report.Verified != done || report.Acceptances != len(s.files) {
		t.Errorf("%d were sent and %d listed; the usage is %d and %d, and the audit says %+v", sent, len(listed), done, failed, report)
	}
	e2e.Eventually(t, func() bool { return s.pieces() == 0 })
	s.AwaitProvers(t, 3)
	s.Run(t, 0, nil, "fsck --dir cluster")
}
