package lower

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
	"github.com/sliceproof/sliceproof/receipt"
)

// onFloats returns a model of two rows of floats, and a request for it. The ops after the reading are named "f".
func onFloats(t *testing.T, f func(b *float.Builder, x, y float.Float) float.Float, rows [2][]uint32, shapes [2]tensor.Shape) (*model.Model, []byte) {
	ops := new(model.Builder)
	b := float.NewBuilder(ops, func(int, int) error { return nil })
	var inputs []model.TensorID
	var request []byte
	var operands []float.Float
	for i, keys := range rows {
		var bytes [4]model.TensorID
		for place := range bytes {
			bytes[place] = ops.Input(shapes[i]...)
			for _, key := range keys {
				request = append(request, binary.LittleEndian.AppendUint32(nil, key)[place])
			}
		}
		inputs, operands = append(inputs, bytes[:]...), append(operands, b.Read(shapes[i], bytes))
	}
	ops.Name = "f"
	y := f(b, operands[0], operands[1])
	ops.Name = ""
	codes, _ := b.Write(y)
	outputs := []model.TensorID{codes}
	if flag, ok := ops.Flag(); ok && b.Once { // so that the ops of each mark are forged too
		outputs = append(outputs, flag)
	}
	m, err := ops.Finish(inputs, outputs)
	if err != nil {
		t.Fatal(err)
	}
	return m, request
}

