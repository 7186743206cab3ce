package importer

import (
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
)

// FirstCode is trees.FirstCode of a file. It finds none in a file that can't be read with those options.
func FirstCode(file onnx.File, o Options) (input string, index int, found bool) {
	s, err := readSource(file, o)
	if err != nil {
		return "", 0, false
	}
	return trees.FirstCode(s.graph)
}
