package field

// plain holds the kernels' plain twins: what each one means, and what runs
// without vector instructions.
type plain struct{}

func (v Vec) get(i int) quad {
	p, lane := &v[uint(i)/Lanes], uint(i)%Lanes
	return quad{p[0][lane], p[1][lane], p[2][lane], p[3][lane]}
}

func (v Vec) put(i int, x quad) {
	p, lane := &v[uint(i)/Lanes], uint(i)%Lanes
	p[0][lane], p[1][lane], p[2][lane], p[3][lane] = x.l0, x.l1, x.l2, x.l3
}

func (plain) addScalar(dst, a Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.put(i, a.get(i).add(quadOf(c)))
	}
}

func (plain) mul(dst, a, b Vec) {
	for i := range len(dst) * Lanes {
		dst.put(i, a.get(i).mul(b.get(i)))
	}
}

func (plain) mulSum(dst, a, b, c, d Vec) {
	for i := range len(dst) * Lanes {
		dst.put(i, a.get(i).mul(b.get(i)).add(c.get(i).mul(d.get(i))))
	}
}

func (plain) scale(dst, a Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.put(i, a.get(i).mul(quadOf(c)))
	}
}

func (plain) addScaled(dst, a, b Vec, c *Ext) {
	for i := range len(dst) * Lanes {
		dst.put(i, a.get(i).add(b.get(i).mul(quadOf(c))))
	}
}

func (plain) dot(a, b Vec) Ext {
	var sum quad
	for i := range len(a) * Lanes {
		sum = sum.add(a.get(i).mul(b.get(i)))
	}
	return sum.ext()
}

func (plain) split(even, odd, src Vec) {
	for i := range len(even) * Lanes {
		even.put(i, src.get(2*i))
		odd.put(i, src.get(2*i+1))
	}
}

func (plain) fold(dst, src Vec, r *Ext) {
	for i := range len(dst) * Lanes {
		even := src.get(2 * i)
		dst.put(i, even.add(src.get(2*i+1).sub(even).mul(quadOf(r))))
	}
}

func (plain) combine(dst Vec, c *Ext, columns [][]Elem, offset int, coefs []Ext) {
	if c != nil {
		dst.Fill(*c)
	}
	for j, column := range columns {
		for i := range len(dst) * Lanes {
			dst.put(i, dst.get(i).add(quadOf(&coefs[j]).scale(column[offset+i])))
		}
	}
}

func (plain) dotBase(a Vec, b []Elem) Ext {
	var sum quad
	for i, x := range b {
		sum = sum.add(a.get(i).scale(x))
	}
	return sum.ext()
}

func (plain) foldBase(dst Vec, src []Elem, r *Ext) {
	for i := range len(dst) * Lanes {
		x := quadOf(r).scale(src[2*i+1].Sub(src[2*i]))
		x.l0 = x.l0.Add(src[2*i])
		dst.put(i, x)
	}
}

func (plain) setLimb(dst Vec, limb int, c Elem, x []Elem) {
	for i := range x {
		dst[i/Lanes][limb][i%Lanes] = c.Sub(x[i])
	}
}

func (plain) addColumns(k *Map, dst, a *Pack, x0, x1, x2, x3 *Row) {
	for i := range Lanes {
		sum := a.vec().get(i)
		for j, x := range [...]Elem{x0[i], x1[i], x2[i], x3[i]} {
			sum = sum.add(quadOf(&k.columns[j]).scale(x))
		}
		dst.vec().put(i, sum)
	}
}
