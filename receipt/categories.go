package receipt

// This file is what an input makes of a value that is none of its categories.

import (
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// MissingText is the string that stands for a missing value of a BYTES input. That is the empty one, unless the
// model knows only "nan", which is how scikit-learn's encoders are exported if they were fitted with gaps.
func (p Port) MissingText() string {
	if !p.knows("") && p.knows("nan") {
		return "nan"
	}
	return ""
}

func (p Port) knows(text string) bool {
	_, found := slices.BinarySearch(p.Vocabulary, text)
	return found
}

// noteUnknown lists an input's strings that the model has no category for. It compares none if it has no vocabulary.
func (c *Card) noteUnknown(list *Saturations, port int, t *Tensor) {
	p := c.Inputs[port]
	for i, text := range t.Text {
		if len(p.Vocabulary) > 0 && len(*list) < MaxSaturations && !p.knows(text) {
			list.add(Saturation{Input: p.Name, Index: i, Column: p.column(i), Unknown: true, Near: c.nearMatches()[port][skeleton(text)]})
		}
	}
}

// listsCategories reports whether a stage looks values up among categories. One key is only a test, as for a missing value.
func (s Stage) listsCategories() bool { return s.Op == "Find" && len(s.Values) > 1 }

// A nearIndex has, for each input, its vocabulary by skeleton. It is made when a string is first unknown.
type nearIndex struct {
	once    sync.Once
	byInput []map[string]string
}

func (c *Card) nearMatches() []map[string]string {
	index := c.near
	if index == nil {
		index = new(nearIndex)
	}
	index.once.Do(func() {
		for _, p := range c.Inputs {
			near := map[string]string{}
			for _, text := range p.Vocabulary {
				near[skeleton(text)] = text
			}
			delete(near, "")
			index.byInput = append(index.byInput, near)
		}
	})
	return index.byInput
}

// maxNear bounds the strings that have a near match or are one, and so the time and the room that listing them takes.
const maxNear = 256

// skeleton leaves out case, accents, spaces and invisible characters. It is empty for a long string.
func skeleton(text string) string {
	if len(text) > maxNear {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
}
