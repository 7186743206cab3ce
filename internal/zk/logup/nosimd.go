//go:build !goexperiment.simd || !amd64

package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

// This build has no kernels in floats, and nothing asks for them.
type (
	floatScratch struct{}
	floatGates   struct{}
	eqCuts       struct{}
)

const maxValues = 0

func inFloats() bool                                                          { return false }
func newFloatSum(*roundSum) stripSum                                          { return nil }
func newFloatGates(*baseGates, field.Ext) *floatGates                         { return nil }
func newEqCuts(field.Vec) *eqCuts                                             { return nil }
func addGatesInFloats(*strip, int, *strip, *scratch)                          {}
func (*floatGates) settle(*grid, field.Ext)                                   {}
func (*baseGates) addInFloats([]strip, int, *scratch)                         {}
func (*baseGates) twoRoundsInFloats(*grid, int, *eqCuts, field.Ext, *scratch) {}
