package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/receipt"
)

func describeCard(ports []receipt.Port) string {
	const text = "card is in every receipt. It shows the ports' names, shapes, scales and categories, and the steps before and after the proof, with %d numbers that are not round"
	return fmt.Sprintf(text, importer.PublicNumbers(ports))
}

// describePort says what becomes of a port's values, and above all where they clip.
func describePort(p receipt.Port) string {
	switch {
	case p.Stages != nil && p.Joined:
		return "computed by the verifier from the same proved values"
	case p.Stages != nil:
		return fmt.Sprintf("computed by the verifier from %d proved bytes", p.Codes)
	case p.Joined:
		return "read together with the next input"
	case p.Values != nil:
		return "one of 256 values in the card"
	case p.Scale > 0:
		return describeReading(receipt.Reading{Scale: p.Scale, Zero: int(p.Zero)})
	case p.Readings == nil:
		return "as it is"
	}
	var uses []string
	for _, r := range p.Readings {
		use := describeReading(r)
		if r.Stages != nil {
			use = "preprocessed, then " + use
		}
		if !slices.Contains(uses, use) {
			uses = append(uses, use)
		}
	}
	return brief(uses, 3, "; ")
}

func describeReading(r receipt.Reading) string {
	switch {
	case r.Key > 0:
		return "compared exactly"
	case r.Rows > 0:
		return fmt.Sprintf("an index into %d rows", r.Rows)
	case r.Scale == 0:
		return fmt.Sprintf("an integer from %d to %d", -r.Zero, r.Greatest()-r.Zero)
	}
	return fmt.Sprintf("from %.4g to %.4g in steps of %.3g", float32(-r.Zero)*r.Scale, float32(r.Greatest()-r.Zero)*r.Scale, r.Scale)
}

// publicConstants lists what a port puts into the card, other than its scales.
func publicConstants(p receipt.Port) (lines []string) {
	if len(p.Columns) > 0 {
		lines = append(lines, "names\t"+briefList("%.20q", p.Columns))
	}
	if len(p.Reasons) > 0 {
		lines = append(lines, "reasons\t"+briefList("%.20q", p.Reasons))
	}
	if len(p.Vocabulary) > 0 {
		lines = append(lines, "vocabulary\t"+briefList("%.20q", p.Vocabulary))
	}
	if len(p.Values) > 0 {
		lines = append(lines, fmt.Sprintf("tables\t%d of 256 values", len(p.Values)))
	}
	stages := slices.Clone(p.Stages)
	for _, r := range p.Readings {
		if len(r.Columns) > 0 {
			lines = append(lines, "columns\t"+briefList("%d", r.Columns))
		}
		stages = append(stages, r.Stages...)
	}
	for _, s := range stages {
		if len(s.Values) > 0 {
			lines = append(lines, s.Op+"\t"+briefList("%.4g", s.Values))
		}
	}
	return lines
}

func briefList[T any](format string, values []T) string {
	words := make([]string, len(values))
	for i, v := range values {
		words[i] = fmt.Sprintf(format, v)
	}
	return brief(words, 6, ", ")
}

// brief joins at most so many words, and counts the rest.
func brief(words []string, most int, separator string) string {
	if len(words) <= most {
		return strings.Join(words, separator)
	}
	return fmt.Sprintf("%s and %d more", strings.Join(words[:most], separator), len(words)-most)
}
