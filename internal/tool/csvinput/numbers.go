package csvinput

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/strictjson"
)

// numbers reads the numbers of one table. They must all have one decimal mark, which is a point or a comma.
type numbers struct {
	mark byte // 0 until a number has had one
	// sure is set once the mark can't be one that groups thousands, as it can in 1,234.
	sure bool
}

const decimalAdvice = "write numbers without separators of thousands, and if that is a decimal mark, add --decimal point or --decimal comma"

var (
	// missing has the spellings of spreadsheets, R, pandas and databases. Package strconv knows NaN.
	missing = []string{"", "NA", "N/A", "n/a", "<NA>", "NULL", "null", `\N`}
	// truths are numbers too, as in the columns that pandas' get_dummies makes.
	truths        = map[string]string{"True": "1", "TRUE": "1", "true": "1", "False": "0", "FALSE": "0", "false": "0"}
	mayBeThousand = regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}$`)
)

func (n *numbers) parse(datatype, cell string) (value float64, err error) {
	if n.sure && n.mark == '.' && (datatype == "FP32" || datatype == "FP64") { // nearly every cell of a large table
		if value, plain := strictjson.Number(cell); plain {
			return value, nil
		}
	}
	text := strings.Replace(strings.TrimSpace(cell), "\u2212", "-", 1) // the minus sign of some locales
	if digit, ok := truths[text]; ok {
		text = digit
	}
	switch datatype {
	case "FP32", "FP64":
		value, err = n.parseFloat(text)
	case "BOOL":
		var yes bool
		if yes, err = strconv.ParseBool(text); yes {
			value = 1
		}
	default:
		value, err = parseInteger(text)
	}
	switch {
	case err == nil && !math.IsInf(value, 0):
		return value, nil
	case !isText(cell):
		return 0, errEncoding
	case errors.Is(err, errOtherMark):
		return 0, fmt.Errorf("%.40q has %w, which is %q: write numbers with one mark, and no separators of thousands", cell, err, string(n.mark))
	}
	return 0, fmt.Errorf("%.40q is not a value of type %s: write a plain number, with no unit or separators of thousands", cell, datatype)
}

var errOtherMark = errors.New("another decimal mark than the table")

func (n *numbers) parseFloat(text string) (float64, error) {
	if slices.Contains(missing, text) {
		return math.NaN(), nil
	}
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	at := strings.IndexAny(text, ".,")
	if err != nil || at < 0 {
		return value, err
	}
	if n.mark != 0 && n.mark != text[at] {
		return 0, errOtherMark
	}
	n.mark, n.sure = text[at], n.sure || !mayBeThousand.MatchString(text)
	return value, nil
}

// parseInteger also takes 3.0, as pandas writes the integers of a column that has had a gap, but not 3.000.
func parseInteger(text string) (float64, error) {
	if at := strings.IndexAny(text, ".,"); at >= 0 && (text[at+1:] == "0" || text[at+1:] == "00") {
		text = text[:at]
	}
	const exactBits = 54 // a float64 holds every signed integer of so many
	n, err := strconv.ParseInt(text, 10, exactBits)
	return float64(n), err
}

// grouping looks for a sign that a table's points group thousands. Between commas they are otherwise taken for decimal marks.
type grouping struct {
	seen bool
	// pointed and bare say which columns have had a number like 9.500, and which one like 980. Three fixed places never give both.
	pointed, bare []bool
}

var continental = regexp.MustCompile(`^[+-]?([0-9.]+,([0-9]{1,2}|[0-9]{4,})|0,[0-9]+|[0-9]{1,3}(\.[0-9]{3}){2,})$`)

func (g *grouping) look(cells []string, values []int) {
	if g.pointed == nil {
		g.pointed, g.bare = make([]bool, len(cells)), make([]bool, len(cells))
	}
	for _, column := range values {
		cell := strings.Trim(cells[column], " +-")
		if strings.Contains(cell, ".") && mayBeThousand.MatchString(cell) {
			g.pointed[column] = true
		} else if cell != "" && len(cell) <= 3 && strings.Trim(cell, "0123456789") == "" {
			g.bare[column] = true
		}
		g.seen = g.seen || g.pointed[column] && g.bare[column]
	}
	g.seen = g.seen || slices.ContainsFunc(cells, func(cell string) bool { return strings.ContainsAny(cell, ".,") && continental.MatchString(cell) })
}
