package logup

import (
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/transcript"
)

// Prove sends each list's sum and reduces it to the list's leaves. It returns
// the point at which the caller must open each list.
func Prove(t *transcript.Prover, alpha field.Ext, lists []List) [][]field.Ext {
	var memory arena.Arena
	defer memory.Release()

	shapes := make([]Shape, len(lists))
	trees := make([]*tree, len(lists))
	for j, l := range lists {
		trees[j] = newTree(&memory, l, alpha)
		shapes[j] = trees[j].Shape
	}
	build(trees)

	claims := make([][]field.Ext, len(lists))
	for j, tr := range trees {
		g := tr.top()
		claims[j] = []field.Ext{g[p0].Mul(g[q1]).Add(g[p1].Mul(g[q0])), g[q0].Mul(g[q1])}
		t.Send(claims[j]...)
	}

	points := make([][]field.Ext, len(lists))
	above := make([]gate, len(lists)) // each tree's tables, as last sent
	var z []field.Ext
	for active := below(shapes, 0); len(active) > 0; active = below(shapes, len(z)) {
		lambda := t.Challenge()
		var parents, left []field.Ext
		l := layerSum{z: z, lambda: lambda, lambdaInv: lambda.Inv()}
		for _, j := range active {
			parents = append(parents, claims[j]...)
			l.trees, left = append(l.trees, trees[j]), append(left, above[j][p0], above[j][q0])
		}
		l.left = poly.Horner(left, lambda)
		point := sumcheck.ProveWeighted(t, z, poly.Horner(parents, lambda), l.round)

		children := l.finish(point)
		for i, tr := range l.trees {
			t.Send(children[i][tr.firstTable(len(z)):]...)
		}

		mu := t.Challenge()
		z = append([]field.Ext{mu}, point...)
		for i, j := range active {
			c := children[i]
			claims[j] = []field.Ext{poly.Lerp(c[p0], c[p1], mu), poly.Lerp(c[q0], c[q1], mu)}
			points[j], above[j] = z, c
		}
	}
	return points
}
