package server_test

// In these tests every store has lost one file, and a backup must still have all the rest.

import (
	"fmt"
	"testing"
)

// loseEverywhere returns a backup that is taken after the loss, and names it.
func (d *drill) loseEverywhere(file, words string) (backup string) {
	d.awaitRedundant()
	for i := range d.nodes {
		d.lose(i, file)
	}
	backup = d.t.TempDir()
	d.refuses(d.takeBackup(backup), words)
	return backup
}

// restoreWithLoss gives up what the backup lacks.
func (d *drill) restoreWithLoss(backup string) {
	d.stop(d.all()...)
	d.refuses(d.restore(backup, false, d.all()...), "--accept-loss")
	check(d.restore(backup, true, d.all()...))
	d.start(d.all()...)
	d.giveUp()
	d.awaitRedundant()
}

func TestASegmentThatNoStoreHasCostsABackupOnlyItself(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	for _, id := range []string{"first", "lost", "last"} {
		d.decide(id, "proof")
	}
	d.restoreWithLoss(d.loseEverywhere("archive/segments/000000/000000002.seg", "segment 2,"))
	d.expect("last", "proof")
	d.expectGivenUp("lost", 2)
}

func TestAPieceThatNoStoreHasCostsABackupOnlyItsJob(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	job := d.acceptJob("night")
	d.decide("kept", "proof")
	d.restoreWithLoss(d.loseEverywhere(fmt.Sprintf("archive/pieces/%x", job.Pieces[0].Hash), "lost a piece"))
	d.expect("kept", "proof")
}
