package upgrade

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/sys/unix"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

const migrate = "store migrate --dir cluster"

// exits has the command's exit code by the kind of storage. The version that today's importer refuses is active only in the second.
var exits = map[string]int{"builtin": 0, "external": 1}

// A migration is what the command prints.
type migration struct {
	Commitments map[string]string
	Versions    []migrated
	Failed      int
}

type migrated struct{ Name, Old, New, Flags, Error string }

func TestAClusterOfTheFirstReleaseIsMigrated(t *testing.T) {
	t.Parallel()
	for kind, exit := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, kind, "drained")
			n.startRefused(t)
			var old audit.Report
			n.Run(t, 0, &old, "audit --dir cluster --model", strings.Join(slices.Collect(maps.Values(n.Commitments)), ","))
			n.Refused(t, "these nodes are running: gateway-1", migrate)
			n.stop(t)

			if len(n.readable(t)) == 0 {
				t.Fatal("nothing is found in the clear even before the migration")
			}
			n.killMigration(t, "encrypting", 1)
			n.killMigration(t, "compiling", 2)
			var first, second migration
			n.Run(t, exit, &first, migrate)
			n.checkEncrypted(t)
			t.Run("earlier releases", func(t *testing.T) { checkEarlierReleasesAreShutOut(t, n.Network) })
			n.start(t)
			before := n.AwaitProvers(t, 2).Models
			n.Run(t, 0, nil, "keys replace master-key --dir cluster") // its first
			n.stop(t)
			layout := n.Read("cluster/cluster.json")
			if n.Run(t, exit, &second, migrate); !slices.Equal(first.Versions, second.Versions) || !maps.Equal(first.Commitments, second.Commitments) {
				t.Errorf("the first run says %+v, and the second %+v", first, second)
			}
			n.start(t)
			if after := n.AwaitProvers(t, 2).Models; text(after) != text(before) || !bytes.Equal(n.Read("cluster/cluster.json"), layout) {
				t.Errorf("the second run changed cluster.json, or the models from %s to %s", text(before), text(after))
			}
			n.checkMigrated(t, first)
			n.checkErasure(t, first, old)
		})
	}
}

func TestABackupOfTheFirstReleaseIsRestoredAndMigrated(t *testing.T) {
	t.Parallel()
	n := unpack(t, "builtin", "drained")
	for _, node := range e2e.Must(deploy.Load(n.Path("cluster"))).Nodes {
		e2e.Check(t, os.RemoveAll(node.Data))
	}
	n.renew(t)
	n.restored = true
	n.Run(t, 0, nil, "fsck old/backup")
	n.Run(t, 0, nil, "restore old/backup --dir cluster --stores store-1,store-2,store-3")
	var m migration
	write(t, n.Path("master.key"), bytes.Repeat([]byte("5a"), 32))
	n.Run(t, 0, &m, migrate, "--master-key master.key")
	n.start(t)
	n.checkMigrated(t, m)
	n.Refused(t, "under a master key, and none was given", "audit cluster/store-1/data --model", n.Commitments["first.onnx"])
	n.Run(t, 0, nil, "backup --dir cluster --out new")
	n.Run(t, 0, nil, "fsck new")
	n.Run(t, 0, nil, "backup --dir cluster --out old/backup")
	n.Run(t, 0, nil, "fsck old/backup")
	n.checkEncrypted(t, n.Path("new"), n.Path("old/backup"))
}

func TestAClusterOfTheFirstReleaseIsPreparedWhileItServes(t *testing.T) {
	t.Parallel()
	for kind, exit := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, kind, "drained")
			n.startWith(t, e2e.Release(t, "0.1.0"))
			var prepared, m migration
			n.Run(t, exit, &prepared, migrate, "--prepare")
			if outcome := n.submit(t, "later?wait=600", n.newRequest("later"), 200); !bytes.Contains(outcome, []byte(`"done"`)) {
				t.Errorf("%s", outcome)
			}
			n.stop(t)
			if n.Run(t, exit, &m, migrate); len(m.Commitments) != 3 || !maps.Equal(m.Commitments, prepared.Commitments) {
				t.Errorf("it prepared %v, and made %v", prepared.Commitments, m.Commitments)
			}
			n.checkEncrypted(t)
		})
	}
}

func TestOpenRequestsStopTheMigration(t *testing.T) {
	t.Parallel()
	for kind, exit := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, kind, "open")
			n.Refused(t, "requests are open (1), and no version was changed. Start the nodes with the release that accepted them", migrate)
			n.startRefused(t)
			var open struct{ ID string }
			e2e.Check(t, json.Unmarshal([]byte(n.Open), &open))
			// The refusal's advice works: the old release still runs on that data.
			n.stop(t)
			n.startWith(t, e2e.Release(t, "0.1.0"))
			if outcome := n.outcome(t, open.ID); !bytes.Contains(outcome, []byte(`"done"`)) {
				t.Errorf("%s", outcome)
			}
			n.stop(t)
			n.Run(t, exit, nil, migrate)
		})
	}
}

