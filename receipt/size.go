package receipt

import (
	"fmt"
	"slices"
)

// These bound a card's fields and list entries, those within tables aside. Length alone would
// not do: package json makes a table of a kilobyte out of "[],".
const (
	maxListItems = 1 << 19 // in lists of numbers or strings
	maxCardItems = 1 << 14 // elsewhere
)

var plainLists = []string{`"values":`, `"columns":`, `"in":`, `"vocabulary":`}

// checkCardSize bounds the memory that decoding b can take, whatever b holds.
func checkCardSize(b []byte) error {
	if len(b) > MaxCardSize {
		return fmt.Errorf("%d bytes, and at most %d are allowed", len(b), MaxCardSize)
	}
	const plainList = '('
	var open []byte // brackets
	items, listed, quoted, lastString := 0, 0, false, 0
	for i := 0; i < len(b); i++ {
		switch c, n := b[i], len(open); {
		case quoted && c == '\\':
			i++
		case c == '"':
			if !quoted {
				lastString = i
			}
			quoted = !quoted
		case quoted:
		case c == '[' && i-lastString < 16 && slices.Contains(plainLists, string(b[lastString:i])):
			open = append(open, plainList)
		case c == '[' || c == '{':
			open = append(open, c)
		case c == ']' || c == '}':
			open = open[:max(0, n-1)]
		case c == ',' && n > 0 && open[n-1] == plainList:
			listed++
		case c == ',' && string(open[max(0, n-2):]) != "[[": // only a table is a list in a list
			items++
		}
	}
	if items > maxCardItems || listed > maxListItems {
		return fmt.Errorf("%d items and %d constants, and at most %d and %d are allowed", items, listed, maxCardItems, maxListItems)
	}
	return nil
}
