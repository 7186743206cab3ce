package scheduler_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof"
)

func TestPipelinedBatchesAreRightAndALiarAmongTheLegsIsFound(t *testing.T) {
	t.Parallel()
	b := programs.NewMaker(1)
	// A large sum that is only added up again is dear to run, and cheap to prove.
	mostlyPass := func(x model.TensorID) model.TensorID {
		const copies = 1 << 14
		n := b.Shape(x)[0]
		wide := b.Sum(tensor.Shape{copies, n}, tensor.Times(1, tensor.At(x, 1)))
		return b.Narrow(b.Sum(tensor.Shape{n}, tensor.Term{Coef: 1, Summed: []int{copies}, Factors: []tensor.View{tensor.At(wide, 1, 0)}}), n, programs.Signed)
	}
	x := b.Input(32)
	m := b.Finish([]model.TensorID{x}, mostlyPass(b.Dense(mostlyPass(b.Dense(x, 32)), 32)))
	r := newRig(t, roomy)
	r.publish("sums", published{m, must(proof.Compile(t.Context(), m, []int{2}, nil))})
	r.startProver("prover-1", "")
	r.startProver("prover-2", "")
	r.within = 10 * time.Second
	// A batch that has no time to spare is never pipelined, and under the race detector one takes longer than that.
	score := func() {
		began := time.Now()
		r.results(r.acceptFor("sums", 16, began))
		if took := time.Since(began); took > r.within {
			r.within = 3 * took
		}
	}
	fromWitness := regexp.MustCompile(`(?m)kept_witnesses_total [1-9]`)
	r.eventually("each prover has proved a slice from its leg's witness", func() bool {
		score()
		return fromWitness.MatchString(r.scrape("prover-1")) && fromWitness.MatchString(r.scrape("prover-2"))
	})

	r.stop("prover-1")
	r.startProver("prover-1", "lie=1")
	r.eventually("the liar is found out", func() bool {
		score()
		return r.log.count("prover cheated", "prover=prover-1") > 0
	})
	if r.log.count("prover cheated") != r.log.count("prover cheated", "prover=prover-1") {
		t.Error("an honest prover was blamed")
	}
}
