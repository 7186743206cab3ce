package server_test

import (
	"testing"
	"time"
)

// The two that go on voting are a majority, but can't talk. Each has a later log than the one that restarts.
func TestOneCutLinkAndOneRestartStopNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	d.kill(2)
	d.decide("before", "a result")
	d.part(0, 1)
	d.start(2)
	d.expectAcceptance("during", time.Minute)
	d.decide("after", "another")
	d.expect("before", "a result")
}

func TestOneCutLinkAndOneEmptyDiskStopNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	d.wipe(2)
	d.decide("before", "a result")
	d.acceptJob("night")
	d.part(0, 1)
	d.start(2)
	d.expectAcceptance("during", patience)
	if pieces := d.files(2, pieceFiles); len(pieces) != 2 {
		t.Errorf("it votes with the pieces %v", pieces)
	}
	d.decide("after", "another")
	d.network.parted.Clear()
	d.awaitRedundant()
	d.expect("before", "a result")
	d.expect("after", "another")
}
