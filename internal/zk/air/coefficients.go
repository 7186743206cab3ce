package air

import "github.com/sliceproof/sliceproof/internal/zk/field"

// A line is start + X·slope: a factor, on each pair of rows of a block.
type line struct{ start, slope field.Vec }

func split(block field.Vec, buf *[blockPacks]field.Pack) line {
	l := line{buf[:pairPacks], buf[pairPacks:]}
	field.Split(l.start, l.slope, block)
	field.Sub(l.slope, l.slope, l.start)
	return l
}

// A loader returns a block of the factor with the given number, which is the form f. It
// is valid until the next call with the same slot.
type loader func(factor int, f form, slot int) line

var one = []field.Ext{field.ExtOne}

// foldedCubes sets c2 and c3 to the cubes' share: k·(a + X·d)³ has 3·kd²·a and kd²·d.
func (s *summand) foldedCubes(c2, c3 field.Vec, load loader, buf *scratch) {
	clear(c2)
	clear(c3)
	sum := buf.work[2][:]
	// Two at a time, since a sum of two products is reduced only once.
	for first := 0; first < len(s.cubed); first += 2 {
		var l [2]line
		for i := range l {
			square := buf.work[i][:]
			if c := first + i; c < len(s.cubed) {
				l[i] = load(c, form{s.cubes.columns[c : c+1], one}, i)
				field.Mul(square, l[i].slope, l[i].slope)
				field.Scale(square, square, s.cubes.coefs[c])
			} else {
				l[i] = l[0]
				clear(square)
			}
		}
		field.MulSum(sum, buf.work[0][:], l[0].start, buf.work[1][:], l[1].start)
		field.Add(c2, c2, sum)
		field.MulSum(sum, buf.work[0][:], l[0].slope, buf.work[1][:], l[1].slope)
		field.Add(c3, c3, sum)
	}
	triple(c2)
}

// baseCubes is foldedCubes for block b in the first round, which is in the base field.
func (s *summand) baseCubes(c2, c3 field.Vec, b int, buf *scratch) {
	clear(c2)
	clear(c3)
	var starts, slopes [len(buf.base[0])][]field.Elem
	var square [BlockRows / 2]field.Elem
	for first := 0; first < len(s.cubed); first += len(starts) {
		n := min(len(starts), len(s.cubed)-first)
		for i, column := range s.cubes.columns[first:][:n] {
			a, d := buf.base[0][i][:], buf.base[1][i][:]
			field.SplitBase(a, d, column[b*BlockRows:][:BlockRows])
			field.SubBase(d, d, a)
			field.MulBase(square[:], d, d)
			field.MulBase(a, a, square[:])
			field.MulBase(d, d, square[:])
			starts[i], slopes[i] = a, d
		}
		field.Combine(c2, starts[:n], 0, s.cubes.coefs[first:][:n])
		field.Combine(c3, slopes[:n], 0, s.cubes.coefs[first:][:n])
	}
	triple(c2)
}

func triple(v field.Vec) { field.Scale(v, v, field.Lift(field.New(3))) }

// addProducts adds the products' share to c2 and c3.
func (s *summand) addProducts(c2, c3 field.Vec, load loader, buf *scratch) {
	top, middle := buf.work[0][:], buf.work[1][:] // the coefficients of X² and X in x·y
	factor := len(s.cubed)
	for _, p := range s.products {
		x, y := load(factor, p[0], 0), load(factor+1, p[1], 1)
		field.Mul(top, x.slope, y.slope)
		if len(p) == 2 {
			field.Add(c2, c2, top)
		} else {
			z := load(factor+2, p[2], 2)
			field.MulSum(middle, x.start, y.slope, x.slope, y.start)
			field.MulSum(middle, middle, z.slope, top, z.start)
			field.Add(c2, c2, middle)
			field.Mul(top, top, z.slope)
			field.Add(c3, c3, top)
		}
		factor += len(p)
	}
}
