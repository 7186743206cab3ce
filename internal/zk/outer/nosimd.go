//go:build !goexperiment.simd || !amd64

package outer

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

func rowsVector([]hash.Digest, [][]field.Elem, int) int { return 0 }
