package upgrade

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// scores returns the outputs of a new request, and the version that gave them.
func (c *tenant) scores(id string) (outputs, version string) {
	var outcome struct {
		Outputs json.RawMessage
		Version string `json:"model_commitment"`
	}
	e2e.Check(c.t, json.Unmarshal([]byte(c.insist(200, "PUT", "requests/"+id+"?wait=5", claim(id, 1))), &outcome))
	return string(outcome.Outputs), outcome.Version
}

func TestTheStopReusesWhatWasPreparedBesideTheOldCluster(t *testing.T) {
	onBothStorages(t, func(t *testing.T, storage string) {
		release, uncorrected := "0.2.0", "--uncorrected"
		if strings.HasPrefix(storage, "--stores") {
			release, uncorrected = "0.2.1", ""
		}
		n := e2e.StartProgram(t, e2e.Release(t, release), storage)
		next, c := &e2e.Network{Dir: n.Dir, Program: e2e.NextProtocol()}, &tenant{Network: n, t: t}
		retired, old := publish(t, n, "fraud", 1), publish(t, n, "fraud", 2)
		var misread struct{ Commitment string } // by 0.2.0, in the eyes of this release
		write(t, n.Path("misread.onnx"), ofBytes("LayerNormalization", 4, "gain"))
		n.Run(t, 0, &misread, "model publish misread.onnx --slices 1 --name misread --dir cluster")

		var prepared, m migration
		next.Run(t, 0, &prepared, migrate, "--prepare")
		before, version := c.scores("before")
		if len(prepared.Commitments) != 3 || version != old {
			t.Fatalf("it prepared %v, and the old cluster serves %s", prepared.Commitments, version)
		}
		late := publish(t, n, "late", 3)
		n.Run(t, 0, nil, "model retire fraud --dir cluster", retired)
		for _, command := range []string{"fsck --dir cluster", "backup --dir cluster --out backup", "fsck backup"} {
			n.Run(t, 0, nil, command)
		}

		e2e.Check(t, n.Close())
		next.Refused(t, "run `sliceproof store migrate`", "up --dir cluster")
		var notes bytes.Buffer
		command := next.Command(t.Context(), migrate)
		command.Stderr = &notes
		e2e.Check(t, json.Unmarshal(e2e.Must(command.Output()), &m))
		if strings.Count(notes.String(), "compiling") != 1 || !strings.Contains(notes.String(), "compiling late") {
			t.Errorf("the stop says: %s", &notes)
		}
		unneeded := prepared.Commitments[retired]
		delete(prepared.Commitments, retired)
		if prepared.Commitments[late] = m.Commitments[late]; !maps.Equal(prepared.Commitments, m.Commitments) {
			t.Errorf("it prepared %v, and made %v", prepared.Commitments, m.Commitments)
		}
		upgrade(t, n, next.Program)
		if after, version := c.scores("after"); after != before || version != m.Commitments[old] || version == old {
			t.Errorf("%s gave %s, and %s gives %s", old, before, version, after)
		}
		var computed struct{ Commitment string }
		if n.Run(t, 0, &computed, "model commit fraud.onnx --slices 2"); computed.Commitment != m.Commitments[old] {
			t.Errorf("anybody would compute %s for the version that is now %s", computed.Commitment, m.Commitments[old])
		}
		if n.Run(t, 0, &computed, "model commit misread.onnx --slices 1", uncorrected); computed.Commitment != m.Commitments[misread.Commitment] {
			t.Errorf("nobody can compute the commitment %s", m.Commitments[misread.Commitment])
		}
		if n.Run(t, 0, &computed, "model publish misread.onnx --slices 1 --name misread --dir cluster"); computed.Commitment != m.Commitments[misread.Commitment] {
			t.Errorf("a file that is published again becomes %s", computed.Commitment)
		}
		graphOf := func(version string) string {
			var card struct{ Graph string }
			e2e.Check(t, json.Unmarshal([]byte(c.insist(200, "GET", "models/"+version+"/card", "")), &card))
			return card.Graph
		}
		if was := graphOf(misread.Commitment); was == "" || graphOf(computed.Commitment) != was {
			t.Error("a version computes something else than it did")
		}
		checkWeightsAreDeleted(t, n, unneeded)
		n.Run(t, 0, nil, "fsck --dir cluster")
	})
}

func checkWeightsAreDeleted(t *testing.T, n *e2e.Network, version string) {
	operator := e2e.Must(deploy.LoadAdmin(n.Path("cluster")))
	stores, closeStores, err := connect.Store(operator, e2e.Must(rpc.LoadOperator(operator)))
	e2e.Check(t, err)
	defer closeStores()
	if !e2e.Must(stores.Catalog(t.Context())).Lives[store.Digest(e2e.Must(hex.DecodeString(version)))].Gone() {
		t.Error("the weights of a retired version are kept, under the successor that was prepared for it")
	}
}
