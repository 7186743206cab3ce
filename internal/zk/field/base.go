package field

// The kernels over slices of base elements take any length. Their rules for
// lengths and overlap are those of Vec.

// AddBase sets dst = a + b.
func AddBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	addBasePlain(dst, a, b)
}

// SubBase sets dst = a - b.
func SubBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	subBasePlain(dst, a, b)
}

// MulBase sets dst[i] = a[i]·b[i].
func MulBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	mulBasePlain(dst, a, b)
}

// SplitBase is Split in the base field.
func SplitBase(even, odd, src []Elem) {
	mustFit(len(odd) == len(even) && len(src) == 2*len(even))
	splitBasePlain(even, odd, src)
}

// FromBytes sets dst[i] = src[i].
func FromBytes(dst []Elem, src []uint8) {
	mustFit(len(src) == len(dst))
	fromBytesPlain(dst, src)
}

// FromInt16s sets dst[i] = src[i] mod P.
func FromInt16s(dst []Elem, src []int16) {
	mustFit(len(src) == len(dst))
	fromInt16sPlain(dst, src)
}

// FromInt32s sets dst[i] = src[i] mod P.
func FromInt32s(dst []Elem, src []int32) {
	mustFit(len(src) == len(dst))
	fromInt32sPlain(dst, src)
}
