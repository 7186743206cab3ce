package scorefile

import "encoding/json"

// A Mark says whether a score may mean nothing. A receipt has the mark of the model's own values, and only a run that has seen
// the claim knows that of its inputs.
type Mark int

// The results leave out Unmarked, and have true for Marked and null for Unknown.
const (
	Unmarked Mark = iota
	Marked
	Unknown
)

// Cell spells the mark for a table of scores.
func (m Mark) Cell() string { return [...]string{"false", "true", ""}[m] }

// MarshalJSON spells the mark for the results.
func (m Mark) MarshalJSON() ([]byte, error) {
	return []byte([...]string{"false", "true", "null"}[m]), nil
}

// UnmarshalJSON inverts MarshalJSON.
func (m *Mark) UnmarshalJSON(text []byte) error {
	var isMarked *bool
	err := json.Unmarshal(text, &isMarked)
	*m = markOf(isMarked)
	return err
}

func markOf(isMarked *bool) Mark {
	switch {
	case isMarked == nil:
		return Unknown
	case *isMarked:
		return Marked
	}
	return Unmarked
}
