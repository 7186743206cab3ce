// Package codec is the CBOR in which nodes encode their messages and records.
//
// It promises that equal values give equal bytes. It imports nothing of the project.
package codec

import "github.com/fxamacker/cbor/v2"

var (
	encoding, _ = cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{MaxArrayElements: 1 << 20, MaxMapPairs: 1 << 22, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// Marshal encodes v. Equal values give equal bytes. It panics on
// a type that has no encoding, such as a channel.
func Marshal(v any) []byte {
	data, err := encoding.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// Unmarshal undoes Marshal.
func Unmarshal(data []byte, v any) error { return decoding.Unmarshal(data, v) }

// UnmarshalFirst decodes the first value in data, and returns the bytes that follow it.
func UnmarshalFirst(data []byte, v any) (rest []byte, _ error) {
	return decoding.UnmarshalFirst(data, v)
}
