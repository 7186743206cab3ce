package field

// plain holds the kernels' plain twins.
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

func (plain) dot(a, b Vec) (sum Ext) {
	for i := range len(a) * Lanes {
		sum = sum.Add(a.At(i).Mul(b.At(i)))
	}
	return sum
}

func (plain) dotBase(a Vec, b []Elem) (sum Ext) {
	for i := range b {
		sum = sum.Add(a.At(i).Scale(b[i]))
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
		dst.Set(i, src.At(2*i+1).Sub(src.At(2*i)).Mul(*r).Add(src.At(2*i)))
	}
}

func (plain) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	for i := range len(dst) * Lanes {
		for j, column := range columns {
			dst.Set(i, dst.At(i).Add(coefs[j].Scale(column[offset+i])))
		}
	}
}

func (plain) splitLimb(even, odd Vec, limb int, c Elem, x []Elem) {
	for i := range len(x) / 2 {
		even[i/Lanes][limb][i%Lanes], odd[i/Lanes][limb][i%Lanes] = c.Sub(x[2*i]), c.Sub(x[2*i+1])
	}
}
