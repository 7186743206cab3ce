package csvinput

// This file tells a comma between a list's items from one inside a number. The text [1,250.50] is two items in compact JSON, and one
// amount where lists are written as [1,250.50, 300.00]. So is [9,5], in a table with decimal commas, where [9,50,3,25] may be two.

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
	// pointed says that some compact list has a decimal point, so that the column does not follow the table's decimal comma.
	pointed bool
	// thousands and decimal are about the first list that could have fewer numbers instead, with commas that are those marks.
	thousands, decimal error
}

const wholeNumber = `[+-]?([0-9]+|[1-9][0-9]{0,2}(\.[0-9]{3})+)`

var (
	groupedNumber = regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(,[0-9]{2,3})*,[0-9]{3}(\.[0-9]*)?$`)
	commaDecimals = regexp.MustCompile(`^(` + wholeNumber + `,)+[0-9]+(,` + wholeNumber + `)*$`)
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
// The count of a line's values shows a decimal comma, so mayHaveDecimals is only for a list of single floats.
func (c *commas) look(cell string, mayHaveDecimals bool, locate func(error) error) error {
	for list := range strings.FieldsFuncSeq(cell, func(r rune) bool { return r == '[' || r == ']' }) {
		words := strings.Fields(strings.Trim(list, ", "))
		c.spaced = c.spaced || len(words) > 1
		for _, word := range words {
			if word = strings.Trim(word, ","); !strings.Contains(word, ",") {
				continue
			}
			isGrouped, isDecimal := groupedNumber.MatchString(word), mayHaveDecimals && commaDecimals.MatchString(word)
			switch {
			case (mayHaveDecimals || isGrouped) && leadingZero.MatchString(word), len(words) > 1 && (isGrouped || isDecimal):
				return locate(errComma(word))
			case len(words) > 1 || isGrouped:
			case !isDecimal:
				c.compact, c.pointed = true, c.pointed || strings.Contains(word, ".")
			case strings.Count(word, ",")%2 == 0: // which can't be numbers that all have decimals
				c.compact = true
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
	return slices.ContainsFunc(t.commas, func(c *commas) bool {
		mayTurnToComma := !t.numbers.sure || t.numbers.mark == ','
		return !c.compact && cmp.Or(c.thousands, c.decimal) != nil || !c.pointed && c.decimal != nil && mayTurnToComma
	})
}

// checkCommas is for the table's end. A comma that could be inside a number passes only if nothing speaks against compact JSON.
func (t *table) checkCommas() (err error) {
	bySemicolons := t.reader.Reader != nil && t.reader.Comma == ';' // as spreadsheets save where the decimal mark is a comma
	for _, c := range t.commas {
		switch {
		case t.numbers.mark == ',' && !c.pointed && c.decimal != nil:
			err = cmp.Or(err, c.decimal)
		case c.compact:
		case c.spaced:
			err = cmp.Or(err, c.thousands, c.decimal)
		case bySemicolons && t.numbers.mark != '.':
			err = cmp.Or(err, c.decimal)
		}
	}
	return err
}
