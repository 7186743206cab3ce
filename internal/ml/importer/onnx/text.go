package onnx

import (
	"errors"
	"slices"
)

// ErrText is the answer to an operator for which ReadsText holds.
var ErrText = errors.New("a step on free text can't be proved, even by sliceproof.prepare: do it before sending the request, " +
	"and tie the text to the receipt with prepare's bound=")

// ReadsText reports whether an operator takes a string apart.
func ReadsText(op string) bool {
	return slices.Contains([]string{"TfIdfVectorizer", "Tokenizer", "StringNormalizer", "StringSplit", "StringConcat", "RegexFullMatch"}, op)
}
