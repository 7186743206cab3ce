package fleet

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

func TestFalseReportsOfStallsMakeAProverPatientForAWhile(t *testing.T) {
	var p Prover
	for range 100 {
		p.Answered(&Job{Late: true})
	}
	if patience := p.Patience(); patience < 4 || patience > mostPatience*1.001 {
		t.Errorf("after many false reports its patience is %.1f", patience)
	}
	for range 1000 {
		p.Answered(&Job{})
	}
	if patience := p.Patience(); patience != 1 {
		t.Errorf("after many other answers its patience is %.1f", patience)
	}
}

func TestEachLaneHasRoomWhileTheOtherIsFull(t *testing.T) {
	const memory = 8 << 30
	now := time.Unix(1_700_000_000, 0)
	p, _ := new(Fleet).Hear(now, "prover", Offer{Slots: 2, Memory: memory, HostMemory: memory})
	var ordinary []*Job
	for p.HasSlot(service.Ordinary, 1) {
		ordinary = append(ordinary, &Job{Memory: memory / 3, Yields: true})
		p.Start(now, ordinary[len(ordinary)-1])
	}
	inLine := 0
	for ; p.HasSlot(service.InLine, 0) && p.HasMemory(service.InLine, memory/32); inLine++ {
		p.Start(now, &Job{Memory: memory / 32, Lane: service.InLine})
	}
	if inLine != 4 || p.HasMemory(service.InLine, memory/32) {
		t.Errorf("a full prover takes %d in-line tasks, or has memory for more", inLine)
	}
	ordinary[0].Stop(now)
	ordinary[1].Stop(now)
	if !p.HasSlot(service.Ordinary, 0) || !p.HasMemory(service.Ordinary, memory/3*2) || !p.HasMemory(service.InLine, memory/2) {
		t.Error("the room of the ordinary tasks that ended can't be used")
	}
}
