package importer

// This file is the one rule for what a card may show of its file (models.md, "What is public"). It judges each file
// after its import, so it holds for every kind of file, and for whatever prepare writes.
//
// On the way in, a card may show scalers, imputers, encoders, limits and the edges of bins. It may not show the weights of
// a sum, as PCA's axes are, the rows of a table, as quantiles are, or points that a request is compared with.

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/receipt"
)

var errNotSecret = fmt.Errorf("%w: its card, which is in every receipt, would show", ErrUnfit)

// A few numbers may be a formula's own, or be alike by chance.
const fewShown = 2

func checkSecrecy(g *onnx.Graph, inputs []receipt.Port) error {
	s := &survey{graph: g, mixes: trees.Has(g) && !g.Floats, constants: map[string][]*onnx.Tensor{}, values: map[string]cardValue{},
		seen: map[*onnx.Tensor]bool{}, folded: map[*onnx.Tensor]bool{}, shown: shownNumbers(inputs), weights: map[float32]bool{}, points: map[string]int{}}
	for _, t := range g.Initializers {
		s.constants[t.Name] = union(nil, []*onnx.Tensor{t})
	}
	for _, v := range g.Inputs {
		s.values[v.Name] = cardValue{root: v.Name}
	}
	for _, n := range g.Nodes {
		switch s.add(n); {
		case len(s.weights) > fewShown:
			return fmt.Errorf("%w the weights or the table of node %.80q (%s): pass the model to sliceproof.prepare, which keeps them secret", errNotSecret, nameOf(n), n.Op)
		case s.mostPoints > fewShown:
			return fmt.Errorf("%w the points from which it measures distances, such as training rows (node %.80q): "+
				"prove it in floats, as sliceproof.prepare does by default", errNotSecret, nameOf(n))
		}
	}
	return nil
}

// PublicNumbers counts the numbers that the stages of some ports show, other than round ones.
func PublicNumbers(ports []receipt.Port) int { return len(shownNumbers(ports)) }

func shownNumbers(ports []receipt.Port) map[float32]bool {
	shown := map[float32]bool{}
	for _, p := range ports {
		for _, r := range append([]receipt.Reading{{Stages: p.Stages}}, p.Readings...) {
			for _, s := range r.Stages {
				for _, v := range s.Values {
					if !isRound(v) {
						shown[magnitudeOf(v)] = true
					}
				}
			}
		}
	}
	return shown
}

func isRound(v float64) bool { return v*1024 == math.Trunc(v*1024) }

func magnitudeOf(v float64) float32 { return float32(math.Abs(v)) }

// A survey follows the values that the card computes, from the inputs to the proof.
type survey struct {
	graph     *onnx.Graph
	mixes     bool                      // whether the card can combine several values of a request, as it does before trees
	constants map[string][]*onnx.Tensor // the file's floats that each constant is made of
	values    map[string]cardValue
	seen      map[*onnx.Tensor]bool // as weights
	folded    map[*onnx.Tensor]bool // into other constants, so that the card doesn't have their own numbers

	shown, weights map[float32]bool // the card's numbers, and those of them that are weights
	points         map[string]int   // by the root whose distance from them is taken
	mostPoints     int
}

type cardValue struct {
	root   string         // the earliest value that this one only reshapes, casts or shifts
	gains  []*onnx.Tensor // by which it has just been multiplied
	shifts []*onnx.Tensor // which have just been added to it
}

var keepsValues = []string{"Identity", "Cast", "Neg", "Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose", "Expand"}

func (s *survey) add(n *onnx.Node) {
	var constants []*onnx.Tensor
	var x cardValue // all that the operands carry
	terms := 0
	for _, name := range n.In {
		constants = union(constants, s.constants[name])
		if v, ok := s.values[name]; ok {
			x, terms = cardValue{v.root, union(x.gains, v.gains), union(x.shifts, v.shifts)}, terms+1
		}
	}
	if terms == 0 {
		for _, t := range constants {
			s.folded[t] = s.folded[t] || !slices.Contains(keepsValues, n.Op) && !slices.Contains(movesOnly, n.Op) && n.Op != "Gather"
		}
		for _, name := range n.Out {
			s.constants[name] = constants
		}
		return
	}
	y := cardValue{root: n.Out[0]}
	switch {
	case strings.Contains(n.Op, "uantize") || strings.HasPrefix(n.Op, "TreeEnsemble") || n.Op == "Shape" || n.Op == "Identity" && s.graph.Floats:
		return
	case slices.Contains(keepsValues, n.Op):
		y = x
	case slices.Contains(movesOnly, n.Op):
		y.gains, y.shifts = x.gains, x.shifts
	case n.Op == "MatMul":
		s.addWeights(constants)
	case n.Op == "Gather" || n.Op == "ArrayFeatureExtractor":
		s.addWeights(s.constants[n.In[0]])
		y.gains = x.gains
	case slices.Contains([]string{"Abs", "Pow", "ReduceSumSquare", "ReduceL1", "ReduceL2"}, n.Op) || n.Op == "Mul" && n.In[0] == n.In[1]:
		s.addPoints(x)
	case n.Op == "Mul":
		y.gains = union(x.gains, constants)
	case terms == 1 && (n.Op == "Add" || n.Op == "Sub"):
		y = cardValue{root: x.root, shifts: constants}
	case slices.Contains([]string{"Add", "Sub", "Sum", "Mean", "ReduceSum", "ReduceMean"}, n.Op):
		s.addWeights(x.gains)
	}
	for _, name := range n.Out {
		s.values[name] = y
	}
}

func (s *survey) addWeights(tensors []*onnx.Tensor) {
	for _, t := range tensors {
		for i := 0; s.mixes && !s.seen[t] && i < t.Len(); i++ {
			isListed := t.Len() > fewShown && t.At(i) != 0 // Only a lone round number passes for a formula's own.
			if v := magnitudeOf(t.At(i)); s.shown[v] || isRound(t.At(i)) && isListed || s.folded[t] && !isRound(t.At(i)) && len(s.shown) > fewShown {
				s.weights[v] = true
			}
		}
		s.seen[t] = true
	}
}

// addPoints counts the points from which x is the offset. A single round number, as in |age - 40|, is a formula's own.
func (s *survey) addPoints(x cardValue) {
	most := 0
	for _, t := range x.shifts {
		switch {
		case t.Len() == 0 || t.Len() == 1 && isRound(t.At(0)):
		case s.mixes && len(t.Dims) > 1:
			most = max(most, t.Len()/t.Dims[len(t.Dims)-1])
		default:
			most = max(most, 1)
		}
	}
	s.points[x.root] += most
	s.mostPoints = max(s.mostPoints, s.points[x.root])
}

// union keeps only the first few, so that a hostile graph can't make the lists long.
func union(a, b []*onnx.Tensor) []*onnx.Tensor {
	const most = 64
	for _, t := range b {
		if t.Type.IsFloat() && len(a) < most && !slices.Contains(a, t) {
			a = append(a, t)
		}
	}
	return a
}
