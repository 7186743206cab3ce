package air

import "github.com/sliceproof/sliceproof/internal/zk/field"

// A line is start + X·slope: a factor, on each pair of rows of a block.
type line struct{ start, slope field.Vec }

func split(rows, buf field.Vec) line {
	l := line{buf[:len(rows)/2], buf[len(rows)/2 : len(rows)]}
	field.Split(l.start, l.slope, rows)
	field.Sub(l.slope, l.slope, l.start)
	return l
}

// A loader returns a block of the factor with the given number, which is the form f. It
// is valid until the next call with the same slot.
type loader func(factor int, f form, slot int) line

var one = []field.Ext{field.ExtOne}

// coefficients sets a block's c2 and c3, in a round whose factors are in the extension field.
func (s *summand) coefficients(c2, c3 field.Vec, load loader, buf *scratch) {
	s.setCubes(c2, c3, load, buf)
	s.addProducts(c2, c3, load, buf)
}

// setCubes sets c2 and c3 to the cubes' share: k·(a + X·d)³ has 3·kd²·a and kd²·d.
func (s *summand) setCubes(c2, c3 field.Vec, load loader, buf *scratch) {
	clear(c2)
	clear(c3)
	cubed, sum := s.cubes.columns, buf.work[2][:len(c2)]
	squares := [2]field.Vec{buf.work[0][:len(c2)], buf.work[1][:len(c2)]}
	// Two at a time, since a sum of two products is reduced only once.
	for first := 0; first < len(cubed); first += 2 {
		var l [2]line
		for i, square := range squares {
			if c := first + i; c < len(cubed) {
				l[i] = load(c, form{cubed[c : c+1], one}, i)
				field.Mul(square, l[i].slope, l[i].slope)
				field.Scale(square, square, s.cubes.coefs[c])
			} else {
				l[i] = l[0]
				clear(square)
			}
		}
		field.MulSum(sum, squares[0], l[0].start, squares[1], l[1].start)
		field.Add(c2, c2, sum)
		field.MulSum(sum, squares[0], l[0].slope, squares[1], l[1].slope)
		field.Add(c3, c3, sum)
	}
	field.Add(sum, c2, c2)
	field.Add(c2, c2, sum)
}

// addProducts adds the products' share to c2 and c3.
func (s *summand) addProducts(c2, c3 field.Vec, load loader, buf *scratch) {
	top, middle := buf.work[0][:len(c2)], buf.work[1][:len(c2)] // the coefficients of X² and X in x·y
	factor := len(s.cubes.columns)
	for _, p := range s.products {
		x, y := load(factor, form{p.prefix[:1], one}, 0), load(factor+1, p.last, 1)
		field.Mul(top, x.slope, y.slope)
		if len(p.prefix) == 1 {
			field.Add(c2, c2, top)
		} else {
			z := load(factor+2, form{p.prefix[1:], one}, 2)
			field.MulSum(middle, x.start, y.slope, x.slope, y.start)
			field.MulSum(middle, middle, z.slope, top, z.start)
			field.Add(c2, c2, middle)
			field.Mul(top, top, z.slope)
			field.Add(c3, c3, top)
		}
		factor += len(p.prefix) + 1
	}
}
