//go:build !goexperiment.simd || !amd64

package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

// This build has no kernels in floats, and nothing asks for them.
type (
	floatScratch struct{}
	floatRound   struct{}
	floatGates   struct{}
	leafFold     struct{}
	eqCuts       struct{}
)

const maxValues = 0

func inFloats() bool                                                          { return false }
func newFloatRound(*layerSum, field.Vec, int, field.Ext) *floatRound          { return nil }
func newFloatGates(*baseGates, field.Ext) *floatGates                         { return nil }
func newEqCuts(field.Vec) *eqCuts                                             { return nil }
func addInFloats(_, _ *gates, _ *scratch)                                     {}
func (*floatRound) of(*gates, *[2]gates, bool, *scratch) (h roundPoly)        { return h }
func (*floatGates) settle(*grid, field.Ext)                                   {}
func (*baseGates) addInFloats(*gates, int, *scratch)                          {}
func (*baseGates) foldInFloats(*gates, int, *leafFold, *scratch)              {}
func (*baseGates) newLeafFold([]field.Ext, field.Ext) *leafFold               { return nil }
func (*baseGates) twoRoundsInFloats(*grid, int, *eqCuts, field.Ext, *scratch) {}
