package field

// The plain twins: what each kernel means, and what runs without vector units.

func fillPlain(v Vec, x Ext) {
	for i := range len(v) * Lanes {
		v.Set(i, x)
	}
}

func addPlain(dst, a, b Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Add(b.At(i)))
	}
}

func subPlain(dst, a, b Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Sub(b.At(i)))
	}
}

func addScalarPlain(dst, a Vec, c Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Add(c))
	}
}

func mulPlain(dst, a, b Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(b.At(i)))
	}
}

func mulSumPlain(dst, a, b, c, d Vec) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(b.At(i)).Add(c.At(i).Mul(d.At(i))))
	}
}

func scalePlain(dst, a Vec, c Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Mul(c))
	}
}

func addScaledPlain(dst, a, b Vec, c Ext) {
	for i := range len(dst) * Lanes {
		dst.Set(i, a.At(i).Add(b.At(i).Mul(c)))
	}
}

func dotPlain(a, b Vec) Ext {
	var sum Ext
	for i := range len(a) * Lanes {
		sum = sum.Add(a.At(i).Mul(b.At(i)))
	}
	return sum
}

func splitPlain(even, odd, src Vec) {
	for i := range len(even) * Lanes {
		even.Set(i, src.At(2*i))
		odd.Set(i, src.At(2*i+1))
	}
}

func foldPlain(dst, src Vec, r Ext) {
	for i := range len(dst) * Lanes {
		even := src.At(2 * i)
		dst.Set(i, even.Add(src.At(2*i+1).Sub(even).Mul(r)))
	}
}

func combinePlain(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	for j, column := range columns {
		for i := range len(dst) * Lanes {
			dst.Set(i, dst.At(i).Add(coefs[j].Scale(column[offset+i])))
		}
	}
}

func dotBasePlain(a Vec, b []Elem) Ext {
	var sum Ext
	for i, x := range b {
		sum = sum.Add(a.At(i).Scale(x))
	}
	return sum
}

func foldBasePlain(dst Vec, src []Elem, r Ext) {
	for i := range len(dst) * Lanes {
		x := r.Scale(src[2*i+1].Sub(src[2*i]))
		x[0] = x[0].Add(src[2*i])
		dst.Set(i, x)
	}
}

func addBasePlain(dst, a, b []Elem) {
	for i := range dst {
		dst[i] = a[i].Add(b[i])
	}
}

func subBasePlain(dst, a, b []Elem) {
	for i := range dst {
		dst[i] = a[i].Sub(b[i])
	}
}

func mulBasePlain(dst, a, b []Elem) {
	for i := range dst {
		dst[i] = a[i].Mul(b[i])
	}
}

func splitBasePlain(even, odd, src []Elem) {
	for i := range even {
		even[i], odd[i] = src[2*i], src[2*i+1]
	}
}

func fromBytesPlain(dst []Elem, src []uint8) {
	for i, n := range src {
		dst[i] = New(uint32(n))
	}
}

func fromInt16sPlain(dst []Elem, src []int16) {
	for i, n := range src {
		dst[i] = New(uint32(int32(n) + P))
	}
}

func fromInt32sPlain(dst []Elem, src []int32) {
	for i, n := range src {
		dst[i] = FromInt(int64(n))
	}
}
