package submit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/seeded"
)

// submitter is a cluster with two versions of "fraud", of which v1 is active.
type submitter struct {
	*e2e.Network
	v1, v2 receipt.Digest
}

// TestSubmit holds submit to its rule: exit 0 means that each claim of the input has its
// own verified result, on disk, from the model that was asked for.
func TestSubmit(t *testing.T) {
	t.Parallel()
	s := &submitter{Network: e2e.StartNetwork(t)}
	for seed, commitment := range []*receipt.Digest{&s.v2, &s.v1} {
		var published struct{ Commitment receipt.Digest }
		s.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --requests all.jsonl --count 200 --seed", seed)
		s.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 2 --activate --dir cluster")
		*commitment = published.Commitment
	}
	// These two need the cluster to themselves.
	t.Run("ARolledBackVersionSpendsNoID", s.rolledBack)
	t.Run("KilledAtRandom", s.killedAtRandom)
	for name, test := range map[string]func(*testing.T){
		"FullDisk": s.fullDisk, "DamagedFolder": s.damagedFolder, "Pipe": s.pipe, "EditedInput": s.editedInput,
		"TwoRunsInOneFolder": s.twoRuns, "OtherReceiptsDoNotPass": s.otherReceipts, "IDsThatDifferInCase": s.idCase,
		"KeepsSecretsOut": s.secrets, "ARunThatWaitsSendsAhead": s.sendsAhead, "ClaimsThatAGatewaySalted": s.gatewaySalted,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

// input writes name.jsonl, with n claims whose IDs begin with name, as edit leaves them.
func (s *submitter) input(t *testing.T, name string, n int, edit func(i int, r *receipt.Request)) {
	var text []byte
	for i, line := range slices.Collect(bytes.Lines(s.Read("all.jsonl")))[:n] {
		request := e2e.Must(receipt.ParseRequest(line))
		request.ID = fmt.Sprint(name, "-", i)
		if edit != nil {
			edit(i, request)
		}
		text = append(append(text, e2e.Must(request.MarshalJSON())...), '\n')
	}
	e2e.Check(t, os.WriteFile(s.Path(name+".jsonl"), text, 0o600))
}

// args submits a file to a folder, with v1 pinned.
func (s *submitter) args(file, out string) string {
	return fmt.Sprintf("submit %s --out %s --name fraud --model %v --dir cluster --tenant insurer-01", file, out, s.v1)
}

// complete checks the rule for name.jsonl and the folder name, which must hold nothing else.
func (s *submitter) complete(t *testing.T, name string) {
	t.Helper()
	key := e2e.Must(client.ReadSaltKey(e2e.Must(client.DefaultSaltKeyFile())))
	folder := e2e.Must(receiptdir.Read(s.Path(name)))
	claims := slices.Collect(bytes.Lines(s.Read(name + ".jsonl")))
	results := slices.Collect(bytes.Lines(s.Read(name + "/results.jsonl")))
	var report audit.Report
	s.Run(t, 0, &report, "audit", name, "--model", s.v1)
	if len(results) != len(claims) || report.Verified != len(claims) {
		t.Fatalf("%d claims have %d results and %d receipts", len(claims), len(results), report.Verified)
	}
	var verifier receipt.Verifier
	for i, claim := range claims {
		var line submit.Line
		e2e.Check(t, json.Unmarshal(results[i], &line))
		request := e2e.Must(receipt.ParseRequest(claim))
		request.Salt = key.Salt("insurer-01", line.ID)
		at := slices.IndexFunc(folder.Entries, func(e *receiptdir.Entry) bool { return e.ID == line.ID })
		file := e2e.Must(folder.Receipt(t.Context(), folder.Entries[at]))
		proved, err := verifier.Verify(file, receipt.Expect{Model: s.v1, Tenant: "insurer-01", ID: line.ID, Request: request})
		if err != nil || line.Index != i || fmt.Sprint(line.Outputs) != fmt.Sprint(proved.Outputs) {
			t.Fatalf("claim %d has the line %s: %v", i, results[i], err)
		}
	}
}

// files returns the contents of the files below a folder, by their paths.
func (s *submitter) files(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	e2e.Check(t, filepath.WalkDir(s.Path(dir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func (s *submitter) rolledBack(t *testing.T) {
	s.input(t, "rolled", 20, nil)
	s.Run(t, 0, nil, "model activate fraud", s.v2, "--dir cluster")
	var summary submit.Summary
	s.Run(t, 1, &summary, s.args("rolled.jsonl", "rolled"))
	if len(summary.Refusals) != 20 {
		t.Errorf("while v2 is active: %+v", summary)
	}
	// An ID that another program did spend on v2 costs only its own line.
	s.input(t, "spent", 1, nil)
	s.Run(t, 0, nil, s.args("spent.jsonl", "spent-v2"), "--model", s.v2)
	s.Run(t, 0, nil, "model activate fraud", s.v1, "--dir cluster")

	s.input(t, "spent", 5, nil)
	s.Run(t, 1, &summary, s.args("spent.jsonl", "spent"))
	if summary.Verified != 4 || len(summary.Refusals) != 1 || summary.Refusals[0].Index != 0 {
		t.Errorf("with one ID spent: %+v", summary)
	}
	s.Run(t, 0, nil, s.args("rolled.jsonl", "rolled"))
	s.complete(t, "rolled")
}

func (s *submitter) killedAtRandom(t *testing.T) {
	accepted := func() (n float64) {
		for _, gateway := range s.Nodes(cluster.Gateway) {
			n += s.Metric(gateway, "tenant_submissions_total", "insurer-01", `answer="accepted"`)
		}
		return n
	}
	before := accepted()
	s.input(t, "killed", 200, func(_ int, r *receipt.Request) { r.ID = "" })
	args := s.args("killed.jsonl", "killed")

	// The first kills fall among the submissions. The later ones are drawn from the time
	// that it takes to fetch and write everything, and start from nothing every other time.
	span, kills, random := 200*time.Millisecond, 0, seeded.New(t, "times")
	for round := range 60 {
		if round == 10 {
			s.Run(t, 0, nil, args)
			s.complete(t, "killed")
			start := time.Now()
			s.Run(t, 0, nil, s.args("killed.jsonl", "killed-timed"))
			span = time.Since(start)
		}
		if round >= 10 && round%2 == 0 {
			e2e.Check(t, os.RemoveAll(s.Path("killed")))
		}
		cmd := s.Command(t.Context(), args)
		e2e.Check(t, cmd.Start())
		kill := time.AfterFunc(time.Duration(random.Float64()*float64(span)), func() { cmd.Process.Kill() })
		cmd.Wait()
		kill.Stop()
		switch cmd.ProcessState.ExitCode() {
		case -1:
			kills++
		case 0:
			s.complete(t, "killed")
		default:
			t.Fatalf("round %d: %v", round, cmd.ProcessState)
		}
		if round >= 10 && round%4 == 0 {
			s.Run(t, 0, nil, args)
			s.complete(t, "killed")
		}
	}
	s.Run(t, 0, nil, args)
	s.complete(t, "killed")
	if n := accepted() - before; n > 200 || kills == 0 {
		t.Errorf("%v requests were accepted for 200 claims, through %d kills", n, kills)
	}

	proofs, rest := 0, 0
	for path, data := range s.files(t, "killed") {
		if strings.Contains(path, "/shared/") {
			proofs += len(data)
		} else {
			rest += len(data)
		}
	}
	t.Logf("%d kills; %d bytes are shared, and each claim takes %d more", kills, proofs, rest/200)
	if rest/200 > 2560 {
		t.Errorf("each claim takes %d bytes besides the proofs", rest/200)
	}
}

// fullDisk limits the size of the files that submit may write, so that a write stops part of
// the way through, as on a full disk. The limits fall in the proof, and then in the list.
func (s *submitter) fullDisk(t *testing.T) {
	s.input(t, "full", 200, func(_ int, r *receipt.Request) { r.ID += strings.Repeat("x", 110) })
	args := s.args("full.jsonl", "full")
	limited := func(bytes int) int {
		script := fmt.Sprintf(`ulimit -f %d; exec "$0" %s`, bytes/512, args)
		cmd := exec.CommandContext(t.Context(), "sh", "-c", script, e2e.Binary())
		cmd.Dir = s.Dir
		cmd.Run()
		return cmd.ProcessState.ExitCode()
	}
	s.Run(t, 0, nil, args, "--no-receipts")
	input := len(s.Read("full.jsonl"))
	for _, limit := range []int{0, input / 2, input + 1024} {
		if code := limited(limit); code != 1 {
			t.Errorf("with room for %d bytes it exits %d", limit, code)
		}
	}
	s.Run(t, 0, nil, args)
	s.complete(t, "full")

	input += input / 4 // submit's private copy is larger than the file
	list := len(s.Read("full/" + receiptdir.ListFile))
	if list < input+2048 {
		t.Fatalf("no limit admits the input, of %d bytes, and cuts the list, of %d", input, list)
	}
	random := seeded.New(t, "limits")
	for range 4 {
		e2e.Check(t, os.Remove(s.Path("full/"+receiptdir.ListFile)))
		limit := input + 1024 + random.IntN(list-input-2047)
		if code := limited(limit); code != 1 {
			t.Errorf("with room for %d bytes it exits %d", limit, code)
		}
		var summary submit.Summary
		s.Run(t, 0, &summary, args)
		s.complete(t, "full")
		if summary.Resumed == 0 || summary.Resumed == 200 {
			t.Errorf("with room for %d bytes it kept %d receipts", limit, summary.Resumed)
		}
	}
}

// damagedFolder does to each file what a power cut or a bad disk might.
func (s *submitter) damagedFolder(t *testing.T) {
	s.input(t, "damaged", 20, nil)
	args := s.args("damaged.jsonl", "damaged")
	s.Run(t, 0, nil, args)
	for path, good := range s.files(t, "damaged") {
		if len(good) == 0 {
			continue
		}
		// In the list this is inside a receipt's own part, where only its proof shows the change.
		at := bytes.Index(good, []byte(`"own":"`)) + 100
		for _, bad := range [][]byte{nil, good[:len(good)/2], good[:len(good)-1], e2e.Flipped(good, at)} {
			e2e.Check(t, os.Remove(path))
			if bad != nil {
				e2e.Check(t, os.WriteFile(path, bad, 0o600))
			}
			if strings.Contains(path, "/shared/") {
				s.Run(t, 1, nil, "audit damaged --model", s.v1)
			}
			s.Run(t, 0, nil, args)
			s.complete(t, "damaged")
		}
	}
}

func (s *submitter) pipe(t *testing.T) {
	s.input(t, "piped", 20, nil)
	for _, file := range []string{"/dev/stdin", "-"} {
		e2e.Check(t, os.RemoveAll(s.Path("piped")))
		cmd := s.Command(t.Context(), s.args(file, "piped"))
		cmd.Stdin = bytes.NewReader(s.Read("piped.jsonl"))
		e2e.Check(t, cmd.Run())
		s.complete(t, "piped")
	}
	s.Run(t, 1, nil, s.args("/dev/null", "empty"))
}

func (s *submitter) editedInput(t *testing.T) {
	s.input(t, "edited", 10, func(i int, r *receipt.Request) {
		if i == 0 {
			r.Inputs[0].Name = "confidential"
		}
	})
	var summary submit.Summary
	s.Run(t, 1, &summary, s.args("edited.jsonl", "edited"))
	if len(summary.Refusals) != 1 || !strings.Contains(summary.Refusals[0].Error, "confidential") {
		t.Errorf("the summary doesn't give the gateway's reason: %+v", summary)
	}
	if results := s.Read("edited/results.jsonl"); bytes.Contains(results, []byte("confidential")) {
		t.Errorf("the results quote the claim: %s", results)
	}
	_, rest, _ := bytes.Cut(s.Read("edited.jsonl"), []byte("\n"))
	e2e.Check(t, os.WriteFile(s.Path("edited.jsonl"), rest, 0o600))
	s.Run(t, 0, &summary, s.args("edited.jsonl", "edited"))
	s.complete(t, "edited")
	if summary.Resumed != 9 {
		t.Errorf("%d were resumed", summary.Resumed)
	}
}

func (s *submitter) twoRuns(t *testing.T) {
	runs := map[string]*exec.Cmd{}
	for _, name := range []string{"left", "right"} {
		s.input(t, name, 20, nil)
		runs[name] = s.Command(t.Context(), s.args(name+".jsonl", "both"))
		e2e.Check(t, runs[name].Start())
	}
	winner, loser := "left", "right"
	left, right := runs["left"].Wait(), runs["right"].Wait()
	if (left == nil) == (right == nil) {
		t.Fatalf("one file of results served two runs, or neither: %v, %v", left, right)
	}
	if left != nil {
		winner, loser = loser, winner
	}
	e2e.Check(t, os.WriteFile(s.Path("both.jsonl"), s.Read(winner+".jsonl"), 0o600))
	s.complete(t, "both")

	var report audit.Report
	s.Run(t, 0, nil, s.args(loser+".jsonl", "both"), "--results second.jsonl")
	s.Run(t, 0, &report, "audit both --model", s.v1)
	if report.Verified != 40 {
		t.Errorf("the folder has %d receipts", report.Verified)
	}
}

func (s *submitter) otherReceipts(t *testing.T) {
	s.input(t, "other", 3, nil)
	args := s.args("other.jsonl", "other")
	s.Run(t, 0, nil, args)
	kept := s.Read("other/" + receiptdir.ListFile)

	swapped := strings.Replace(args, s.v1.String(), fmt.Sprintf("%v --model churn=%v", s.v2, s.v1), 1)
	s.Run(t, 1, nil, strings.Replace(args, "insurer-01", "insurer-02", 1))
	s.Run(t, 1, nil, swapped)
	s.Run(t, 1, nil, args, "--salt-key another.key")
	s.input(t, "other", 3, func(_ int, r *receipt.Request) { r.Inputs[0].Data[0] += 1 })
	s.Run(t, 1, nil, args)
	if !bytes.Equal(kept, s.Read("other/"+receiptdir.ListFile)) {
		t.Error("the receipts were changed")
	}
}

func (s *submitter) gatewaySalted(t *testing.T) {
	s.input(t, "bare", 3, func(i int, r *receipt.Request) {
		if r.Model, r.Salt = "fraud", nil; i < 2 {
			s.Request(t, 0, 202, "PUT", r.ID, string(e2e.Must(r.MarshalJSON())))
		}
	})
	// The first run has no log's key, so the second has to fetch the inclusion files.
	logged := s.args("bare.jsonl", "bare")
	unlogged := strings.Replace(logged, "--dir cluster", fmt.Sprintln("--gateway", s.Layout.Gateways[0], "--token", s.Layout.Tenants["insurer-01"]), 1)
	s.Run(t, 0, nil, unlogged, "--no-salt")
	results := s.Read("bare/results.jsonl")
	for _, resumed := range []int{0, 3} {
		var summary submit.Summary
		if s.Run(t, 0, &summary, logged, "--no-salt"); summary.Resumed != resumed || !bytes.Equal(results, s.Read("bare/results.jsonl")) {
			t.Errorf("%d were resumed, and the results are %s", summary.Resumed, s.Read("bare/results.jsonl"))
		}
	}
}

func (s *submitter) idCase(t *testing.T) {
	s.input(t, "case", 2, func(i int, r *receipt.Request) { r.ID = []string{"case:a", "CASE:A"}[i] })
	s.Run(t, 0, nil, s.args("case.jsonl", "case"))
	s.complete(t, "case")
	for path := range s.files(t, "case") {
		if strings.Contains(strings.ToLower(filepath.Base(path)), "case") {
			t.Errorf("%s is named for an ID", path)
		}
	}
	s.Run(t, 0, nil, "extract case CASE:A --out upper.receipt")
	s.Run(t, 0, nil, "verify upper.receipt --id CASE:A --model", s.v1)
	s.Run(t, 1, nil, "extract case Case:A --out mixed.receipt")
}

func (s *submitter) secrets(t *testing.T) {
	s.input(t, "secret", 1, nil)
	s.Run(t, 2, nil, s.args("secret.jsonl", "."))
	s.Run(t, 2, nil, s.args("secret.jsonl", "secret"), "--salt-key secret/salt.key")
	s.Run(t, 0, nil, s.args("secret.jsonl", "secret"))

	// A slip in --results must not destroy the claims, the key or the receipts.
	e2e.Check(t, os.WriteFile(s.Path("precious.key"), e2e.Must(os.ReadFile(e2e.Must(client.DefaultSaltKeyFile()))), 0o600))
	for _, file := range []string{"secret.jsonl", "precious.key"} {
		s.Run(t, 1, nil, s.args("secret.jsonl", "secret"), "--results", file)
	}
	s.Run(t, 2, nil, s.args("secret.jsonl", "fresh"), "--results fresh/"+receiptdir.ListFile)

	// The receipt confirms the claim only together with its salt.
	var salted json.RawMessage
	s.Run(t, 0, nil, "extract secret secret-0 --out secret.receipt")
	s.Run(t, 1, nil, "verify secret.receipt --request secret.jsonl --model", s.v1)
	s.Run(t, 0, &salted, "salt secret-0 --tenant insurer-01 --request secret.jsonl")
	e2e.Check(t, os.WriteFile(s.Path("salted.json"), salted, 0o600))
	s.Run(t, 0, nil, "verify secret.receipt --request salted.json --model", s.v1)

	request := e2e.Must(receipt.ParseRequest(salted))
	for path, data := range s.files(t, "secret") {
		for _, secret := range [][]byte{request.Salt, fmt.Appendf(nil, "%x", request.Salt), []byte(`"inputs":[{"name"`)} {
			if bytes.Contains(data, secret) && !strings.Contains(path, "/shared/") {
				t.Errorf("%s holds %q", path, secret)
			}
		}
	}
}

// sendsAhead holds a folder while two runs wait for it. Only the one with the folder's salt key may spend its IDs.
func (s *submitter) sendsAhead(t *testing.T) {
	for _, name := range []string{"before", "ahead", "stranger"} {
		s.input(t, name, 1, nil)
	}
	s.Run(t, 0, nil, s.args("before.jsonl", "turns"))
	e2e.Must(client.OpenSaltKey(s.Path("stranger.key")))
	folder := e2e.Must(receiptdir.Open(t.Context(), s.Path("turns"), nil))
	stranger := s.Command(t.Context(), s.args("stranger.jsonl", "turns"), "--results stranger.out --salt-key stranger.key")
	ahead := s.Command(t.Context(), s.args("ahead.jsonl", "turns"), "--results ahead.out")
	e2e.Check(t, errors.Join(stranger.Start(), ahead.Start()))
	e2e.Eventually(t, func() bool {
		code, _ := s.Call(s.Layout.Tenants["insurer-01"], "GET", s.Layout.Gateways[0]+"/v1/requests/ahead-0", "")
		return code == 200
	})
	if e2e.Check(t, errors.Join(folder.Close(), ahead.Wait())); stranger.Wait() == nil {
		t.Error("a run with another key succeeded")
	}
	s.Request(t, 0, 404, "GET", "stranger-0", "")
}
