package csvinput

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/sliceproof/sliceproof/receipt"
)

// readParquet is Read for a Parquet file. Its columns are matched, and its cells read, as those of a text are.
// But it has no titles or notes, and only a null is missing among its strings.
func (t *table) readParquet(file *os.File, yield func(line int, request *receipt.Request) error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var rows *parquet.GenericReader[any]
	var count int64
	var index rangeIndex
	var hiddenTypes map[string]string
	var categorical []string
	if err := unlessDamaged(func() error {
		opened, err := openParquet(file, info.Size())
		if err != nil {
			return err
		}
		if index, err = readRangeIndex(opened); err != nil {
			return err
		}
		if hiddenTypes, err = readSparkTypes(opened); err != nil {
			return err
		}
		if categorical, err = readPandasCategories(opened); err != nil {
			return err
		}
		ofArrow, dictionaries, err := readArrowTypes(opened)
		if err == nil {
			categorical = append(categorical, dictionaries...)
			maps.Copy(hiddenTypes, ofArrow)
			count = opened.NumRows()
			rows, err = rowsOf(opened)
		}
		return err
	}); err != nil {
		return err
	}
	defer rows.Close()
	leaves, err := t.matchSchema(rows.Schema(), index.Name, hiddenTypes)
	if err != nil {
		return err
	}
	if err := t.checkCategories(categorical); err != nil && !t.Search {
		return err
	}
	if err := t.checkNamesakes(); err != nil {
		return err
	}
	indexAt := len(rows.Schema().Fields())
	needsIndex := t.id == indexAt || slices.Contains(t.values, indexAt)
	if err := index.check(count, t.Search || index.isOriginal); err != nil && needsIndex {
		return err
	}
	page, row := make([]parquet.Row, 64), record{cells: make([]string, len(t.header))}
	for t.nulls = make([]bool, len(t.header)); err != io.EOF; {
		n := 0
		if err = unlessDamaged(func() (err error) { n, err = rows.ReadRows(page); return err }); err != nil && err != io.EOF {
			return err
		}
		for _, values := range page[:n] {
			if needsIndex {
				row.cells[indexAt] = strconv.FormatInt(index.at(int64(row.line)), 10)
			}
			for leaf, own := range values.Range {
				if l := leaves[leaf]; l.list != nil {
					row.cells[l.column] = spellList(*l.list, own, l.spell)
				}
			}
			for _, v := range values {
				if l := leaves[v.Column()]; l.spell != nil && l.list == nil {
					if row.cells[l.column], t.nulls[l.column] = "", v.IsNull(); !v.IsNull() {
						row.cells[l.column] = l.spell(v)
					}
					if l.column == t.id && mayBeRounded(v, l.kind) {
						return fmt.Errorf("line %d, column %.80q: it is too long for a float to keep its digits: save the IDs as strings or integers", row.line+1, t.header[t.id])
					}
				}
			}
			if row.line++; int64(row.line) > count {
				return errRows
			}
			request, err := t.request(row)
			if t.last = row; err == nil && t.id < 0 {
				err = t.checkIsClaim(row, request)
			}
			if err := t.pass(row, request, err, yield); err != nil {
				return err
			}
		}
	}
	if int64(row.line) != count {
		return errRows
	}
	if count > 0 && t.id < 0 {
		return cmp.Or(t.checkEnds(), t.checkCommas(), t.markInDoubt())
	}
	return cmp.Or(t.checkCommas(), t.markInDoubt())
}

// checkCategories refuses a categorical column where the model takes a number, unless each version's card shows that its values are meant.
// XGBoost and LightGBM are trained on such a column's codes, so a zone 7 whose code is 6 would be scored as another zone.
func (t *table) checkCategories(categorical []string) error {
	if categorical == nil {
		return nil
	}
	columns, byName := t.values, map[string][]int{}
	for _, p := range t.card.Inputs {
		byName[p.Name], columns = columns[:p.Width()], columns[p.Width():]
	}
	for _, card := range append([]*receipt.Card{receipt.PortsCard(t.ports, nil)}, t.Others...) {
		for i, encoded := range card.Encoded() {
			p := card.Inputs[i]
			for k, isEncoded := range encoded {
				name := t.header[byName[p.Name][k%len(byName[p.Name])]] // one column may have lists of all the input's values
				if p.Datatype != "BYTES" && !isEncoded && slices.Contains(categorical, name) {
					return fmt.Errorf("the column %.80q is categorical, and the model's file doesn't say whether it takes the categories' codes or their values: "+
						"save it as plain numbers, as the model was trained. XGBoost and LightGBM take the codes that the categories had in training", name)
				}
			}
		}
	}
	return nil
}

