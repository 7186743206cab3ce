//go:build goexperiment.simd

package model

// Each function here does its caller's loop for as many whole vectors as it can, and returns where that loop must go on.

import (
	"math"
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

func (s Scaling) addSquares(coarse, fine, line, shifts []int32) int {
	if !cpu.AVX2 || len(line) < 8 {
		return 0
	}
	return s.addSquaresAVX2(coarse, fine, line, shifts)
}

func (s Scaling) addSquaresAVX2(coarse, fine, line, shifts []int32) (i int) {
	one, sign, drop := archsimd.BroadcastUint32x8(1), archsimd.BroadcastUint32x8(31), archsimd.BroadcastUint32x8(uint32(s.Drop))
	greatest, most := archsimd.BroadcastUint32x8(math.MaxUint16), archsimd.BroadcastUint32x8(uint32(s.Cap)+1)
	for ; i+8 <= len(line); i += 8 {
		x := archsimd.LoadInt32x8(line[i : i+8])
		size := x.Xor(x.ShiftRight(sign)).AsUint32x8().ShiftRight(archsimd.LoadInt32x8(shifts[i : i+8]).AsUint32x8())
		half, size := size.ShiftRight(one).Min(greatest), size.Min(greatest)
		archsimd.LoadInt32x8(coarse[i : i+8]).Add(half.Mul(half).ShiftRight(drop).Min(most).AsInt32x8()).Store(coarse[i : i+8])
		archsimd.LoadInt32x8(fine[i : i+8]).Add(size.Mul(size).ShiftRight(drop).Min(most).AsInt32x8()).Store(fine[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func addFloatSquares(squares []float32, line []int32) int {
	if !cpu.AVX2 {
		return 0
	}
	return addFloatSquaresAVX2(squares, line)
}

func addFloatSquaresAVX2(squares []float32, line []int32) (i int) {
	for ; i+8 <= len(line); i += 8 {
		x := archsimd.LoadInt32x8(line[i : i+8]).ConvertToFloat32()
		archsimd.LoadFloat32x8(squares[i : i+8]).Add(x.Mul(x)).Store(squares[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func vectorSteps(steps, tops, scores, isHidden []int32, log int32) int {
	if !cpu.AVX2 {
		return 0
	}
	return stepsAVX2(steps, tops, scores, isHidden, log)
}

func stepsAVX2(steps, tops, scores, isHidden []int32, log int32) (i int) {
	zero, hide, by := archsimd.Int32x8{}, archsimd.BroadcastInt32x8(unseen), archsimd.BroadcastUint32x8(uint32(log))
	for ; i+8 <= len(steps); i += 8 {
		step := zero.Sub(zero.Sub(archsimd.LoadInt32x8(scores[i : i+8])).ShiftRight(by))
		mask := zero.Sub(archsimd.LoadInt32x8(isHidden[i : i+8]))
		step = step.Xor(step.Xor(hide).And(mask))
		step.Store(steps[i : i+8])
		archsimd.LoadInt32x8(tops[i : i+8]).Max(step).Store(tops[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func vectorWindows(totals *[group][window]int32, powers *paddedPowers, steps []int32, tops, at *[group]int32, last int32) int {
	if !cpu.AVX2 {
		return 0
	}
	return windowsAVX2(totals, powers, steps, tops, at, last)
}

func windowsAVX2(totals *[group][window]int32, powers *paddedPowers, steps []int32, tops, at *[group]int32, last int32) (i int) {
	levels, most := archsimd.LoadInt32x8(tops[:]).Add(archsimd.LoadInt32x8(at[:])), archsimd.BroadcastUint32x8(uint32(last))
	var places [group]uint32
	var t0, t1, t2, t3, t4, t5, t6, t7 archsimd.Int32x8
	for ; i < len(steps); i += queryBlock {
		levels.Sub(archsimd.LoadInt32x8(steps[i : i+group])).AsUint32x8().Min(most).Store(places[:])
		t0, t1, t2, t3 = t0.Add(powers.from(places[0])), t1.Add(powers.from(places[1])), t2.Add(powers.from(places[2])), t3.Add(powers.from(places[3]))
		t4, t5, t6, t7 = t4.Add(powers.from(places[4])), t5.Add(powers.from(places[5])), t6.Add(powers.from(places[6])), t7.Add(powers.from(places[7]))
	}
	for q, total := range [...]archsimd.Int32x8{t0, t1, t2, t3, t4, t5, t6, t7} {
		total.Store(totals[q][:])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func (p *paddedPowers) from(place uint32) archsimd.Int32x8 {
	i := int(uint16(place))
	return archsimd.LoadInt32x8(p[i : i+window])
}

func vectorPlaces(places, scores, isHidden, levels []int32, log int32, last uint32) int {
	if !cpu.AVX2 {
		return 0
	}
	return placesAVX2(places, scores, isHidden, levels, log, last)
}

func placesAVX2(places, scores, isHidden, levels []int32, log int32, last uint32) (i int) {
	zero, by, most := archsimd.Int32x8{}, archsimd.BroadcastUint32x8(uint32(log)), archsimd.BroadcastUint32x8(last)
	for ; i+8 <= len(places); i += 8 {
		place := archsimd.LoadInt32x8(levels[i : i+8]).Add(zero.Sub(archsimd.LoadInt32x8(scores[i : i+8])).ShiftRight(by))
		place.Or(zero.Sub(archsimd.LoadInt32x8(isHidden[i : i+8]))).AsUint32x8().Min(most).AsInt32x8().Store(places[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func (g Grid) vectorRuns(runs, logs, xs []int32, first int32) int {
	if !cpu.AVX2 {
		return 0
	}
	return g.runsAVX2(runs, logs, xs, first)
}

// runsAVX2 reads a size's length from a float's exponent. No rounding can carry into it, since the bit after the leading one is cleared.
func (g Grid) runsAVX2(runs, logs, xs []int32, first int32) (i int) {
	one, sign, mantissa := archsimd.BroadcastUint32x8(1), archsimd.BroadcastUint32x8(31), archsimd.BroadcastUint32x8(23)
	bias, finest, longest := archsimd.BroadcastInt32x8(126+g.Digits), archsimd.BroadcastInt32x8(g.Finest), archsimd.BroadcastInt32x8(MaxRunLog)
	binade, from := archsimd.BroadcastUint32x8(uint32(g.Digits-1)), archsimd.BroadcastInt32x8(first)
	for ; i+8 <= len(xs); i += 8 {
		x := archsimd.LoadInt32x8(xs[i : i+8])
		negative := x.ShiftRight(sign)
		size := x.Xor(negative)
		log := size.AndNot(size.ShiftRight(one)).ConvertToFloat32().AsInt32x8().ShiftRight(mantissa).Sub(bias).Max(finest).Min(longest)
		log.Sub(finest).ShiftLeft(binade).Add(size.ShiftRight(log.AsUint32x8())).Xor(negative).Sub(from).Store(runs[i : i+8])
		log.Store(logs[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}
