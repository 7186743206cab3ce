package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

type lookahead struct {
	rest [2]field.Vec
	step int
}

func (a *lookahead) advance() {
	for n := a.step; n > 0 && len(a.rest[0]) > 0; {
		k := min(n, len(a.rest[0]))
		field.Warm(a.rest[0][:k])
		if a.rest[0], n = a.rest[0][k:], n-k; len(a.rest[0]) == 0 {
			a.rest = [2]field.Vec{a.rest[1]}
		}
	}
}

func (a *lookahead) finish() {
	field.Warm(a.rest[0])
	field.Warm(a.rest[1])
	a.rest = [2]field.Vec{}
}

func (tr *tree) packs(k, b int) field.Vec {
	if k < len(tr.stored) && blockPacks(k) == maxBlock && b < tr.blocks(k) {
		l := &tr.stored[k]
		return l.packs[b*l.block:][:4*maxBlock]
	}
	return nil
}