func mayBeRounded(v parquet.Value, t parquet.Type) bool {
	if _, isHalf := meaningOf(t).(*format.Float16Type); isHalf {
		return !v.IsNull() && math.Abs(half(v)) >= 1<<11
	}
	return v.Kind() == parquet.Float && math.Abs(float64(v.Float())) >= 1<<24 || v.Kind() == parquet.Double && math.Abs(v.Double()) >= 1<<53
}

func half(v parquet.Value) float64 {
	return float64(float16.Frombits(binary.LittleEndian.Uint16(v.ByteArray())).Float32())
}

var errRows = errors.New("the Parquet file is damaged: it does not have as many rows as it says")

// unlessDamaged calls the library, which panics on some damaged files.
func unlessDamaged(read func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = errors.New("it is damaged")
		}
		if err != nil && err != io.EOF {
			err = fmt.Errorf("the file can't be read as Parquet: %w", err)
		}
	}()
	return read()
}

// A leaf is a column as Parquet counts them, which for a nested one is several times. It has no spell unless a request needs it.
type leaf struct {
	column int
	kind   parquet.Type
	spell  func(parquet.Value) string
	list   *parquet.LeafColumn // if a row has a list of its values
}

// matchSchema puts an index last in the header, if a request needs its name and no column has that.
func (t *table) matchSchema(schema *parquet.Schema, index string, hiddenTypes map[string]string) (leaves []leaf, err error) {
	var header []string
	for _, field := range schema.Fields() {
		header = append(header, field.Name())
	}
	isIndex := func(name string) bool { return Fold(name) == Fold(index) }
	wanted := isIndex("id") || slices.ContainsFunc(t.card.Inputs, func(p receipt.Port) bool { return slices.ContainsFunc(p.Names(), isIndex) })
	if wanted && !slices.ContainsFunc(header, isIndex) {
		header = append(header, index)
	}
	if t.layout, _, err = match(header, t.card.Inputs); err != nil {
		return nil, err
	}
	leaves, t.typed, t.lists = make([]leaf, len(schema.Columns())), make([]bool, len(header)), make([]bool, len(header))
	for _, column := range append(slices.Clone(t.values), t.id) {
		if column < 0 || column == len(schema.Fields()) {
			continue
		}
		if meaning, ok := hiddenTypes[header[column]]; ok {
			return nil, fmt.Errorf("the column %.80q is a %.80s: convert it to numbers or strings, as for training", header[column], meaning)
		}
		l, flat := schema.Lookup(header[column])
		var list *parquet.LeafColumn
		if t.isTakenBy(column, receipt.Port.Varies) {
			if inner, ok := listLeaf(schema, schema.Fields()[column]); ok {
				l, list, t.lists[column] = inner, &inner, true
			}
		}
		if list == nil && (!flat || l.MaxRepetitionLevel > 0) {
			return nil, fmt.Errorf("the column %.80q is nested: give each value a column of its own", header[column])
		}
		spell := speller(l.Node.Type())
		if spell == nil && t.isTakenBy(column, receipt.Port.IsBound) {
			spell = timeSpeller(l.Node.Type())
		}
		if padded := spell; padded != nil && isDecimal(l.Node.Type()) && t.isTakenBy(column, func(p receipt.Port) bool { return p.Datatype != "BYTES" }) {
			spell = func(v parquet.Value) string { return withoutZeros(padded(v)) }
		}
		if leaves[l.ColumnIndex] = (leaf{column, l.Node.Type(), spell, list}); spell == nil {
			return nil, fmt.Errorf("the column %.80q is of type %v: convert it to numbers or strings, as for training", header[column], l.Node.Type())
		}
		t.typed[column] = isDecimal(l.Node.Type()) || l.Node.Type().Kind() != parquet.ByteArray
	}
	return leaves, nil
}

