package csvinput

// This file tells a comma between a list's items from one inside a number. The text [1,250.50] is two items in compact JSON, and one
// amount where lists are written as [1,250.50, 300.00]. So is [9,5], in a table with decimal commas.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// commas follows how the lists of one column are written.
type commas struct {
	column int
	// spaced says that some list has spaces between its items, and compact that some list's bare commas can't be inside a number.
	spaced, compact bool
	// thousands and decimal are about the first list that could be one number instead, whose commas are those marks.
	thousands, decimal error
}

var (
	groupedNumber = regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(,[0-9]{2,3})*,[0-9]{3}(\.[0-9]*)?$`)
	commaDecimal  = regexp.MustCompile(`^[+-]?([0-9]+|[1-9][0-9]{0,2}(\.[0-9]{3})+),[0-9]+$`)
	leadingZero   = regexp.MustCompile(`,0[0-9]`)
)

func (t *table) commasOf(column int) *commas {
	i := slices.IndexFunc(t.commas, func(c *commas) bool { return c.column == column })
	if i < 0 {
		i, t.commas = len(t.commas), append(t.commas, &commas{column: column})
	}
	return t.commas[i]
}

// look takes a cell of numbers. It refuses one that is neither kind of list. locate adds the cell's place to an error.
func (c *commas) look(cell, datatype string, locate func(error) error) error {
	for list := range strings.FieldsFuncSeq(cell, func(r rune) bool { return r == '[' || r == ']' }) {
		words := strings.Fields(strings.Trim(list, ", "))
		c.spaced = c.spaced || len(words) > 1
		for _, word := range words {
			if word = strings.Trim(word, ","); !strings.Contains(word, ",") {
				continue
			}
			isGrouped, isDecimal := groupedNumber.MatchString(word), strings.HasPrefix(datatype, "FP") && commaDecimal.MatchString(word)
			switch {
			case !isGrouped && !isDecimal:
				c.compact = c.compact || len(words) == 1
				continue
			case len(words) > 1 || leadingZero.MatchString(word):
				return locate(errComma(word))
			}
			if isGrouped && c.thousands == nil {
				c.thousands = locate(errComma(word))
			}
			if isDecimal && c.decimal == nil {
				c.decimal = locate(errComma(word))
			}
		}
	}
	return nil
}

func errComma(word string) error {
	return fmt.Errorf("%.40q may be one number or several: in a list, write numbers with a decimal point and no separators of thousands, and a space after each comma", word)
}

// commasInDoubt reports whether later rows could yet make checkCommas refuse the table.
func (t *table) commasInDoubt() bool {
	return slices.ContainsFunc(t.commas, func(c *commas) bool { return !c.compact && cmp.Or(c.thousands, c.decimal) != nil })
}

// checkCommas is for the table's end. A comma that could be inside a number passes only if nothing speaks against compact JSON.
func (t *table) checkCommas() (err error) {
	bySemicolons := t.reader.Reader != nil && t.reader.Comma == ';' // as spreadsheets save where the decimal mark is a comma
	for _, c := range t.commas {
		switch {
		case c.compact:
		case c.spaced:
			err = cmp.Or(err, c.thousands, c.decimal)
		case t.numbers.mark == ',' || bySemicolons && t.numbers.mark != '.':
			err = cmp.Or(err, c.decimal)
		}
	}
	return err
}
