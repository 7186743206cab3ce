package proof

import (
	"fmt"
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// BenchmarkCountDegrees counts what verifying the 60M model's slices would take in degree 6.
// The tuner and the verifier are the real ones. What the verifier hashes of the extension,
// which is its transcript and the later oracles' rows, is then counted half as much again.
func BenchmarkCountDegrees(*testing.B) {
	defer func(bits float64) { whir.Limbs, whir.FieldBits = 4, bits }(whir.FieldBits)
	p := newPlan(large(), 64)
	for _, rows := range []int{16, 4096} {
		for _, v := range []struct{ limbs, johnson int }{{4, 0}, {6, 0}, {6, 128}} {
			whir.Limbs, whir.FieldBits = v.limbs, float64(v.limbs)*math.Log2(field.P)
			treeGoal.First.Johnson = v.johnson
			c := p.newClass(rows)
			treeGoal.First.Johnson = 0
			var hashes, gates, encoded, work int
			for node := range c.Slices {
				k := c.sliceKey(node)
				h, g := circuit.Record(nil, func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
					s := readSpan(m, c.Tree[node].Links)
					c.verify(m, node, s)
					return s.model
				}).Size()
				base, vars := 0, k.Opening.LogRows // hashes that have nothing of the extension
				for i, o := range k.Opening.Oracles {
					vars -= o.Fold
					tree := o.Queries*(vars+o.LogRate-o.Strata) + 1<<o.Strata - 1
					work += 1<<o.QueryGrind + max(1, o.Fold)<<o.FoldGrind
					if i > 0 {
						base, encoded = base+tree, encoded+v.limbs<<(o.Fold+vars+o.LogRate)
						continue
					}
					for _, l := range c.layouts(node) {
						base += tree + o.Queries*((l.Words()+1)/2)
					}
				}
				hashes, gates = hashes+base+(h-base)*v.limbs/4, gates+g
			}
			n := len(c.Slices)
			fmt.Printf("rows %d, %+v, a slice: %d hashes and %d gates to verify, %d elements in later oracles, %d hashes of grinding; %v\n",
				rows, v, hashes/n, gates/n, encoded/n, work/n, c.Keys[3].Opening)
		}
	}
}
