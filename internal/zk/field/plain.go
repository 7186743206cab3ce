package field

// plain holds the kernels' plain twins: what each one means, and what runs
// without vector instructions.
type plain struct{}

func (plain) addScalar(dst, a Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Add(*c))
	}
}

func (plain) mul(dst, a, b Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(b.At(i)))
	}
}

func (plain) mulSum(dst, a, b, c, d Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(b.At(i)).Add(c.At(i).Mul(d.At(i))))
	}
}

func (plain) scale(dst, a Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(*c))
	}
}

func (plain) addScaled(dst, a, b Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Add(b.At(i).Mul(*c)))
	}
}

func (plain) dot(a, b Vec) Ext {
	var sum Ext
	for i := range len(a) * Lanes {
		sum = sum.Add(a.At(i).Mul(b.At(i)))
	}
	return sum
}

func (plain) split(even, odd, src Vec) {
	for i := range len(even) * Lanes {
		even.Set(i, src.At(2*i))
		odd.Set(i, src.At(2*i+1))
	}
}

func (plain) fold(dst, src Vec, r *Ext) {
	for i := range len(dst) * Lanes {
		even := src.At(2 * i)
		dst.Set(i, even.Add(src.At(2*i+1).Sub(even).Mul(*r)))
	}
}

func (plain) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	for j, column := range columns {
		for i := range len(dst) * Lanes {
			dst.Set(i, dst.At(i).Add(coefs[j].Scale(column[offset+i])))
		}
	}
}

func (plain) dotBase(a Vec, b []Elem) Ext {
	var sum Ext
	for i, x := range b {
		sum = sum.Add(a.At(i).Scale(x))
	}
	return sum
}

func (plain) foldBase(dst Vec, src []Elem, r *Ext) {
	for i := range len(dst) * Lanes {
		x := r.Scale(src[2*i+1].Sub(src[2*i]))
		x[0] = x[0].Add(src[2*i])
		dst.Set(i, x)
	}
}

// The base kernels end with a plain loop, to which these leave everything.

func (plain) splitBase(_, _, _ []Elem) int   { return 0 }
func (plain) fromBytes([]Elem, []uint8) int  { return 0 }
func (plain) fromInt16s([]Elem, []int16) int { return 0 }
func (plain) fromInt32s([]Elem, []int32) int { return 0 }
