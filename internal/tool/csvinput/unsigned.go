package csvinput

// DuckDB writes the deltas of unsigned 32-bit integers as those of 64-bit ones, and the library refuses a page of them that begins
// at 2^31 or more. It takes no other decoder, so it is shown the file again, with a footer that gives those columns 64 bits.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

func openParquet(file io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
}

// rowsOf reads a file's rows. An unsigned 32-bit value may come as the low half of a 64-bit one.
func rowsOf(file *parquet.File) (*parquet.GenericReader[any], error) {
	footer, leaf := *file.Metadata(), 0
	footer.Schema = slices.Clone(footer.Schema)
	var unsigned []int
	for i, element := range footer.Schema {
		if element.ConvertedType == thrift.New(deprecated.Uint32) {
			footer.Schema[i] = format.SchemaElement{Name: element.Name, Type: thrift.New(format.Int64), RepetitionType: element.RepetitionType}
			unsigned = append(unsigned, leaf)
		}
		if element.Type.Valid {
			leaf++
		}
	}
	if unsigned == nil || len(footer.RowGroups) == 0 || !strings.HasPrefix(footer.CreatedBy, "DuckDB") {
		return parquet.NewGenericReader[any](file), nil
	}
	end, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	if err != nil {
		return nil, err
	}
	end = append(binary.LittleEndian.AppendUint32(end, uint32(len(end))), "PAR1"...)
	wide, err := openParquet(extended{file, bytes.NewReader(end)}, file.Size()+int64(len(end)))
	if err != nil {
		return nil, err
	}
	var groups []parquet.RowGroup
	for i, group := range file.RowGroups() {
		chunks := slices.Clone(group.ColumnChunks())
		for _, c := range unsigned { // no other encoding is the same for both widths
			if encodings := footer.RowGroups[i].Columns[c].MetaData.Encoding; len(encodings) == 1 && encodings[0] == format.DeltaBinaryPacked {
				chunks[c] = wide.RowGroups()[i].ColumnChunks()[c]
			}
		}
		groups = append(groups, rechunked{group, chunks})
	}
	return parquet.NewGenericRowGroupReader[any](parquet.MultiRowGroup(groups...)), nil
}

// extended is a file with a second footer after its own.
type extended struct {
	file *parquet.File
	end  io.ReaderAt
}

func (e extended) ReadAt(b []byte, at int64) (int, error) {
	if at < e.file.Size() {
		return e.file.ReadAt(b, at)
	}
	return e.end.ReadAt(b, at-e.file.Size())
}

type rechunked struct {
	parquet.RowGroup
	chunks []parquet.ColumnChunk
}

func (r rechunked) ColumnChunks() []parquet.ColumnChunk { return r.chunks }
func (r rechunked) Rows() parquet.Rows                  { return parquet.NewRowGroupRowReader(r) }