// cluster.json says that the stores have other hosts, and their addresses stay on loopback.
func TestStoresWithHostsOfTheirOwnAreLeftToTheOperator(t *testing.T) {
	t.Parallel()
	n := unpack(t, "builtin", "drained")
	e2e.Check(t, deploy.Edit(n.Path("cluster"), func(l *deploy.Layout) error {
		for i, node := range l.Nodes {
			if node.Role == cluster.Store {
				l.Nodes[i].Host, node.Argv[0] = node.Name+".invalid", e2e.Binary()
			}
		}
		return nil
	}))
	n.startRefused(t)
	for _, node := range slices.Concat(n.Nodes(cluster.Gateway), n.Nodes(cluster.Store)[2:]) {
		e2e.Check(t, n.Stop(node.Name))
	}
	var m migration
	n.Run(t, 0, &m, migrate) // which store-3 misses
	n.stop(t)
	n.start(t)
	e2e.Check(t, n.Stop("store-1"))
	n.checkOldAnswers(t)
	n.checkNewRequest(t, m)
	n.stop(t)
	n.start(t)
	e2e.Eventually(t, func() bool { return len(n.readable(t)) == 0 })
}

func text(v any) string { return string(e2e.Must(json.Marshal(v))) }

// startWith starts the nodes with a binary that cluster.json does not name.
func (n *network) startWith(t *testing.T, binary string) {
	layout := e2e.Must(deploy.Load(n.Path("cluster")))
	for _, node := range layout.Nodes {
		node.Argv[0] = binary
	}
	n.launch(t, layout)
}

// killMigration kills the command once it has announced a step so many times. Package migrate's test stops its compiling at every write.
func (n *network) killMigration(t *testing.T, step string, times int, flags ...string) {
	cmd := n.Command(t.Context(), migrate, strings.Join(flags, " "))
	// This pipe holds one write, so the command can't get far ahead of a test that is starved.
	var ends [2]int
	e2e.Check(t, unix.Pipe2(ends[:], unix.O_DIRECT|unix.O_CLOEXEC))
	e2e.Must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, 1))
	notes, stderr := os.NewFile(uintptr(ends[0]), "notes"), os.NewFile(uintptr(ends[1]), "stderr")
	defer notes.Close()
	cmd.Stderr = stderr
	e2e.Check(t, errors.Join(cmd.Start(), stderr.Close()))
	var said strings.Builder
	lines := bufio.NewScanner(io.TeeReader(notes, &said))
	lines.Buffer(make([]byte, 1<<20), 1<<20) // since a short read would drop the rest of a write
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for times > 0 {
		if !lines.Scan() {
			t.Fatal("the migration ended before it could be killed:", &said)
		}
		if strings.HasPrefix(lines.Text(), step) {
			times--
		}
	}
}

// newRequest is the body of one of the old requests under a new ID.
func (n *network) newRequest(id string) string {
	old := slices.Min(slices.Collect(maps.Keys(n.Requests)))
	return strings.Replace(n.Requests[old], old, id, 1)
}

var (
	originAndSignature = regexp.MustCompile(`(?m)/\d+-[0-9a-f]{16}$|^— .*$`)
	problemCode        = regexp.MustCompile(`"code":"[a-z_]+",`)
)

// checkOldAnswers requires the same cards, outcomes, receipts and inclusion files, and that the old IDs are spent.
func (n *network) checkOldAnswers(t *testing.T) {
	if len(n.Answers) != 10 || len(n.Requests) != 3 {
		t.Fatalf("the test data has %d answers and %d requests", len(n.Answers), len(n.Requests))
	}
	for path, want := range n.Answers {
		code, answer := n.call(t, "GET", path, "")
		if code == 410 { // a problem is not stored, and has gained this one field
			answer = problemCode.ReplaceAll(answer, nil)
		}
		if sha256.Sum256(answer) != want {
			t.Errorf("%s has changed: %d %.200q", path, code, answer)
		}
	}
	for id, body := range n.Requests {
		got, want := n.get(t, "/v1/requests/"+id+"/inclusion"), n.Read("old/"+id+".inclusion")
		if n.restored { // which signs the same tree under a new origin
			_, checkpoint, _ := bytes.Cut(got, []byte("\n\n"))
			if _, err := note.Open(checkpoint, note.VerifierList(e2e.Must(note.NewVerifier(n.Layout.LogKey)))); err != nil || bytes.Equal(got, want) {
				t.Errorf("the inclusion file of %s has its old origin, or is not signed by the log's key: %v", id, err)
			}
			got, want = originAndSignature.ReplaceAll(got, nil), originAndSignature.ReplaceAll(want, nil)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("the inclusion file of %s was\n%s\nand is\n%s", id, want, got)
		}
		if sha256.Sum256(n.submit(t, id, body, 200)) != n.Answers["/v1/requests/"+id] {
			t.Errorf("%s gets another outcome when it is sent again", id)
		}
		n.submit(t, id, strings.Replace(body, `"fraud"`, `"alias"`, 1), 409)
	}
}

