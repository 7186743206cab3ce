//go:build !goexperiment.simd || !amd64

package field

// This build has no vector kernels, and package cpu never asks for them.
type (
	avx512 = plain
	avx2   = plain
	floats = plain
)

// The base kernels end with a plain loop, to which these leave everything.

func (plain) dotLines(Vec, []Row, []int32, []Wide)       {}
func (plain) addBase(_, _, _ []Elem) int                 { return 0 }
func (plain) subBase(_, _, _ []Elem) int                 { return 0 }
func (plain) mulBase(_, _, _ []Elem) int                 { return 0 }
func (plain) sumProducts([]Elem, [][]Elem, [][]Elem) int { return 0 }
func (plain) splitBase(_, _, _ []Elem) int               { return 0 }
func (plain) fromBytes([]Elem, []uint8) int              { return 0 }
func (plain) fromInt16s([]Elem, []int16) int             { return 0 }
func (plain) fromInt32s([]Elem, []int32) int             { return 0 }

// A Map is for the kernels in floats.
type Map struct{}

func (k *Map) SetProduct(*Ext) *Map                     { return k }
func (k *Map) SetColumns(*[4]Ext) *Map                  { return k }
func (*Map) AddFloats(_, _ *Pack, _ *[4][Lanes]float64) {}
func (*Map) AddWords(_, _ *Pack, _, _, _, _ *Row)       {}
func (*Map) Fold(_, _, _ *Pack, _ int)                  {}
