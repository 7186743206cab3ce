package importer

// This file holds a large tensor only from the first node that reads it to the last.

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// A constant that a node computes is dropped after its last reader if it has so many bytes. A smaller one may be looked up later, as a shape or a scale.
const leastDropped = 128 << 10

type largeTensors struct {
	*importer
	apart      map[string]*onnx.Tensor // the initializers that are still in the file
	lastReader map[string]*onnx.Node
}

// defineInitializers defines those that are loaded already.
func (im *importer) defineInitializers() *largeTensors {
	l := &largeTensors{im, map[string]*onnx.Tensor{}, map[string]*onnx.Node{}}
	for _, t := range im.graph.Initializers {
		if t.IsApart() {
			l.apart[t.Name] = t
		} else {
			im.values[t.Name] = &constant{Tensor: t}
		}
	}
	for _, n := range im.graph.Nodes {
		for _, name := range n.In {
			l.lastReader[name] = n
		}
	}
	return l
}

func bytesOf(t *onnx.Tensor) int { return t.Len() * t.Type.Size() }

// load defines the initializers that a node is the first to read.
func (l *largeTensors) load(n *onnx.Node) error {
	for _, name := range n.In {
		if l.apart[name] == nil || l.values[name] != nil {
			continue
		}
		if l.budget.loaded += bytesOf(l.apart[name]); l.afford(0) != nil && l.budget.short {
			return ErrNoRoom
		}
		t, err := l.apart[name].Loaded()
		if err != nil {
			return fmt.Errorf("tensor %.80q %w", name, err)
		}
		l.values[name] = &constant{Tensor: t}
		l.budget.keepFree(l.values[name])
	}
	return nil
}

// drop forgets the large constants that no later node reads.
func (l *largeTensors) drop(n *onnx.Node) {
	for _, name := range n.In {
		if c, ok := l.values[name].(*constant); ok && l.lastReader[name] == n && len(c.Data) >= leastDropped {
			if delete(l.values, name); l.apart[name] != nil {
				l.budget.loaded -= len(c.Data)
			}
		}
	}
}
