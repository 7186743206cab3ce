package onnx

import (
	"encoding/hex"
	"errors"
	"math"
)

// ErrPreparedEarlier is a warning: such a file's scores are its own, but may not be those of the model that it was made from.
var ErrPreparedEarlier = errors.New("a release before 0.3.1 prepared it, and may have misread the model: prepare that again, as the changelog says")

// CheckPreparer returns ErrPreparedEarlier or nil. Every release's prepare has written a salt of 32 bytes in hex, and only later ones a RulesKey.
func CheckPreparer(file File) error {
	m, _, _, err := parseSource(file, math.MaxInt32)
	if err != nil {
		return nil
	}
	metadata := map[string]string{}
	for _, entry := range m.MetadataProps {
		metadata[entry.GetKey()] = entry.GetValue()
	}
	if salt, err := hex.DecodeString(metadata[SaltKey]); err == nil && len(salt) == 32 && metadata[RulesKey] == "" {
		return ErrPreparedEarlier
	}
	return nil
}

// RulesKey, in a model's metadata, names the first release whose rules prepare followed.
const RulesKey = "sliceproof.rules"
