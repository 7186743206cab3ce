package receipt

// This file names the reasons for a score (docs/guides/prepare.md, "Reasons").

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of the reasons.
const (
	MaxReasons    = 256
	MaxReasonName = 256 // bytes
	MaxTopReasons = 3
)

// A Reason is a group of columns, and how far it has moved a request's raw score from the usual one.
// Its name is the publisher's text, so it must be quoted or escaped wherever it is shown.
type Reason struct {
	Name  string  `json:"name"`
	Share float32 `json:"share"`
}

// Reasons returns the names of all the model's reasons, in the order of their output, or nil if it has none.
func (c *Card) Reasons() []string {
	if i := slices.IndexFunc(c.Outputs, hasReasons); i >= 0 {
		return c.Outputs[i].Reasons
	}
	return nil
}

// TopReasons returns the reasons that raise a result's score most, the greatest first. Of equal shares, the card's earlier one
// comes first. The list is empty if no reason raises the score, and nil only if the model has no reasons.
// The outputs must be shaped as the card says.
func (c *Card) TopReasons(outputs []Tensor) []Reason {
	at := slices.IndexFunc(c.Outputs, hasReasons)
	if at < 0 {
		return nil
	}
	var raising []Reason
	for i, name := range c.Outputs[at].Reasons {
		if share := float32(outputs[at].Data[i]); share > 0 && share <= math.MaxFloat32 {
			raising = append(raising, Reason{name, share})
		}
	}
	slices.SortStableFunc(raising, func(a, b Reason) int { return cmp.Compare(b.Share, a.Share) })
	return append([]Reason{}, raising[:min(len(raising), MaxTopReasons)]...)
}

func hasReasons(p Port) bool { return len(p.Reasons) > 0 }

// checkReasons returns an error unless at most one output has reasons, and each of its values has a name of its own.
func checkReasons(inputs, outputs []Port) error {
	at := slices.IndexFunc(outputs, hasReasons)
	if slices.ContainsFunc(inputs, hasReasons) || slices.ContainsFunc(outputs[at+1:], hasReasons) {
		return errors.New("only one output may have reasons, and no input")
	}
	if at < 0 {
		return nil
	}
	p := outputs[at]
	if p.Datatype != "FP32" || len(p.Reasons) != p.Width() || len(p.Reasons) > MaxReasons {
		return fmt.Errorf("%d reasons are named for the output %.80q, which must have as many values of FP32, and at most %d", len(p.Reasons), p.Name, MaxReasons)
	}
	for i, name := range p.Reasons {
		if strings.TrimSpace(name) == "" || len(name) > MaxReasonName || !utf8.ValidString(name) {
			return fmt.Errorf("a reason's name must be UTF-8 of 1 to %d bytes", MaxReasonName)
		}
		if slices.Contains(p.Reasons[:i], name) {
			return fmt.Errorf("two reasons are named %.80q", name)
		}
	}
	return nil
}
