package proof

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
)

// An Estimate is a prediction of what one batch costs.
type Estimate struct {
	Rows        int     `json:"rows"`
	Slices      int     `json:"slices"`
	Length      int     `json:"length,omitempty"` // the class of length, if the model has those
	CoreSeconds float64 `json:"core_seconds"`     // of the forward pass and every proof, with a stack and a seal of its own
	Memory      int64   `json:"task_memory"`      // of the largest task
}

// EstimateCosts predicts the cost of each class of each cut that Compile would make.
// It makes no keys, and so takes a fraction of the time.
func EstimateCosts(ctx context.Context, m *model.Model, cuts []int) ([]Estimate, error) {
	var plans []*plan
	for _, program := range m.Programs() {
		own, err := newPlans(m, program, lower.NewCompiler(program), cuts, sizeClasses)
		if err != nil {
			return nil, err
		}
		plans = append(plans, own...)
	}
	var classes []class
	for _, p := range plans {
		for _, keys := range p.Classes {
			classes = append(classes, class{p, keys})
		}
	}
	manifest := Manifest{plans: plans}
	estimates := make([]Estimate, len(classes))
	parallel.For(len(estimates), func(i int) {
		c := classes[i]
		e := Estimate{Rows: c.Rows, Slices: len(c.Slices), Length: c.Length, CoreSeconds: manifest.At(c.Length).RunCost(c.Rows).CoreSeconds}
		for node := 0; node < len(c.Tree) && ctx.Err() == nil; node++ {
			if kind := c.Tree[node].Kind; kind == Join || kind == LastJoin {
				c.shapeCircuit(node)
			}
			cost := c.taskCost(node)
			e.CoreSeconds, e.Memory = e.CoreSeconds+cost.CoreSeconds, max(e.Memory, cost.Memory)
		}
		e.CoreSeconds += SizeFor(c.units()).Seal.CoreSeconds
		estimates[i] = e
	})
	return estimates, ctx.Err()
}
