package receipt

// This file is the versions whose requests vary in length, as notes do in their tokens and claims in their lines.
//
// Such a request's codes are those of the inputs that don't vary, and then those of each position: a 1, and the codes of the
// varying inputs there. Zeros follow, up to the greatest length. The input commitment covers them all, so it binds the length, and
// is the same in every class. A class of length leaves out the zeros beyond its own positions, and its proof says that they are
// zeros. A longer request has a 1 among them, so a short class has no proof for it (protocol.md, section 9.1).

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// Varying stands in an input's Shape for the axis whose length each request chooses.
const Varying = -1

// Limits of the format.
const (
	MaxLength        = 1 << 14
	MaxLengthClasses = 16
)

// cutsPerLength is more than any cut has slices.
const cutsPerLength = 1 << 16

// CutOf numbers the cut of so many slices in a class of length. If a version's requests don't vary, the length is 0, and the
// number is that of the slices.
func CutOf(slices, length int) int { return length*cutsPerLength + slices }

// SplitCut inverts CutOf.
func SplitCut(cut int) (slices, length int) { return cut % cutsPerLength, cut / cutsPerLength }

// Cut numbers the class's cut among all those of its version.
func (c Class) Cut() int { return CutOf(c.Slices, c.Length) }

// Varies reports whether an input has the varying axis.
func (p Port) Varies() bool { return len(p.Lengths) > 0 }

// ShapeAt is the input's shape in a request of some length.
func (p Port) ShapeAt(length int) []int {
	shape := slices.Clone(p.Shape)
	if axis := slices.Index(shape, Varying); axis >= 0 {
		shape[axis] = length
	}
	return shape
}

// Lengths returns the classes of length of a model with these inputs, in ascending order. It returns nil if none of them varies.
func Lengths(inputs []Port) []int {
	if i := slices.IndexFunc(inputs, Port.Varies); i >= 0 {
		return inputs[i].Lengths
	}
	return nil
}

// longest is the greatest length of a request, or 0 if no input varies.
func longest(inputs []Port) int {
	if lengths := Lengths(inputs); lengths != nil {
		return lengths[len(lengths)-1]
	}
	return 0
}

// CheckLengths returns an error unless a model may have these classes of length.
func CheckLengths(lengths []int) error {
	last := 0
	for _, length := range lengths {
		if length <= last || length > MaxLength || len(lengths) > MaxLengthClasses {
			return fmt.Errorf("there may be up to %d classes of length, which ascend from 1 to at most %d", MaxLengthClasses, MaxLength)
		}
		last = length
	}
	return nil
}

// checkVarying is for ports that have passed their other checks.
func checkVarying(inputs, outputs []Port) error {
	if slices.ContainsFunc(outputs, Port.Varies) {
		return errors.New("an output's length can't vary")
	}
	lengths := Lengths(inputs)
	if err := CheckLengths(lengths); err != nil || lengths == nil {
		return err
	}
	values, work := 0, 0
	for _, p := range inputs {
		axis := slices.Index(p.Shape, Varying)
		switch {
		case p.Joined:
			return errors.New("no input may be joined to another if some vary in length")
		case !p.Varies():
			values += p.Width()
		case !slices.Equal(p.Lengths, lengths):
			return fmt.Errorf("%.80q: all inputs that vary must have the same lengths", p.Name)
		case axis < 0 || slices.Contains(p.Shape[axis+1:], Varying) || slices.ContainsFunc(p.Shape[:axis], func(d int) bool { return d != 1 }):
			return fmt.Errorf("%.80q: an input with lengths has one axis of %d, and only ones before it", p.Name, Varying)
		default:
			values += min(p.Width(), MaxWidth/longest(inputs)+1) * longest(inputs) // which can't overflow
			for _, r := range p.Readings {
				_, own, _ := r.check(p.Width())
				work += own
			}
		}
		if values > MaxWidth {
			break
		}
	}
	if fixed, each := widths(inputs); values > MaxWidth || each > (MaxInputCodes-fixed)/longest(inputs) || work > maxStageValues/longest(inputs) {
		return fmt.Errorf("the longest request would have more than %d values or %d codes, or stages that compute more than %d", MaxWidth, MaxInputCodes, maxStageValues)
	}
	return nil
}

// WidthAt counts a request's codes in a class of length.
func WidthAt(inputs []Port, length int) int {
	fixed, each := widths(inputs)
	return fixed + length*each
}

