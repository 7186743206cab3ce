package csvinput

// This file reads what pandas, Arrow and Spark say of a Parquet file, where its columns alone would mislead.

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// A rangeIndex is a column of evenly spaced integers, of which pandas stores only this.
type rangeIndex struct {
	Kind, Name        string
	Start, Stop, Step int64
	// isOriginal says that fastparquet wrote the file. That library takes only frames, so it has copied no range.
	isOriginal bool
}

func (r rangeIndex) at(row int64) int64 { return r.Start + row*r.Step }

// check refuses the index unless the file's writer or a receipt confirms it. Arrow copies a range unchanged when it sorts or cuts a table, and
// nothing in the file shows the sorting, so each ID would get another claim's score.
func (r rangeIndex) check(rows int64, isConfirmed bool) error {
	const advice = "save it as a column, as to_parquet(index=True) does"
	has := func(row int64) bool { return r.Step > 0 && r.at(row) < r.Stop || r.Step < 0 && r.at(row) > r.Stop }
	switch {
	case rows > 0 && (!has(rows-1) || has(rows)):
		return fmt.Errorf("the index %.80q does not fit the file's %d rows: "+advice, r.Name, rows)
	case rows > 1 && !isConfirmed:
		return fmt.Errorf("the index %.80q is stored only as a range, which stays as it was if the rows are sorted: "+advice, r.Name)
	}
	return nil
}

// readRangeIndex returns one with no Name if the file has none.
func readRangeIndex(file *parquet.File) (index rangeIndex, _ error) {
	text, _ := file.Lookup("pandas")
	_, text, ok := strings.Cut(text, `"index_columns":`) // the rest may have a bare NaN, which is not JSON
	if !ok {
		return index, nil
	}
	var indexes []json.RawMessage // one that is stored as a column is given by its name
	if err := json.NewDecoder(strings.NewReader(text)).Decode(&indexes); err != nil {
		return index, fmt.Errorf("its metadata for pandas: %w", err)
	}
	if len(indexes) != 1 || json.Unmarshal(indexes[0], &index) != nil || index.Kind != "range" {
		return rangeIndex{}, nil
	}
	index.isOriginal = strings.HasPrefix(file.Metadata().CreatedBy, "fastparquet")
	return index, nil
}

// readPandasCategories names the columns that were of type category.
func readPandasCategories(file *parquet.File) (names []string, _ error) {
	text, _ := file.Lookup("pandas")
	_, text, ok := strings.Cut(text, `"columns":`) // the rest may have a bare NaN, which is not JSON
	if !ok {
		return nil, nil
	}
	var columns []struct {
		Name  any    `json:"name"`
		Field string `json:"field_name"`
		Type  string `json:"pandas_type"`
	}
	if err := json.NewDecoder(strings.NewReader(text)).Decode(&columns); err != nil {
		return nil, fmt.Errorf("its metadata for pandas: %w", err)
	}
	for _, column := range columns {
		if column.Type == "categorical" {
			names = append(names, cmp.Or(column.Field, fmt.Sprint(column.Name)))
		}
	}
	return names, nil
}

// readSparkTypes names the types that Spark stores as plain integers, by the column that has them or lists of them.
func readSparkTypes(file *parquet.File) (map[string]string, error) {
	var schema struct {
		Fields []struct {
			Name string
			Type any
		}
	}
	if text, ok := file.Lookup("org.apache.spark.sql.parquet.row.metadata"); ok {
		if err := json.Unmarshal([]byte(text), &schema); err != nil {
			return nil, fmt.Errorf("its metadata for Spark: %w", err)
		}
	}
	types := map[string]string{}
	for _, field := range schema.Fields {
		for array, ok := field.Type.(map[string]any); ok; array, ok = field.Type.(map[string]any) {
			field.Type = array["elementType"]
		}
		if name, _ := field.Type.(string); strings.HasPrefix(name, "interval") {
			types[field.Name] = "Spark " + name
		}
	}
	return types, nil
}

// readArrowTypes names the types that Arrow stores as plain integers, by column, and the columns whose type is a dictionary.
// That type has nothing to do with Parquet's dictionary encoding, which only saves room. A list counts as its items do.
// It panics if the schema is damaged.
func readArrowTypes(file *parquet.File) (types map[string]string, dictionaries []string, _ error) {
	// These are the fields' numbers in Arrow's Message.fbs and Schema.fbs.
	const messageHeader, schemaFields, fieldName, fieldType, fieldDictionary, fieldChildren, fieldMetadata, key, value = 2, 1, 0, 2, 4, 5, 6, 0, 1
	const duration, continuation = 18, 0xffffffff
	const deepest = 3 // the items of a list of lists. The Parquet schema shows any other nesting, which is refused.
	text, ok := file.Lookup("ARROW:schema")
	message, err := base64.StdEncoding.DecodeString(text)
	if !ok || err != nil {
		return nil, nil, err
	}
	if flatbuffers.GetUint32(message) == continuation {
		message = message[4:]
	}
	message = message[4:] // its length
	root := flatTable{flatbuffers.Table{Bytes: message}}.at(0)
	types = map[string]string{}
	for field := range root.at(root.Pos + root.offset(messageHeader)).each(schemaFields) {
		column := field.text(fieldName)
		for range deepest {
			if field.offset(fieldDictionary) != 0 {
				dictionaries = append(dictionaries, column)
			}
			if field.GetByteSlot(slot(fieldType), 0) == duration {
				types[column] = "duration"
			}
			for pair := range field.each(fieldMetadata) {
				if pair.text(key) == "ARROW:extension:name" && pair.text(value) != "arrow.bool8" {
					types[column] = pair.text(value)
				}
			}
			for field = range field.each(fieldChildren) {
				break
			}
		}
	}
	return types, dictionaries, nil
}

type flatTable struct{ flatbuffers.Table }

func slot(field int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*field) }

func (t flatTable) offset(field int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(slot(field)))
}

func (t flatTable) at(pointer flatbuffers.UOffsetT) flatTable {
	return flatTable{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(pointer)}}
}

func (t flatTable) text(field int) string {
	if t.offset(field) == 0 {
		return ""
	}
	return t.String(t.Pos + t.offset(field))
}

func (t flatTable) each(field int) func(yield func(flatTable) bool) {
	return func(yield func(flatTable) bool) {
		for i, at := 0, t.offset(field); at != 0 && i < t.VectorLen(at) && yield(t.at(t.Vector(at)+flatbuffers.UOffsetT(4*i))); {
			i++
		}
	}
}
