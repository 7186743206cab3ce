package jsonl

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func read(file io.Reader) (got []string, _ error) {
	parse := func(text []byte) (v struct{ A string }, err error) {
		err = json.Unmarshal(text, &v)
		return v, err
	}
	err := Read(file, parse, func(line int, v struct{ A string }) error {
		got = append(got, fmt.Sprint(line, v.A))
		return nil
	})
	return got, err
}

func TestObjectsAreCutWhateverTheirStringsHold(t *testing.T) {
	const objects = `{"a":"}"} {"a":"\"}{"}` + "\r\n{\n\"b\":{},\n\"a\":\"\\\\\"}\n\n"
	for tail, bad := range map[string]bool{"": false, `{"a":"`: true, "x": true, "}": true, `[{"a":"b"}]`: true} {
		got, err := read(iotest.OneByteReader(strings.NewReader(objects + tail)))
		if !slices.Equal(got, []string{"1}", `1"}{`, `2\`}) || strings.HasPrefix(fmt.Sprint(err), "line 6: ") != bad {
			t.Errorf("with %q at the end: %q, %v", tail, got, err)
		}
	}
}

func TestObjectsMaySpanPages(t *testing.T) {
	long := strings.Repeat("x", pageBytes*3/2)
	got, err := read(strings.NewReader(strings.Repeat(`{"a":"`+long+"\"}\n{}\n", 2)))
	if err != nil || !slices.Equal(got, []string{"1" + long, "2", "3" + long, "4"}) {
		t.Errorf("got %.9q and %v", got, err)
	}
}

func TestALineThatIsCutShortIsRefusedWithoutTheRestOfTheFile(t *testing.T) {
	file := strings.NewReader("{}\n{\"b\":[1,\n" + strings.Repeat(`{"a":"`+strings.Repeat("x", 1000)+"\"}\n", pageBytes/200))
	if _, err := read(file); !strings.HasPrefix(fmt.Sprint(err), "line 2: ") || file.Len() == 0 {
		t.Errorf("got %v, with %d bytes unread", err, file.Len())
	}
}