// LengthOf returns the least class of length that holds so many codes, or 0 if the version's requests don't vary.
func (c *Card) LengthOf(codes int) int {
	lengths := Lengths(c.Inputs)
	if lengths == nil {
		return 0
	}
	fixed, each := widths(c.Inputs)
	at, _ := slices.BinarySearch(lengths, (codes-fixed+each-1)/each)
	return lengths[min(at, len(lengths)-1)]
}

// Shortened is LengthOf, but 0 for the longest class too. So it is 0 for every claim that has all of the version's codes.
func (c *Card) Shortened(codes int) int {
	if length := c.LengthOf(codes); length < longest(c.Inputs) {
		return length
	}
	return 0
}

// Claim returns the claim that has some codes and a raw digest.
func (c *Card) Claim(codes []byte, raw Digest) Claim {
	claim := Claim{Codes: codes, Raw: raw}
	if Lengths(c.Inputs) != nil {
		claim.Longest = Width(c.Inputs)
	}
	return claim
}

// Padding is the claim of a batch's spare rows, in a class of length.
func (c *Card) Padding(length int) Claim {
	return c.Claim(make([]byte, WidthAt(c.Inputs, length)), Digest{})
}

// Lengthened returns codes as a class of length takes them, which is at least as long as their own.
func (c *Card) Lengthened(codes []byte, length int) []byte {
	if missing := WidthAt(c.Inputs, length) - len(codes); missing > 0 {
		return slices.Concat(codes, make([]byte, missing))
	}
	return codes
}

// lengthOf returns the length of a request, given its tensor for each input, and the least class that it may have. Both are 0
// if no input varies.
func (c *Card) lengthOf(given []*Tensor, least int) (length, class int, _ error) {
	first := slices.IndexFunc(c.Inputs, Port.Varies)
	if first < 0 {
		return 0, 0, nil
	}
	p, t, most := c.Inputs[first], given[first], longest(c.Inputs)
	if len(t.Shape) != len(p.Shape) {
		return 0, 0, fmt.Errorf("input %q: shape is %v, and the model takes %v, where %d is a length from 1 to %d", p.Name, t.Shape[:min(len(t.Shape), 8)], p.Shape, Varying, most)
	}
	if length = t.Shape[slices.Index(p.Shape, Varying)]; length < 1 || length > most {
		return 0, 0, fmt.Errorf("input %q: its length is %d, and the model takes 1 to %d", p.Name, length, most)
	}
	at, _ := slices.BinarySearch(p.Lengths, max(length, min(least, most)))
	return length, p.Lengths[at], nil
}

// A varying request's input commitment absorbs its packed codes from the last to the first, and then the raw digest. So the zeros
// come first, and a class's circuit starts from a constant in their place.

// VaryingExts counts the extension elements that are absorbed for so many codes. They go two at a time.
func VaryingExts(codes int) int {
	const codesPerPair = 24 // as circuit.Pack packs them
	return 2 * ((codes + codesPerPair - 1) / codesPerPair)
}

// VaryingIV is the hash's state once it has absorbed the zeros that follow so many codes, of the longest request's.
// It is remembered, or the shortest request would cost as much as the longest.
func VaryingIV(longest, codes int) hash.Digest {
	key := [2]int{longest, codes}
	varyingIVs.Lock()
	iv := varyingIVs.known[key]
	if iv == nil {
		if len(varyingIVs.known) >= mostVaryingIVs {
			clear(varyingIVs.known)
		}
		iv = sync.OnceValue(func() hash.Digest {
			return hash.Sum(hash.IV(hash.VaryingInput, longest), make([]field.Ext, VaryingExts(longest)-VaryingExts(codes))...)
		})
		varyingIVs.known[key] = iv
	}
	varyingIVs.Unlock()
	return iv()
}

const mostVaryingIVs = 1 << 13 // the classes of a thousand versions

var varyingIVs = struct {
	sync.Mutex
	known map[[2]int]func() hash.Digest
}{known: map[[2]int]func() hash.Digest{}}

// iv and exts are the hash of the input commitment, for a claim that is padded to so many codes.
func (c Claim) iv(codes int) hash.Digest {
	if c.Longest == 0 {
		return hash.IV(hash.Input, codes)
	}
	return VaryingIV(c.Longest, codes)
}

func (c Claim) exts(codes int) []field.Ext {
	if c.Longest == 0 {
		return rowExts(c.Codes, hash.Reduce(c.Raw))
	}
	exts := make([]field.Ext, VaryingExts(codes))
	copy(exts, circuit.Pack(c.Codes))
	slices.Reverse(exts)
	return append(exts, hash.Exts(hash.Reduce(c.Raw))...)
}
