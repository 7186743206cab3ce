package proof

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/receipt"
)

// An Estimate is a prediction of what one batch costs the provers.
type Estimate struct {
	Rows        int     `json:"rows"`
	CoreSeconds float64 `json:"core_seconds"` // of the forward pass and every proof
	Memory      int64   `json:"task_memory"`  // of the largest task
}

// EstimateCosts predicts the cost of each size of batch that Compile would allow.
// It makes no keys, and so takes a fraction of the time.
func EstimateCosts(ctx context.Context, m *model.Model, slices int) ([]Estimate, error) {
	p := newPlan(m, max(slices, 1))
	if err := p.addClasses(sizeClasses); err != nil {
		return nil, err
	}
	manifest := Manifest{card: &receipt.Card{Parameters: m.Parameters()}, plan: *p}
	estimates := make([]Estimate, len(p.Classes))
	parallel.For(len(estimates), func(i int) {
		c := class{p, p.Classes[i]}
		e := Estimate{Rows: c.Rows, CoreSeconds: manifest.RunCost(c.Rows).CoreSeconds}
		for node := 0; node < len(p.Tree) && ctx.Err() == nil; node++ {
			if kind := p.Tree[node].Kind; kind == Join || kind == Root {
				c.shapeCircuit(node)
			}
			cost := c.taskCost(node)
			e.CoreSeconds, e.Memory = e.CoreSeconds+cost.CoreSeconds, max(e.Memory, cost.Memory)
		}
		estimates[i] = e
	})
	return estimates, ctx.Err()
}
