//go:build linux

package histories

// This file has the steps that write a locked backup, and come back from one. Every other restore may draw such a backup too.

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type lockedBackup struct {
	// bucketFolder is the one that is being updated, and bucketStep the step of its last update.
	bucketFolder string
	bucketStep   int
	// front is the stores' way to a backup that they were restored from.
	front *servers.Front
}

// backUpToBucket must be refused only if the cluster has gone back since the last update.
func (w *world) backUpToBucket() {
	if w.release != "" {
		w.backUp()
		return
	}
	b := w.snapshot("")
	command := func() []any {
		return []any{"backup --lock 1h --out", w.locked.Folder(w.bucketFolder), "--cache", w.Path(fmt.Sprint("cache-", w.random.IntN(2))), w.dir()}
	}
	if w.bucketFolder != "" && w.bucketStep <= w.wentBack {
		if _, err := w.run(*patience, command()...); err != nil && strings.Contains(err.Error(), "keep it") {
			w.note("the folder %s is refused", w.bucketFolder)
			w.bucketFolder = ""
		}
	}
	if w.bucketFolder == "" {
		w.bucketFolder = fmt.Sprint(w.seed, "-", w.steps)
	}
	w.persist(command()...)
	b.folder = fmt.Sprint(w.locked.Folder(w.bucketFolder), " --as-of ", time.Now().Format(time.RFC3339Nano))
	if w.bucketStep, w.backups = w.steps, append(w.backups, b); w.toss() {
		w.note("and every name is written over and deleted")
		e2e.Check(w.t, w.locked.Wipe(w.t.Context(), w.bucketFolder+"/"))
	}
}

// restoreFromBucket may take the stores back to any update.
func (w *world) restoreFromBucket() {
	isFolder := func(b snapshot) bool { return !history.IsBucket(b.folder) }
	if w.toss() || !slices.ContainsFunc(w.backups, func(b snapshot) bool { return !isFolder(b) }) {
		w.backUpToBucket()
		w.steps++
		w.scoreRound()
	}
	if w.release != "" {
		w.restoreStores()
		return
	}
	b := pick(w, slices.DeleteFunc(slices.Clone(w.backups), isFolder))
	w.note("the backup of step %d", b.step)
	b.folder = w.perhapsHeld(b.folder)
	w.restoreAll(b)
}

// perhapsHeld may return another way to a backup, by which the stores can read single results, but can copy none back until the next checkup.
func (w *world) perhapsHeld(backup string) string {
	if w.database != "" || w.random.IntN(3) == 0 {
		return backup
	}
	if w.front == nil {
		w.front = e2e.Must(w.storage.Bucket.StartFront("127.0.0.1"))
		w.t.Cleanup(func() { w.front.Close() })
	}
	w.note("and the results stay in the backup")
	w.front.Set(servers.NoWholePacks)
	endpoint := func(url string) string { return url[strings.Index(url, "?"):] }
	return strings.Replace(backup, endpoint(w.locked.URL), endpoint(w.front.URL), 1)
}

func (w *world) awaitCopiedBack() {
	if w.front != nil {
		w.front.Set(servers.Faithful)
	}
	w.await(func() error {
		if code, status := w.Call(w.Layout.AdminToken, "GET", w.Layout.Gateways[0]+"/v1/admin/status", ""); code != 200 || bytes.Contains(status, []byte("in_backup")) {
			return fmt.Errorf("the results are not copied back: %s", status)
		}
		return nil
	})
}

// loseEverything keeps only the locked backup and the master key, and perhaps the operator's files. It goes on with either kind of storage.
func (w *world) loseEverything() {
	if w.backUpToBucket(); w.release != "" {
		return
	}
	w.comeBackFrom(w.backups[len(w.backups)-1].folder)
}

func (w *world) comeBackFrom(backup string) {
	old := w.Rig
	w.kill(w.Layout.Nodes...)
	for _, node := range w.Layout.Nodes {
		e2e.Check(w.t, os.RemoveAll(node.Data))
	}
	flags := pick(w, []string{"--tenants 0 " + w.masterKey.flag(), "--tenants 2 " + w.masterKey.flag(), "--from " + w.folder})
	keep := pick(w, []string{"", "--keep-tokens"})
	e2e.Check(w.t, old.Close())
	w.Rig = newRig()
	w.layOut(w.toss(), flags)
	w.note("its database is %q; %s %s", w.database, flags, keep)
	w.persistUnless("holds something newer", "restore --accept-loss", w.dir(), w.perhapsHeld(backup), keep)
	w.start(w.load()...)
	for _, tenant := range w.tenants {
		if t := w.tokens[tenant]; keep == "" {
			w.expectRevoked(tenant)
			w.tokens[tenant] = token{name: tenant, secret: w.Layout.Tenants[tenant]}
		} else if t.name == tenant {
			w.tokens[tenant] = token{name: tenant + ".kept", secret: t.secret}
		}
	}
	w.awaitReady()
	w.backups, w.copies, w.bucketFolder = nil, nil, ""
	w.backUp()
}
