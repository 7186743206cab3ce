//go:build linux

package histories

// This file has the steps that lose every copy of a blob, and give it up.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// headings returns those of the segments after one.
func (w *world) headings(after uint64) []store.Heading {
	stores, closeStores := w.connect()
	defer closeStores()
	head := e2e.Must(stores.Head(w.t.Context()))
	return e2e.Must(stores.Headings(w.t.Context(), after+1, int(min(head-after, store.MaxHeadings))))
}

// loseSegments takes those of some new results, and perhaps of a filing. A copy or a backup may have them, and later ones may follow.
func (w *world) loseSegments() {
	if w.release != "" {
		return
	}
	before, earlier := uint64(len(w.headings(0))), maps.Clone(w.kept)
	if w.scoreRound(); w.random.IntN(3) == 0 {
		w.endManyJobs()
	}
	lost := w.headings(before)
	var theirs []request
	for r := range w.kept {
		if _, had := earlier[r]; !had {
			theirs = append(theirs, r)
		}
	}
	w.note("segments %d to %d", before+1, before+uint64(len(lost)))
	if w.steps++; w.toss() {
		w.keepCopies()
		w.backUp()
	}
	if w.steps++; w.toss() {
		w.scoreRound()
	}
	w.awaitReady()
	w.crash()
	withHeaders, withIndex := w.toss(), w.random.IntN(6)
	for _, h := range lost {
		w.deleteObjects(blobs.BodyName(h.Body))
		if withHeaders {
			w.deleteObjects(blobs.SegmentName(h.Head()))
		}
		w.deleteFiles(fmt.Sprintf("archive/*/*/%09d.seg", h.Number), "archive/staged/*")
	}
	if withIndex < len(w.stores()) {
		w.note("and the index of %s", w.stores()[withIndex].Name)
		e2e.Check(w.t, os.RemoveAll(filepath.Join(w.stores()[withIndex].Data, "archive/index")))
	}
	w.giveUp()
	for _, r := range theirs {
		w.kept[r] = outcome{step: w.kept[r].step, result: w.kept[r].result, lost: true}
	}
}

// losePiece takes that of a job which no prover has seen.
func (w *world) losePiece() {
	if w.release != "" {
		return
	}
	provers := w.Nodes(cluster.Prover)
	for _, prover := range provers {
		e2e.Must(w.Freeze(prover.Name))
	}
	r := request{pick(w, w.tenants), fmt.Sprint(idPrefix, len(w.sent)), true}
	code, answer := w.as(r.tenant, "").send(r, w.steps)
	if code != 202 && code != 429 {
		w.t.Fatalf("%v is not accepted: %d %s", r, code, answer)
	}
	w.crash()
	w.kill(provers...)
	w.start(provers...)
	if code == 429 {
		w.restart()
		w.awaitReady()
		return
	}
	w.deleteObjects(blobs.PieceFolder)
	w.deleteFiles("archive/pieces/*")
	w.giveUp()
	w.sent, w.kept[r] = append(w.sent, r), outcome{step: w.steps, lost: true, perhaps: true} // since only the ledger has its record
	if code, answer := w.as(r.tenant, "").read(r, 0); code != 410 {
		w.t.Fatalf("the job that was given up gets %d %s", code, answer)
	}
}

func (w *world) deleteObjects(prefix string) {
	if w.database != "" {
		e2e.Check(w.t, w.storage.Bucket.Delete(w.t.Context(), w.objects()+prefix, func(string) bool { return true }))
	}
}

func (w *world) deleteFiles(patterns ...string) {
	for _, node := range w.stores() {
		for _, pattern := range append(patterns, "set-aside") {
			for _, path := range e2e.Must(filepath.Glob(filepath.Join(node.Data, pattern))) {
				e2e.Check(w.t, os.RemoveAll(path))
			}
		}
	}
}

// giveUp starts a cluster that has lost something. The command must refuse while a store is away.
func (w *world) giveUp() {
	w.restart()
	if w.database == "" && w.toss() {
		w.await(func() error {
			if _, err := w.run(*patience, "store give-up", w.dir()); err == nil || !strings.Contains(err.Error(), "add --accept-loss") {
				return fmt.Errorf("without the flag, giving up ends with %v", err)
			}
			return nil
		})
		away := pick(w, w.stores())
		w.kill(away)
		_, err := w.run(*patience, "store give-up --accept-loss", w.dir())
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
			w.t.Fatalf("while %s is away, giving up ends with %v", away.Name, err)
		}
		w.start(away)
	}
	w.persist("store give-up --accept-loss", w.dir())
	w.losses++
	w.kill(w.Nodes(cluster.Gateway)...) // which would otherwise take some seconds to read the keyring
	w.start(w.Nodes(cluster.Gateway)...)
	w.awaitReady()
}
