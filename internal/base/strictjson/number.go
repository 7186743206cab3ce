package strictjson

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
)

// Number reads a text that is one finite number of JSON, and nothing else.
func Number(text string) (v float64, ok bool) {
	v, end, ok := number([]byte(text), 0)
	return v, ok && end == len(text)
}

// number reads a finite number at b[start], as RFC 8259 writes it, and returns where it ends. Package strconv
// would take more, such as "+1", "01" and ".5". The value is the one that it gives, in under half its time.
func number(b []byte, start int) (v float64, end int, ok bool) {
	var sign uint64
	if byteAt(b, start) == '-' {
		sign = 1
	}
	first := start + int(sign)
	var digits uint64 // which means nothing if there are more than 19
	if end = first + 1; byteAt(b, first) != '0' {
		digits, end = addDigits(0, b, first)
	}
	count, decimals := end-first, 0
	ok = count > 0
	if byteAt(b, end) == '.' {
		point := end
		if byteAt(b, first) == '0' { // zeros at the start can't overflow
			for count = 0; byteAt(b, end+1) == '0'; end++ {
				count--
			}
		}
		digits, end = addDigits(digits, b, end+1)
		decimals = end - point - 1
		count, ok = count+decimals, ok && decimals > 0
	}
	if byteAt(b, end)|0x20 == 'e' {
		if end++; byteAt(b, end) == '+' || byteAt(b, end) == '-' {
			end++
		}
		_, end = addDigits(0, b, end) // strconv refuses an exponent with none
	} else if count <= 19 && decimals < len(powersOf5) {
		return math.Float64frombits(math.Float64bits(decimal(digits, decimals)) | sign<<63), end, ok
	}
	v, err := strconv.ParseFloat(string(b[start:end]), 64)
	return v, end, ok && err == nil
}

// addDigits appends the decimal digits at b[i] to n, and returns where they end.
func addDigits(n uint64, b []byte, i int) (uint64, int) {
	const ones = 0x0101010101010101
	for ; i+8 <= len(b); i += 8 {
		w := binary.LittleEndian.Uint64(b[i:]) ^ '0'*ones
		if (w|(w+(0x80-10)*ones))&(0x80*ones) != 0 { // some byte is 10 or more
			break
		}
		w = (w*10 + w>>8) & 0x00ff00ff00ff00ff // pairs of digits, then fours, then all eight
		w = (w*100 + w>>16) & 0x0000ffff0000ffff
		n = n*1e8 + uint64(uint32(w*1e4+w>>32))
	}
	for ; i < len(b) && b[i]-'0' < 10; i++ {
		n = n*10 + uint64(b[i]-'0')
	}
	return n, i
}

// powersOf5 are all that fit in 64 bits.
var powersOf5 = func() (powers [28]uint64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 5 * powers[i-1]
	}
	return powers
}()

// decimal returns the float64 nearest to n/10^k, which is n/5^k/2^k. With both shifted to begin at the top bit, the quotient has 63 or 64 bits.
// Its last is set if there is a remainder, so converting it to 53 bits rounds as the exact quotient would.
func decimal(n uint64, k int) float64 {
	if n < 1<<53 && k < 16 { // both are exact as floats, so their quotient is rounded once
		return float64(int64(n)) / float64(int64(powersOf5[k]<<k))
	}
	up, divisorUp := bits.LeadingZeros64(n), bits.LeadingZeros64(powersOf5[k])
	n <<= up
	quotient, remainder := bits.Div64(n>>1, n<<63, powersOf5[k]<<divisorUp)
	quotient = quotient>>1 | min(quotient&1|remainder, 1) // 62 or 63 bits, since an int64 converts faster
	return float64(int64(quotient)) * math.Float64frombits(uint64(1023-62-up+divisorUp-k)<<52)
}
