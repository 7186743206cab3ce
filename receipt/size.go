package receipt

import "fmt"

// maxCardItems bounds a card's fields and list entries, those within tables aside.
// Length alone would not do: package json makes a table of a kilobyte out of "[],".
const maxCardItems = 1 << 14

// checkCardSize bounds the memory that decoding b can take, whatever b holds.
func checkCardSize(b []byte) error {
	if len(b) > MaxCardSize {
		return fmt.Errorf("%d bytes, and at most %d are allowed", len(b), MaxCardSize)
	}
	var open []byte // brackets
	items, quoted := 0, false
	for i := 0; i < len(b); i++ {
		switch c, n := b[i], len(open); {
		case quoted && c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			open = append(open, c)
		case c == ']' || c == '}':
			open = open[:max(0, n-1)]
		case c == ',' && string(open[max(0, n-2):]) != "[[": // only a table is a list in a list
			items++
		}
	}
	if items > maxCardItems {
		return fmt.Errorf("%d items, and at most %d are allowed", items, maxCardItems)
	}
	return nil
}