// For each lemma of package float, the request takes its range to the ends, and has bytes that no client would send. The
// honest proof must verify. Then each op in turn ends a slice, so that no later op can give the forger away, and its
// result is changed to a neighbour, or to the quotient that leaves no remainder in the field.
func TestNoLemmaOfFloatsAdmitsASecondResult(t *testing.T) {
	keys := func(values ...float64) (list []uint32) {
		for _, v := range values {
			list = append(list, uint32(receipt.OrderKey(v, 4)))
		}
		return append(list, 0x7fffffff, 0xffffffff) // −0, and a NaN
	}
	finite := func(values ...float64) []uint32 { return keys(values...)[:len(values)] }
	type operation = func(b *float.Builder, x, y float.Float) float.Float
	once := func(f operation) operation {
		return func(b *float.Builder, x, y float.Float) float.Float { b.Once = true; return f(b, x, y) }
	}
	const most, least = 0x1.fffffep0, 0x1p-149
	for name, c := range map[string]struct {
		f    func(b *float.Builder, x, y float.Float) float.Float
		x, y []uint32
	}{
		"1 rows of a table": {func(b *float.Builder, x, _ float.Float) float.Float { return b.Exp(x) }, keys(-103.9, 88.7, -255.99), keys(0, 0, 0)},
		"2 choice":          {(*float.Builder).Max, keys(most, -least, math.Inf(1)), keys(1, least, 1)},
		"1 rounding":        {(*float.Builder).Mul, keys(most, 1.5, most*0x1p-127), keys(most, least, 1)},
		"2 swap":            {(*float.Builder).Add, keys(most, 1, most), keys(most, -most/2, -most)},
		"4 quotient":        {(*float.Builder).Div, keys(most, 1, 0x1.0007fep0), keys(1, most, 0x1.0008p0)},
		"3 greatest":        {func(b *float.Builder, x, _ float.Float) float.Float { return b.ReduceMax(x) }, keys(math.Inf(-1), -least, most), keys(0, 0, 0)},
		"5 limbs": {func(b *float.Builder, x, _ float.Float) float.Float {
			return b.MatMul(x, b.NewWeights([]float32{most, 1, most, -1, 3}, 5), []float32{-most})
		}, keys(most, 0x1.008008p-1, least), keys(0, 0, 0)},
		"6 diagonals": {(*float.Builder).Product, keys(most, 0x1.008008p-1, least), keys(most, 0x1.008008p-1, 1)},
		"7 leading digits": {func(b *float.Builder, x, _ float.Float) float.Float {
			return b.MatMul(x, b.NewWeights([]float32{most, 1, most, -1, 0, least, 1, 0, 0, 0}, 5), nil)
		}, keys(most, most, least), keys(0, 0, 0)},

		// In version 2 the sums lie on a tie, just above one, or among their dropped bits. The first argument of Exp has a nudge.
		"8 a tie": {once(func(b *float.Builder, x, _ float.Float) float.Float { return b.ReduceSum(x) }), finite(1, 0x1p-24, 0, 0, 0), keys(0, 0, 0)},
		"8 a last bit": {once(func(b *float.Builder, x, _ float.Float) float.Float {
			return b.Affine(x, b.NewLayer([]float32{1, 1, most, -1, 3}, []float32{0x1p-24, 0x1p-50}, 5))
		}), finite(1, 0, 0, 0, 0), keys(0, 0, 0)},
		"8 dropped bits": {once(func(b *float.Builder, x, _ float.Float) float.Float {
			return b.Affine(x, b.NewLayer([]float32{most, 1, most, -1, 1, least, 1, 0, 0, 0}, []float32{0, 1}, 5))
		}), finite(most*0x1p127, -most*0x1p127, 0x1p-90, 0, 0), keys(0, 0, 0)},
		"8 a long row": {once(func(b *float.Builder, x, _ float.Float) float.Float {
			return b.Affine(x, b.NewLayer(slices.Repeat([]float32{most}, 5*32), slices.Repeat([]float32{1}, 32), 5))
		}), finite(0x1p70, -0x1p70, least, 0, 0), keys(0, 0, 0)},
		"8 diagonals":  {once((*float.Builder).Product), keys(most, 0x1.008008p-1, least), keys(most, 0x1.008008p-1, 1)},
		"8 polynomial": {once(func(b *float.Builder, x, _ float.Float) float.Float { return b.Exp(x) }), keys(0x1.fffffep-25, 88.7, -103.9), keys(0, 0, 0)},
		"8 logarithm":  {once(func(b *float.Builder, x, _ float.Float) float.Float { return b.Log(x) }), keys(0x1.fffffcp-1, least, 0.5), keys(0, 0, 0)},
		"8 power":      {once((*float.Builder).Pow), keys(257, least, -most), keys(3, -0x1p35, 127)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shapes := [2]tensor.Shape{{1, 5}, {1, 5}}
			if strings.HasSuffix(name, "diagonals") {
				shapes = [2]tensor.Shape{{1, 1, 5}, {1, 5, 1}}
			}
			m, request := onFloats(t, c.f, [2][]uint32{c.x, c.y}, shapes)
			newAttempt(t, m, model.Slice{End: len(m.Ops)}, [][]byte{request}).expect(nil)
			tried := 0
			for i, op := range m.Ops {
				if _, free := op.Func.(*model.Sum); free || op.Name != "f" {
					continue
				}
				if tried++; tried%zktest.Stride(3) == 0 {
					t.Run(fmt.Sprint(i), func(t *testing.T) { forgeResult(t, m, i, request) })
				}
			}
		})
	}
}

func forgeResult(t *testing.T, m *model.Model, op int, request []byte) {
	s, out := model.Slice{End: op + 1}, m.Ops[op].Out
	changes := []int64{0, 1, -1} // the first shows that nothing else is refused
	if divide, ok := m.Ops[op].Func.(*model.Divide); ok {
		kept, _ := m.Forward([][]byte{request}, []model.TensorID{divide.In})
		remainder := int64(m.Unpack(tensor.Heap, divide.In, kept[divide.In]).At(0)) & int64(divide.By-1)
		changes = append(changes, int64(field.FromInt(max(1, remainder)).Mul(field.FromInt(int64(divide.By)).Inv()).Uint32()))
	}
	for _, change := range changes {
		a := newAttempt(t, m, s, [][]byte{request})
		_, links := Links(m, s)
		result := a.Links[slices.Index(links, out)]
		values := make([]int64, a.Arrays[result].Len())
		for i := range values {
			values[i] = int64(a.Arrays[result].At(i))
		}
		values[0] += change
		a.choose(result, values...)
		a.complete()
		proof, verify := a.prove()
		native := machine.NewNative(proof, 0)
		if verify(machine.New(native)); (native.Err() == nil) != (change == 0) {
			t.Errorf("changing a %T by %d gave %v", m.Ops[op].Func, change, native.Err())
		}
	}
}
