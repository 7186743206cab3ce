package fleet

import "testing"

func TestFalseReportsOfStallsMakeAProverPatientForAWhile(t *testing.T) {
	var p Prover
	for range 100 {
		p.Answered(&Job{Stalled: true})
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