// checkNewRequest requires a result of the successor of the version that was active.
func (n *network) checkNewRequest(t *testing.T, m migration) {
	n.call(t, "PUT", "/v1/requests/new", n.newRequest("new"))
	n.outcome(t, "new")
	write(t, n.Path("new.receipt"), n.get(t, "/v1/requests/new/receipt"))
	n.Run(t, 0, nil, "verify new.receipt --id new --model", m.Commitments[n.Commitments["first.onnx"]])
}

func (n *network) checkMigrated(t *testing.T, m migration) {
	if len(m.Versions) != len(published) || len(m.Commitments) != 3 {
		t.Fatalf("the migration says %+v", m)
	}
	lists := map[string][]string{}
	for _, model := range n.AwaitProvers(t, 2).Models {
		for _, version := range model.Versions {
			lists[model.Name] = append(lists[model.Name], version.String())
		}
		if (model.Active == nil) != (model.Name == "alias") {
			t.Errorf("the active version of %s is %v", model.Name, model.Active)
		}
	}
	for _, v := range published {
		old := n.Commitments[v.file]
		i := slices.IndexFunc(m.Versions, func(got migrated) bool {
			return got.Name == v.name && got.Old == old
		})
		got := m.Versions[i]
		if v.file == "refused.onnx" {
			if !strings.Contains(got.Error, "sliceproof.columns") || got.New != "" {
				t.Errorf("of the file that is refused, the migration says %+v", got)
			}
			continue
		}
		// Anybody can compute the new commitment, with the flags that published the old one or with those that are printed.
		for _, flags := range slices.Compact([]string{v.flags, got.Flags}) {
			var computed struct{ Commitment string }
			if n.Run(t, 0, &computed, "model commit", v.file, flags); computed.Commitment != got.New || got.New != m.Commitments[old] || got.New == old {
				t.Errorf("%s %s has the commitment %s, and the migration says %+v", v.file, flags, computed.Commitment, got)
			}
		}
		if !slices.Contains(lists[v.name], old) || !slices.Contains(lists[v.name], got.New) {
			t.Errorf("%s has the versions %v, after %+v", v.name, lists[v.name], got)
		}
	}
	n.Refused(t, "sliceproof store migrate", "model activate fraud", n.Commitments["second.onnx"], "--dir cluster")
	if code, answer := n.call(t, "GET", "/v1/requests/early", ""); code != 404 {
		t.Errorf("a request that was refused is %d %s", code, answer)
	}
	n.checkNewRequest(t, m)
	n.checkOldAnswers(t)

	write(t, n.Path("old.receipt"), n.get(t, "/v1/requests/claim-1/receipt"))
	n.Run(t, 0, nil, "verify old.receipt --inclusion old/claim-1.inclusion --log-key", n.Layout.LogKey, "--model", n.Commitments["first.onnx"])
	var report audit.Report
	all := slices.AppendSeq(slices.Collect(maps.Keys(m.Commitments)), maps.Values(m.Commitments))
	n.Run(t, 0, &report, "audit --dir cluster --checkpoint old/checkpoint --acceptances old/acceptances --model", strings.Join(all, ","))
	if report.Verified != 3 || report.Acceptances != 3 {
		t.Errorf("the audit says %+v", report)
	}
	n.checkTallies(t, report)
	n.Run(t, 0, nil, "fsck --dir cluster")
}

// checkTallies requires the usage and the listing to have the old results too.
func (n *network) checkTallies(t *testing.T, report audit.Report) {
	var usage api.Page[api.Usage]
	e2e.Eventually(t, func() bool {
		code, body := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/usage?from=2000-01-01&to=2200-01-01", "")
		return code == 200 && json.Unmarshal(body, &usage) == nil
	})
	done := 0
	for _, u := range usage.Data {
		done += int(u.Done)
	}
	if listed := n.get(t, "/v1/requests?receipts=true&inclusion=true"); done != report.Verified || !bytes.Contains(listed, []byte(`"id":"claim-1"`)) {
		t.Errorf("the usage is %+v, and the listing %.500s", usage.Data, listed)
	}
}
