package lower

import (
	"encoding/binary"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// leafTables is what a key lists of a forest. Where a tree has fewer leaves than another, its tables hold zeros.
type leafTables struct {
	values           *tensor.Array // by target, tree and leaf
	targets          *tensor.Array // by output, target and tree: 1 if that is where the value goes
	numbers, offsets *tensor.Array // by condition, tree and leaf
	tape
}

// A tape is a set of integers, its marks, that stands for all of a forest's conditions. Each condition has an
// offset such that, for every x in its feature's range, x is in its set if and only if x + offset is a mark.
//
// Sets that are shifts of one another share a stretch of the tape, so all of a forest's thresholds take two.
type tape struct {
	marks []int32
	rows  []int32 // by place on the tape, the number of its mark
}

// maxTape bounds a tape's length, and is far below p.
const maxTape = 1 << 24

// A stretch stands for the shifts of one set. Its first edge, if it has any, is at 0.
type stretch struct {
	set    model.Set
	reach  tensor.Range // all that its conditions can ask about
	origin int64        // the place on the tape that stands for 0
}

func listLeaves(f *model.Forest, features *model.Tensor, outputs int) (*leafTables, error) {
	trees := len(f.Trees)
	values, targets := make([]int32, f.Width*trees*f.Leaves), make([]int32, outputs*f.Width*trees)
	numbers := make([]int32, f.Depth*trees*f.Leaves)
	offsets, stretchAt := make([]int32, len(numbers)), make([]int32, len(numbers))
	var s stretches
	for t, tree := range f.Trees {
		for w, target := range tree.Targets {
			copy(values[(w*trees+t)*f.Leaves:], tree.Values[w])
			targets[(target*f.Width+w)*trees+t] = 1
		}
		tree.Boxes(func(leaf int, box []model.Condition) {
			if len(box) == 0 {
				box = []model.Condition{{Set: model.Set{model.Lowest}}}
			}
			for d := range f.Depth {
				c, at := box[d%len(box)], (d*trees+t)*f.Leaves+leaf // a short box repeats itself
				numbers[at] = int32(c.Feature + 1)
				stretchAt[at], offsets[at] = s.add(c.Set, features.RangeOf(c.Feature, features.Shape[0]))
			}
		})
	}
	tape, err := s.layOut()
	if err != nil {
		return nil, err
	}
	for at, number := range numbers {
		if number > 0 {
			offsets[at] += int32(s.list[stretchAt[at]].origin)
		}
	}
	conditions := tensor.Shape{f.Depth, trees, f.Leaves}
	return &leafTables{
		values:  tensor.Ints(tensor.Shape{f.Width, trees, f.Leaves}, values),
		targets: narrowest(tensor.Shape{outputs, f.Width, trees}, targets),
		numbers: narrowest(conditions, numbers), offsets: tensor.Ints(conditions, offsets), tape: tape,
	}, nil
}

type stretches struct {
	list   []stretch
	byKey  map[string]int32
	buffer []byte
}

// add returns a set's stretch, and the shift that takes the set there.
func (s *stretches) add(set model.Set, feature tensor.Range) (at, shift int32) {
	edges := set.Finite()
	if len(edges) > 0 {
		shift = -edges[0]
	}
	s.buffer = append(s.buffer[:0], byte(len(set)-len(edges)))
	for _, edge := range edges {
		s.buffer = binary.LittleEndian.AppendUint32(s.buffer, uint32(edge+shift))
	}
	reach := tensor.Range{Lo: feature.Lo + int64(shift), Hi: feature.Hi + int64(shift)}
	at, known := s.byKey[string(s.buffer)]
	if !known {
		shifted := append(model.Set{}, set[:len(set)-len(edges)]...)
		for _, edge := range edges {
			shifted = append(shifted, edge+shift)
		}
		if s.byKey == nil {
			s.byKey = map[string]int32{}
		}
		at = int32(len(s.list))
		s.byKey[string(s.buffer)], s.list = at, append(s.list, stretch{set: shifted, reach: reach})
	}
	s.list[at].reach = s.list[at].reach.Hull(reach)
	return at, shift
}

// layOut puts the stretches one after another, so that no condition can reach another's marks.
func (s *stretches) layOut() (t tape, err error) {
	for i := range s.list {
		own := &s.list[i]
		own.origin = int64(len(t.rows)) - own.reach.Lo
		if int64(len(t.rows))+own.reach.Len() > maxTape {
			return t, fmt.Errorf("its splits test too many different sets: their tables would have more than %d rows", maxTape)
		}
		for x := own.reach.Lo; x <= own.reach.Hi; x++ {
			t.rows = append(t.rows, int32(len(t.marks)))
			if own.set.Has(int32(x)) {
				t.marks = append(t.marks, int32(x+own.origin))
			}
		}
	}
	return t, nil
}
