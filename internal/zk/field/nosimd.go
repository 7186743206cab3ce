//go:build !goexperiment.simd || !amd64

package field

// This build has no vector kernels, and package cpu never asks for them.
type (
	avx512 = plain
	avx2   = plain
	floats = plain

	preparedMap struct{}
)

// The base kernels end with a plain loop, to which these leave everything.

func (plain) addBase(_, _, _ []Elem) int                 { return 0 }
func (plain) subBase(_, _, _ []Elem) int                 { return 0 }
func (plain) mulBase(_, _, _ []Elem) int                 { return 0 }
func (plain) sumProducts([]Elem, [][]Elem, [][]Elem) int { return 0 }
func (plain) splitBase(_, _, _ []Elem) int               { return 0 }
func (plain) fromBytes([]Elem, []uint8) int              { return 0 }
func (plain) fromInt16s([]Elem, []int16) int             { return 0 }
func (plain) fromInt32s([]Elem, []int32) int             { return 0 }

// These have their plain twins in packs.go.

func (plain) addPack(_, _, _ *Pack)             {}
func (plain) subPack(_, _, _ *Pack)             {}
func (plain) prepare(*Map)                      {}
func (plain) foldFour(*Map, *Pack, *[4][2]Pack) {}
func (plain) addToSum(*Sum, *Pack, *Pack)       {}
func (plain) total(*Sum) Ext                    { return Ext{} }
func (plain) mulPack(_, _, _ *Pack)             {}
func (plain) mulSumPack(_, _, _, _, _ *Pack)    {}
func (plain) splitPacks(_, _ *Pack, _ *[2]Pack) {}
func (plain) line(_, _, _ *Pack, _ *[2]Pack)    {}
