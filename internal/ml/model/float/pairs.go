package float

// This file halves a polynomial's products, by Winograd's rule for inner products:
//
//	a·s + b·t = (a + t)(b + s) − a·b − s·t.
//
// The coefficients a and b depend only on the segment, and the limbs s and t only on the place. So the tables have a·b and s·t.

import "slices"

// A product is a column of a segment's row times a limb of the basis.
type product struct{ coefficient, limb int }

// products lists those of each of a polynomial's sums, but for the coefficients that are zero in every segment.
func (s *segments) products() (bySum [4][]product) {
	coefficient, limb := 4, 0
	for _, t := range bases {
		for i := range 4 - t.sum {
			isUsed := slices.ContainsFunc(s.rows, func(row []int) bool { return row[coefficient] != 0 })
			for j := range min(t.limbs, 4-t.sum-i) * bit(isUsed) {
				bySum[t.sum+i+j] = append(bySum[t.sum+i+j], product{coefficient, limb + j})
			}
			coefficient++
		}
		limb += t.limbs
	}
	return bySum
}

// paired gives the sums of a segment's polynomial at a place, and the segment's exponent.
func (b *Builder) paired(c *curve, segment, place integer) (sums []integer, exponent integer) {
	s := c.segments()
	products := s.products()
	excess := func(of func(product) int) (total int) {
		for _, list := range products {
			total <<= curveWidth
			for i := 1; i < len(list); i += 2 {
				total += of(list[i-1]) * of(list[i])
			}
		}
		return total
	}
	row := b.columns(c.name+"'s segment", segment, func(i int) []int {
		row := slices.Clone(s.rows[min(i, len(s.rows)-1)])
		last := row[3] - excess(func(p product) int { return row[p.coefficient] })
		carry := (last + 1<<(2*curveWidth-1)) >> (2 * curveWidth)
		row[2], row[3] = row[2]+carry, last-carry<<(2*curveWidth)
		return row
	})
	basis := b.columns(c.name+"'s basis", place, func(place int) []int {
		limbs := append([]int{place - 1<<(placeBits-1)}, basisRow(place)...)
		pieces := make([]int, 3)
		nearestPieces(pieces, -excess(func(p product) int { return limbs[p.limb] }), curveWidth)
		return append(pieces, limbs[1:]...)
	})
	limbs := append([]integer{b.sum(times(1, place), times(-1<<(placeBits-1)))}, basis[3:]...)
	constants := [4][]term{{times(1, row[1])}, {times(1, row[2]), times(1, basis[2])}, {times(1, basis[1])}, {times(1, row[3]), times(1, basis[0])}}
	crossed := func(p, q product) integer { return b.sum(times(1, row[p.coefficient]), times(1, limbs[q.limb])) }
	for k, terms := range constants {
		for pair := range slices.Chunk(products[k], 2) {
			if p := pair[0]; len(pair) == 1 {
				terms = append(terms, times(1, row[p.coefficient], limbs[p.limb]))
			} else {
				terms = append(terms, times(1, crossed(p, pair[1]), crossed(pair[1], p)))
			}
		}
		sums = append(sums, b.sum(terms...))
	}
	return sums, row[0]
}
