//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// Each function here does as much of a kernel's work as suits a batch, from the
// start, and returns where the plain twin should take over.

// minRows is the fewest rows for which a whole batch beats the plain twin.
const minRows = 8

func worthBatching(rows int) bool { return cpu.AVX512 && rows >= minRows }

func hashRowsBatched(out []Digest, iv *Digest, columns [][]field.Elem, offset int) (done int) {
	if !worthBatching(len(out)) {
		return 0
	}
	var space batchSpace
	var zero, short column
	var ivs, digests [digestSize]column
	b := aligned[batch](space[:])
	broadcast(&ivs, iv)
	for worthBatching(len(out) - done) {
		rows := min(batchRows, len(out)-done)
		for i := range ivs {
			b.load(i, &ivs[i])
		}
		for first := 0; first < len(columns); first += digestSize {
			for i := range digestSize {
				src := &zero
				if first+i < len(columns) {
					src = window(columns[first+i][offset+done:], rows, &short)
				}
				b.load(digestSize+i, src)
			}
			b.compress()
		}
		b.storeDigests(out[done:][:rows], &digests)
		done += rows
	}
	return done
}

func compressPairsBatched(parents, children []Digest) (done int) {
	if !worthBatching(len(parents)) {
		return 0
	}
	var space batchSpace
	var left, right [digestSize]column
	b := aligned[batch](space[:])
	for worthBatching(len(parents) - done) {
		rows := min(batchRows, len(parents)-done)
		for row := range rows {
			scatter(&left, row, &children[2*(done+row)])
			scatter(&right, row, &children[2*(done+row)+1])
		}
		for i := range digestSize {
			b.load(i, &left[i])
			b.load(digestSize+i, &right[i])
		}
		b.compress()
		b.storeDigests(parents[done:][:rows], &left)
		done += rows
	}
	return done
}

// skipBadNonces returns a nonce such that none in [from, nonce) is good.
func skipBadNonces(state *Digest, mask, from, to uint32) uint32 {
	if from >= to || !worthBatching(int(min(to-from, mask))) {
		return from
	}
	var space batchSpace
	var left [digestSize]column
	var nonces, first column
	b := aligned[batch](space[:])
	broadcast(&left, state)
	defer archsimd.ClearAVXUpperBits()
	for i := range left {
		b.load(i, &left[i])
	}
	for ; to-from >= batchRows; from += batchRows {
		for row := range nonces {
			nonces[row] = field.New(from + uint32(row))
		}
		b.load(digestSize, &nonces)
		b.permute(nil)
		b.storeState(&first, 0, &constants.zero)
		for row := range first {
			if first[row].Add(state[0]).Uint32()&mask == 0 {
				return from + uint32(row)
			}
		}
	}
	return from
}

func traceBatched(sboxes *[SBoxes][]field.Elem, in *[Width][]field.Elem) (done int) {
	if !worthBatching(len(in[0])) {
		return 0
	}
	var space batchSpace
	var dst [SBoxes]*column
	b := aligned[batch](space[:])
	for ; done+batchRows <= len(in[0]); done += batchRows {
		for i := range in {
			b.load(i, (*column)(in[i][done:]))
		}
		for i := range dst {
			dst[i] = (*column)(sboxes[i][done:])
		}
		b.permute(&dst)
	}
	archsimd.ClearAVXUpperBits()
	return done
}

// window returns a column that starts with src[:rows], copied to short if need be.
func window(src []field.Elem, rows int, short *column) *column {
	if len(src) >= batchRows {
		return (*column)(src)
	}
	for row := range rows {
		short[row] = src[row]
	}
	return short
}

func broadcast(dst *[digestSize]column, d *Digest) {
	for row := range batchRows {
		scatter(dst, row, d)
	}
}

func scatter(dst *[digestSize]column, row int, d *Digest) {
	dst[0][row], dst[1][row], dst[2][row], dst[3][row] = d[0], d[1], d[2], d[3]
	dst[4][row], dst[5][row], dst[6][row], dst[7][row] = d[4], d[5], d[6], d[7]
}

// storeDigests sets dst to the left halves of the first rows' inputs.
func (b *batch) storeDigests(dst []Digest, scratch *[digestSize]column) {
	for i := range scratch {
		b.storeInput(&scratch[i], i)
	}
	archsimd.ClearAVXUpperBits()
	for row := range dst {
		d := &dst[row]
		d[0], d[1], d[2], d[3] = scratch[0][row], scratch[1][row], scratch[2][row], scratch[3][row]
		d[4], d[5], d[6], d[7] = scratch[4][row], scratch[5][row], scratch[6][row], scratch[7][row]
	}
}
