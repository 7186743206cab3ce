package trees

// This file tells the card which strings each column knows. The trees test a string's place in the vocabulary, so the
// graph's own lookups never reach the card.

import (
	"cmp"
	"maps"
	"slices"
)

// WithCategories is the importer's version for a model whose card has such lookups. Any other is as version 2 made it.
const WithCategories = 3

// A lookup compares a column of strings with some texts, which are given by their numbers.
type lookup struct {
	column  *scalar
	numbers []float64
}

// ownCategories returns a Find for each lookup of the columns that their input's vocabulary doesn't describe. Those lack
// some of its strings. Or they have both an empty string and a "nan" or a "None", and only test for the former.
func (im *importer) ownCategories() []*scalar {
	if im.earlier {
		return nil
	}
	byColumn := map[*scalar][][]float64{}
	for _, l := range im.lookups {
		byColumn[l.column] = append(byColumn[l.column], l.numbers)
	}
	var finds []*scalar
	for _, column := range slices.SortedFunc(maps.Keys(byColumn), func(a, b *scalar) int { return cmp.Compare(a.place, b.place) }) {
		vocabulary := im.inputOf(column).port.Vocabulary
		has := func(text string) bool {
			_, found := slices.BinarySearch(vocabulary, text)
			return found
		}
		lists := each(byColumn[column], func(numbers []float64) []float64 {
			im.spend(16 * len(numbers))
			return ascending(each(numbers, func(number float64) float64 {
				place, _ := slices.BinarySearch(vocabulary, im.texts[int(number)])
				return float64(place)
			}))
		})
		listsFirst := slices.ContainsFunc(lists, func(keys []float64) bool { return len(keys) > 1 && keys[0] == 0 })
		imputes := has("") && !listsFirst && (has("nan") || has("None"))
		if len(ascending(slices.Concat(lists...))) == len(vocabulary) && !imputes {
			continue
		}
		slices.SortFunc(lists, slices.Compare)
		for _, keys := range slices.CompactFunc(lists, slices.Equal) {
			finds = append(finds, im.find(column, keys))
		}
	}
	return finds
}

func ascending(keys []float64) []float64 {
	slices.Sort(keys)
	return slices.Compact(keys)
}
