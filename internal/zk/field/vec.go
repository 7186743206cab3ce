package field

// Pack holds Lanes extension elements, limb by limb, so that one limb of all
// of them fills a vector register.
type Pack [4][Lanes]Elem

// Vec is a vector of extension elements, Lanes to a Pack.
//
// The kernels over Vecs panic unless their operands have the lengths stated,
// which are equal where nothing is said. The destination may be one of the
// operands, but must not overlap one in any other way.
type Vec []Pack

// Packs returns the length of the shortest Vec that holds n elements.
func Packs(n int) int { return (n + Lanes - 1) / Lanes }

// At returns element i.
func (v Vec) At(i int) Ext {
	p, lane := &v[uint(i)/Lanes], uint(i)%Lanes
	return Ext{p[0][lane], p[1][lane], p[2][lane], p[3][lane]}
}

// Set sets element i to x.
func (v Vec) Set(i int, x Ext) {
	p, lane := &v[uint(i)/Lanes], uint(i)%Lanes
	p[0][lane], p[1][lane], p[2][lane], p[3][lane] = x[0], x[1], x[2], x[3]
}

// Fill sets every element to x.
func (v Vec) Fill(x Ext) {
	fillPlain(v, x)
}

// Add sets dst = a + b.
func Add(dst, a, b Vec) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	addPlain(dst, a, b)
}

// Sub sets dst = a - b.
func Sub(dst, a, b Vec) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	subPlain(dst, a, b)
}

// AddScalar sets dst[i] = a[i] + c.
func AddScalar(dst, a Vec, c Ext) {
	mustFit(len(a) == len(dst))
	addScalarPlain(dst, a, c)
}

// Mul sets dst[i] = a[i]·b[i].
func Mul(dst, a, b Vec) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	mulPlain(dst, a, b)
}

// MulSum sets dst[i] = a[i]·b[i] + c[i]·d[i].
func MulSum(dst, a, b, c, d Vec) {
	mustFit(len(a) == len(dst) && len(b) == len(dst) && len(c) == len(dst) && len(d) == len(dst))
	mulSumPlain(dst, a, b, c, d)
}

// Scale sets dst = c·a.
func Scale(dst, a Vec, c Ext) {
	mustFit(len(a) == len(dst))
	scalePlain(dst, a, c)
}

// AddScaled sets dst = a + c·b.
func AddScaled(dst, a, b Vec, c Ext) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	addScaledPlain(dst, a, b, c)
}

// Dot returns Σ a[i]·b[i].
func Dot(a, b Vec) Ext {
	mustFit(len(a) == len(b))
	return dotPlain(a, b)
}

// Split sets even[i] = src[2i] and odd[i] = src[2i+1]. src is twice as long as
// each of the others, and overlaps neither.
func Split(even, odd, src Vec) {
	mustFit(len(odd) == len(even) && len(src) == 2*len(even))
	splitPlain(even, odd, src)
}

// Fold sets dst[i] = src[2i] + r·(src[2i+1] - src[2i]), which binds the lowest
// variable of a multilinear polynomial to r. src is twice as long as dst, which
// may be its first half.
func Fold(dst, src Vec, r Ext) {
	mustFit(len(src) == 2*len(dst))
	foldPlain(dst, src, r)
}

// Combine adds Σ_j coefs[j]·columns[j][offset+i] to each dst[i].
func Combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	mustFit(len(coefs) == len(columns))
	combinePlain(dst, columns, offset, coefs)
}

// DotBase returns Σ a[i]·b[i]. b has as many elements as a.
func DotBase(a Vec, b []Elem) Ext {
	mustFit(len(b) == len(a)*Lanes)
	return dotBasePlain(a, b)
}

// FoldBase is Fold from the base field. src has twice as many elements as dst.
func FoldBase(dst Vec, src []Elem, r Ext) {
	mustFit(len(src) == 2*len(dst)*Lanes)
	foldBasePlain(dst, src, r)
}

func mustFit(ok bool) {
	if !ok {
		panic("field: operands of mismatched lengths")
	}
}
