package deploy

import (
	"os"
	"testing"
)

func TestEveryCopyOfTheFolderHasOneBackupKey(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	if first, second := copyOf(t, dir), copyOf(t, dir); !must(BackupKey(first)).Equal(must(BackupKey(second))) {
		t.Error("two copies sign with different keys")
	}
}

// The cluster's folder is of a release that drew no key. It gets one after a backup has run from a copy.
func TestAStandInOutlastsItsCopyOfTheFolder(t *testing.T) {
	dir, memory := t.TempDir(), t.TempDir()
	must(Init(dir, smallPlan))
	must(0, os.Remove(backupKeyPath(dir)))
	old := copyOf(t, dir)
	standIn := must(BackupKey(old))
	must(StandInKeys(old, memory))
	must(0, DrawBackupKey(dir))
	fresh := copyOf(t, dir)
	if earlier := must(StandInKeys(fresh, memory)); len(earlier) != 1 || !earlier[0].Equal(standIn) || !must(BackupKey(fresh)).Equal(must(BackupKey(dir))) {
		t.Errorf("the fresh copy has %d earlier keys, or not the cluster's", len(earlier))
	}
}
