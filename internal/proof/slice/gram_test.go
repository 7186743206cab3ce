package slice

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

func randomExts(random *rand.Rand, n int) []field.Ext {
	exts := make([]field.Ext, n)
	for i := range 4 * n {
		exts[i/4][i%4] = field.New(random.Uint32N(field.P))
	}
	return exts
}

// randomChannelSum has tables of every width of integer, some shorter than the limit.
func randomChannelSum(random *rand.Rand) channelSum {
	s := channelSum{count: 9 + random.IntN(1<<random.IntN(10)), limit: 1 + random.IntN(70), shift: random.IntN(3)}
	n := []int{1, 3, 16, 48, 300}[random.IntN(5)]
	s.z, s.weights = randomExts(random, poly.Vars(s.count)), randomExts(random, n)
	s.index = tensortest.Array(random, tensor.Shape{s.count}, n, tensor.Range{Hi: int64(s.limit<<s.shift) - 1})
	for range 1 + random.IntN(2) {
		shape := tensor.Shape{1 + random.IntN(2), s.count, 1 + random.IntN(s.limit)}
		values := []tensor.Range{{Lo: -3, Hi: 200}, tensor.Int16, {Lo: -1 << 30, Hi: 1 << 30}}[random.IntN(3)]
		s.tables = append(s.tables, table{tensortest.Array(random, shape, 1, values), randomExts(random, shape[0])})
	}
	return s
}

// plainLines makes every line of A and of H.
func (s channelSum) plainLines(memory *arena.Arena) *lines {
	a := func(c int, line field.Vec) field.Vec {
		clear(line)
		for _, t := range s.tables {
			t.add(line, c, s.count)
		}
		return line
	}
	h := func(c int, line field.Vec) field.Vec {
		clear(line)
		indices := make([]int32, len(s.weights))
		s.index.Read(indices, c*len(indices))
		for i, w := range s.weights {
			j := int(indices[i]) >> s.shift
			line.Set(j, line.At(j).Add(w))
		}
		return line
	}
	return newLines(memory, poly.Eq(s.z), slices.Repeat([]int{field.Packs(s.limit)}, s.count), a, h)
}

func TestAGramMatrixSendsWhatLinesWould(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var memory arena.Arena
		s := randomChannelSum(random)
		got, want := newGram(&memory, s), s.plainLines(&memory)
		for round, r := range randomExts(random, len(s.z)) {
			if got.Vars() != want.Vars() || got.Round() != want.Round() {
				t.Fatalf("seed %d: round %d differs", seed, round)
			}
			got.Fold(r)
			want.Fold(r)
		}
		for j := range s.limit {
			if got.Value() != want.Value() || got.rest.a(0, nil).At(j) != want.a(0, nil).At(j) || got.rest.h(0, nil).At(j) != want.h(0, nil).At(j) {
				t.Fatalf("seed %d: entry %d of the last lines differs", seed, j)
			}
		}
		memory.Release()
	}
}
