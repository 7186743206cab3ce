package receipt

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// A Reading is one way in which a model takes codes from an input: it picks some of
// the values, passes them through stages, and then either quantizes each or takes it
// for the number of a row in an embedding table.
type Reading struct {
	Columns []int   `json:"columns,omitempty"` // all of them, if there are none
	Stages  []Stage `json:"stages,omitempty"`
	Scale   float32 `json:"scale,omitempty"`
	Zero    uint8   `json:"zero,omitempty"`
	// Rows is the length of the table. As in ONNX, an index runs from -Rows to
	// Rows - 1, and a negative one counts from the end.
	Rows int `json:"rows,omitempty"`
}

// A row's codes are its digits, the least first. They have seven bits, so that the
// third one's place value is still a 16-bit weight.
const (
	digitBits    = 7
	maxTableRows = 1 << (3 * digitBits)
)

// digits counts the codes of one value.
func (r Reading) digits() int {
	if r.Rows <= 1 {
		return 1
	}
	return (bits.Len(uint(r.Rows-1)) + digitBits - 1) / digitBits
}

// width counts the values that r takes of a port that has so many.
func (r Reading) width(port int) int {
	if len(r.Columns) > 0 {
		return len(r.Columns)
	}
	return port
}

func (r Reading) check(port int) error {
	switch {
	case slices.ContainsFunc(r.Columns, func(c int) bool { return c < 0 || c >= port }):
		return errors.New("a column is out of range")
	case r.Rows < 0 || r.Rows > maxTableRows || r.Rows == 0 && !goodScale(r.Scale):
		return fmt.Errorf("a reading needs a scale, or at most %d rows", maxTableRows)
	}
	_, err := checkStages(r.Stages, r.width(port), false)
	return err
}

// appendCodes takes all of a port's values, which fit its type, and reports those that saturate.
func (r Reading) appendCodes(codes []byte, data []float64, saturated func(index int)) ([]byte, error) {
	column := func(i int) int {
		if len(r.Columns) > 0 {
			return r.Columns[i]
		}
		return i
	}
	x := make([]float32, r.width(len(data)))
	for i := range x {
		x[i] = float32(data[column(i)])
	}
	for i, v := range runStages(r.Stages, x) {
		given := data[column(i)]
		switch rows := float32(r.Rows); {
		case math.IsNaN(float64(v)):
			return nil, fmt.Errorf("data[%d]: the model's preprocessing turns %v into NaN", column(i), given)
		case r.Rows == 0:
			code := math.RoundToEven(float64(float32(v/r.Scale))) + float64(r.Zero)
			if code < 0 || code > 255 {
				saturated(column(i))
			}
			codes = append(codes, byte(min(max(code, 0), 255)))
		case -rows <= v && v < rows:
			row := (int(v) + r.Rows) % r.Rows
			for range r.digits() {
				codes, row = append(codes, byte(row%(1<<digitBits))), row>>digitBits
			}
		case len(r.Stages) > 0:
			return nil, fmt.Errorf("data[%d]: %v gives the index %.0f, which is out of range for a table of %d rows", column(i), given, v, r.Rows)
		default:
			return nil, fmt.Errorf("data[%d]: the index %.0f is out of range for a table of %d rows", column(i), given, r.Rows)
		}
	}
	return codes, nil
}