// withoutZeros drops a fraction of only zeros, so that an input of integers takes the decimal 12.000. In a text that could be thousands.
func withoutZeros(number string) string {
	if whole, fraction, _ := strings.Cut(number, "."); strings.Trim(fraction, "0") == "" {
		return whole
	}
	return number
}

// isTakenBy reports whether a column is one of some input of a kind.
func (t *table) isTakenBy(column int, kind func(receipt.Port) bool) bool {
	columns := t.values
	for _, p := range t.card.Inputs {
		if kind(p) && slices.Contains(columns[:p.Width()], column) {
			return true
		}
		columns = columns[p.Width():]
	}
	return false
}

func isDecimal(t parquet.Type) bool {
	_, ok := meaningOf(t).(*format.DecimalType)
	return ok
}

func meaningOf(t parquet.Type) format.LogicalTypeValue {
	if logical := t.LogicalType(); logical != nil {
		return logical.Value
	}
	return nil
}

// speller returns nil for a type, such as a date, whose stored number is not what it means.
func speller(t parquet.Type) func(parquet.Value) string {
	kind := t.Kind()
	switch meaning := meaningOf(t).(type) {
	case nil, *format.StringType, *format.EnumType, *format.NullType:
	case *format.IntType:
		if !meaning.IsSigned && kind == parquet.Int32 {
			return func(v parquet.Value) string { return strconv.FormatUint(uint64(v.Uint32()), 10) }
		} else if !meaning.IsSigned {
			return func(v parquet.Value) string { return strconv.FormatUint(v.Uint64(), 10) }
		}
	case *format.Float16Type:
		if kind != parquet.FixedLenByteArray || t.Length() != 2 {
			return nil
		}
		return func(v parquet.Value) string { return strconv.FormatFloat(half(v), 'f', -1, 64) }
	case *format.DecimalType:
		if uint32(meaning.Scale) > 100 {
			return nil
		}
		return func(v parquet.Value) string { return decimal(v, int(meaning.Scale)) }
	default:
		return nil
	}
	switch kind {
	case parquet.Float:
		return func(v parquet.Value) string { return strconv.FormatFloat(float64(v.Float()), 'f', -1, 64) }
	case parquet.Double:
		return func(v parquet.Value) string { return strconv.FormatFloat(v.Double(), 'f', -1, 64) }
	case parquet.Int96, parquet.FixedLenByteArray:
		return nil
	}
	return parquet.Value.String
}

// timeSpeller spells a bound column's dates and times, to the microsecond, as the Python package does. It returns nil for any other type.
func timeSpeller(t parquet.Type) func(parquet.Value) string {
	switch meaning := meaningOf(t).(type) {
	case *format.DateType:
		return func(v parquet.Value) string {
			return time.Unix(int64(v.Int32())*24*60*60, 0).UTC().Format(time.DateOnly)
		}
	case *format.TimestampType:
		return func(v parquet.Value) string {
			at := time.Unix(0, v.Int64())
			switch meaning.Unit.Value.(type) {
			case *format.MilliSeconds:
				at = time.UnixMilli(v.Int64())
			case *format.MicroSeconds:
				at = time.UnixMicro(v.Int64())
			}
			text := at.UTC().Format(time.DateTime + ".999999")
			if meaning.IsAdjustedToUTC {
				return text + "Z"
			}
			return strings.TrimSuffix(text, " 00:00:00")
		}
	}
	return nil
}

func decimal(v parquet.Value, scale int) string {
	var n big.Int
	switch v.Kind() {
	case parquet.Int32:
		n.SetInt64(int64(v.Int32()))
	case parquet.Int64:
		n.SetInt64(v.Int64())
	default: // in two's complement
		if b := v.ByteArray(); n.SetBytes(b).BitLen() == 8*len(b) {
			n.Sub(&n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
	}
	return new(big.Rat).SetFrac(&n, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)).FloatString(scale)
}
