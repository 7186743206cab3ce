package csvinput

import (
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a user's file as UTF-8. A byte order mark decides its encoding, and a file with none is left as it is.
func Text(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

var errEncoding = errors.New(`it is not UTF-8: save the file as "CSV UTF-8", or convert it, as with iconv -f WINDOWS-1252 -t UTF-8`)

// isText is also false of most UTF-16 that has no byte order mark.
func isText(cell string) bool { return utf8.ValidString(cell) && !strings.ContainsRune(cell, 0) }

// lineEnds makes a line feed of each lone carriage return outside quotes, since package csv ends no line at one.
type lineEnds struct {
	quoted bool
	inWord bool // where a quote opens nothing, as in a title that says 5"
}

var endsCell = func() (ends [256]bool) {
	for _, c := range []byte(separators + "\n") {
		ends[c] = true
	}
	return ends
}()

func (l *lineEnds) Reset() { *l = lineEnds{} }

func (l *lineEnds) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for i, c := range src {
		last := i == len(src)-1
		switch {
		case i == len(dst):
			return i, i, transform.ErrShortDst
		case c == '"':
			l.quoted = !l.quoted && !l.inWord
		case c != '\r' || l.quoted:
		case last && !atEOF:
			return i, i, transform.ErrShortSrc
		case last || src[i+1] != '\n':
			c = '\n'
		}
		if dst[i] = c; c != '"' {
			l.inWord = !l.quoted && !endsCell[c]
		}
	}
	return len(src), len(src), nil
}
