package upgrade

// These tests lose the database, and so leave only the bucket to tell which release the storage is of.

import (
	"bytes"
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/e2e"
)

const goOn = "store go-on --dir cluster --accept-loss"

func (n *network) emptyDatabase(t *testing.T) {
	e2e.Check(t, n.storage.Primary.Query(t.Context(), "DROP DATABASE claims WITH (FORCE)"))
	e2e.Check(t, n.storage.Primary.Create(t.Context(), "claims"))
}

func (n *network) billedSeconds(t *testing.T) (sum float64) {
	var usage struct{ Data []api.Usage }
	e2e.Check(t, json.Unmarshal(n.get(t, "/v1/usage?from=2020-01-01&to=2999-01-01"), &usage))
	for _, row := range usage.Data {
		sum += row.CoreSeconds
	}
	return sum
}

func TestAnEarlierReleaseCannotTakeAMigratedBucketOrCutItsBills(t *testing.T) {
	t.Parallel()
	n := unpackFrom(t, featuresArchive, "external", "open")
	n.Run(t, 0, nil, migrate, "--accept-loss")
	n.start(t)
	n.submit(t, "billed?wait=600", claim("billed", 1), 200)
	n.outcome(t, "open")
	n.get(t, "/v1/jobs/open?wait=600")
	billed := n.billedSeconds(t)
	n.stop(t)

	const refusal = "extraneous data"
	old := &e2e.Network{Dir: n.Dir, Program: e2e.Release(t, "0.2.1")}
	n.emptyDatabase(t)
	old.Refused(t, refusal, "restore old/backup --dir cluster --accept-loss")
	n.emptyDatabase(t)
	e2e.Check(t, n.storage.Primary.Load("claims", n.Path("old/open/database.sql")))
	old.Refused(t, refusal, goOn)
	// This release counts the segments before it meets the fence, and can't read one in which an ended job has been filed.
	old.Program = e2e.Release(t, "0.2.0")
	refusedEither := func() {
		out, err := old.Command(t.Context(), goOn).CombinedOutput()
		if err == nil || !regexp.MustCompile(refusal+"|a segment's body is malformed").Match(out) {
			t.Fatalf("0.2.0's go-on: %v, %s", err, out)
		}
	}
	refusedEither()

	n.Run(t, 0, nil, goOn)
	n.Run(t, 0, nil, migrate)
	n.start(t)
	if now := n.billedSeconds(t); now != billed || billed == 0 {
		t.Errorf("the bill was %v core-seconds, and is %v", billed, now)
	}
	n.stop(t)
	n.emptyDatabase(t)
	refusedEither()
	old.Program = e2e.Release(t, "0.2.1")
	old.Refused(t, refusal, goOn) // though this release's go-on has written the keyring again
}

// Its go-on would begin an incarnation with no copies of the open work.
func TestTheLastReleaseCannotGoOnWithoutAMigratedBucketsOpenWork(t *testing.T) {
	t.Parallel()
	n := unpackFrom(t, "testdata/0.3.0.tar.zst", "external", "open")
	n.Run(t, 0, nil, migrate)
	old := &e2e.Network{Dir: n.Dir, Program: e2e.Release(t, "0.3.0")}
	for range 2 { // since this release's go-on writes the keyring again
		n.emptyDatabase(t)
		old.Refused(t, "cannot unmarshal", goOn)
		n.Run(t, 0, nil, goOn)
	}
	n.Run(t, 0, nil, migrate)
	n.start(t)
	n.outcome(t, "open")
}

// The go-on gives the database this release's format, so gateways serve before the migration.
func TestAGoOnFromTheFirstReleasesBucketAloneFreesNoID(t *testing.T) {
	t.Parallel()
	n := unpack(t, "external", "drained")
	n.emptyDatabase(t)
	n.Run(t, 0, nil, goOn)
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster")))}
	gateway := n.Nodes(cluster.Gateway)[0]
	gateway.Argv[0] = e2e.Binary()
	e2e.Check(t, n.Start(gateway.Name))
	checkSpent := func() {
		for id, body := range n.Requests {
			if !bytes.Equal(n.submit(t, id, body, 200), n.outcome(t, id)) {
				t.Errorf("%s gets another outcome when it is sent again", id)
			}
			n.submit(t, id, strings.Replace(body, `"fraud"`, `"alias"`, 1), 409)
		}
	}
	checkSpent()
	n.stop(t)
	n.Run(t, 0, nil, migrate)
	n.checkEncrypted(t)
	n.start(t)
	checkSpent()
}
