//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// Each function here does as much of a kernel's work as suits a batch, from the
// start, and returns where the plain twin should take over.

// minRows is the fewest rows for which a whole batch beats one row at a time.
const minRows = 8

func worthBatching(rows int) bool { return cpu.AVX2 && rows >= minRows }

// tileRows is how many rows HashRows takes through each block of columns before it
// moves to the next: a page of each column.
const tileRows = 1024

func (p *Instance) hashRowsBatched(out []Digest, iv *Digest, columns [][]field.Elem, offset int) (done int) {
	if !worthBatching(len(out)) {
		return 0
	}
	var space batchSpace
	var last [1]digests
	b := aligned[batch](space[:])
	for len(out)-done >= batchRows {
		// The states of the rows wait where their results will go.
		tile := out[done:][:min(len(out)-done, tileRows)/batchRows*batchRows]
		states := unsafe.Slice((*digests)(unsafe.Pointer(&tile[0])), len(tile)/batchRows)
		b.hashTile(p, states, len(tile), iv, columns, offset+done)
		for i := range states {
			last[0] = states[i]
			gather(tile[i*batchRows:][:batchRows], &last[0])
		}
		done += len(tile)
	}
	if rows := len(out) - done; worthBatching(rows) {
		b.hashTile(p, last[:], rows, iv, columns, offset+done)
		gather(out[done:], &last[0])
		done += rows
	}
	return done
}

func (b *batch) hashTile(p *Instance, states []digests, rows int, iv *Digest, columns [][]field.Elem, offset int) {
	var zero, short column
	broadcast(&states[0], iv)
	for i := range states[1:] {
		states[i+1] = states[0]
	}
	for ; len(columns) > 0; columns = columns[min(p.Rate(), len(columns)):] {
		warm(columns[:min(p.Rate(), len(columns))], offset, rows)
		for n := range states {
			for i := range p.Rate() {
				src := &zero
				if i < len(columns) {
					src = window(columns[i][offset+n*batchRows:], rows-n*batchRows, &short)
				}
				b.load(digestSize+i, src)
			}
			for i := range digestSize {
				b.load(i, &states[n][i])
			}
			b.compress(p, &states[n])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// warm brings some rows of the columns into the cache, with many loads in flight where the
// permutation would wait for each. The result only keeps them from being compiled away.
//
//go:noinline
func warm(columns [][]field.Elem, offset, rows int) (x field.Elem) {
	for row := offset; row < offset+rows; row += cacheLine / 4 {
		for _, column := range columns {
			x ^= column[row]
		}
	}
	return x
}

func (p *Instance) compressEachBatched(parents, children []Digest) (done int) {
	if !worthBatching(len(parents)) {
		return 0
	}
	var space batchSpace
	var part digests
	b, n := aligned[batch](space[:]), p.Width/digestSize
	for worthBatching(len(parents) - done) {
		rows := min(batchRows, len(parents)-done)
		for j := range n {
			for row := range rows {
				scatter(&part, row, &children[n*(done+row)+j])
			}
			for i := range part {
				b.load(j*digestSize+i, &part[i])
			}
		}
		b.compress(p, &part)
		archsimd.ClearAVXUpperBits()
		gather(parents[done:][:rows], &part)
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
	var left digests
	var nonces, first column
	b := aligned[batch](space[:])
	broadcast(&left, state)
	for i := range left {
		b.load(i, &left[i])
	}
	archsimd.ClearAVXUpperBits()
	for ; to-from >= batchRows; from += batchRows {
		for row := range nonces {
			nonces[row] = field.New(from + uint32(row))
		}
		b.load(digestSize, &nonces)
		b.permute(Narrow, nil)
		b.storeOutput(&first, 0)
		archsimd.ClearAVXUpperBits()
		for row := range first {
			if first[row].Uint32()&mask == 0 {
				return from + uint32(row)
			}
		}
	}
	return from
}

func (p *Instance) traceBatched(sboxes, in [][]field.Elem) (done int) {
	if !worthBatching(len(in[0])) {
		return 0
	}
	var space batchSpace
	var dst [WideSBoxes]*column
	b := aligned[batch](space[:])
	for ; done+batchRows <= len(in[0]); done += batchRows {
		for i := range in {
			b.load(i, (*column)(in[i][done:]))
		}
		for i := range sboxes {
			dst[i] = (*column)(sboxes[i][done:])
		}
		b.permute(p, dst[:len(sboxes)])
	}
	archsimd.ClearAVXUpperBits()
	return done
}

// window returns a column that starts with src[:rows], copied to short if need be.
func window(src []field.Elem, rows int, short *column) *column {
	if rows >= batchRows {
		return (*column)(src)
	}
	for row := range rows {
		short[row] = src[row]
	}
	return short
}

func broadcast(dst *digests, d *Digest) {
	for row := range batchRows {
		scatter(dst, row, d)
	}
}

func scatter(dst *digests, row int, d *Digest) {
	dst[0][row], dst[1][row], dst[2][row], dst[3][row] = d[0], d[1], d[2], d[3]
	dst[4][row], dst[5][row], dst[6][row], dst[7][row] = d[4], d[5], d[6], d[7]
}

func gather(dst []Digest, src *digests) {
	for row := range dst {
		d := &dst[row]
		d[0], d[1], d[2], d[3] = src[0][row], src[1][row], src[2][row], src[3][row]
		d[4], d[5], d[6], d[7] = src[4][row], src[5][row], src[6][row], src[7][row]
	}
}
