package receipt

import (
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// RootShape is the shape of every root proof of this format, whatever the model
// and the batch. The seal's key pins it, so it counts towards a receipt's security level.
func RootShape() circuit.Shape {
	return circuit.Shape{Hashes: 16 << 10, Gates: 64 << 10, Opening: whir.Params{LogRows: 15, Oracles: []whir.Oracle{
		{Code: whir.Code{LogRate: 3, Johnson: 4}, FoldGrind: 17, Queries: 64, Strata: 6, QueryGrind: 16},
		{Code: whir.Code{LogRate: 5, Johnson: 3}, Fold: 4, FoldGrind: 13, Queries: 37, Strata: 5, QueryGrind: 16},
		{Code: whir.Code{LogRate: 6, Johnson: 3}, Fold: 3, FoldGrind: 12, Queries: 32, Strata: 5, QueryGrind: 12},
	}}}
}

// RootLevel is the parameters of the root proof.
func RootLevel() Level {
	profile, _ := RootShape().Profile() // far too small to fail
	return Level{"root", profile}
}

// RootStatement is the public input of a root proof (protocol.md, section 9).
func RootStatement(m *machine.Machine, model, batchRoot machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.Root, Format), machine.Exts(model, batchRoot)...)
}
