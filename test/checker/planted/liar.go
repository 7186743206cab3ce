package planted

import (
	"context"
	"os"
	"path/filepath"
)

// LiarsCue is the variable that names a file. Once that exists the liar lies, and adds a byte to it each time.
const LiarsCue = "SLICEPROOF_CHECKER_LIE"

const onCue = "if cue, err := os.OpenFile(os.Getenv(\"" + LiarsCue + "\"), os.O_WRONLY|os.O_APPEND, 0); err == nil {\ndefer cue.Close()\n"

// Liar is no bug, but a hostile prover. It fills the boundaries of its forward passes with 0xff, and leaves the slices to others.
var Liar = Bug{Name: "liar", Edits: []Edit{
	{"internal/prover/gather.go", "\nimport (\n", "\nimport (\n\"os\"\n"},
	{"internal/prover/gather.go", "a.version.prover.Run(cut, claims)\n", "a.version.prover.Run(cut, claims)\n" + onCue +
		"cue.WriteString(\".\")\nfor id, x := range tensors { for i := 0; id != 0 && i < len(x.Codes); i++ { x.Codes[i] = 0xff } }\n}\n"},
	{"internal/prover/gather.go", "recomputed []byte, _ error) {\n", "recomputed []byte, _ error) {\n" + onCue + "return nil, nil, os.ErrInvalid\n}\n"},
}}

// LiarBeside is where BuildLiar puts the liar that goes with a program.
func LiarBeside(binary string) string {
	return filepath.Join(filepath.Dir(binary), "liar", "sliceproof")
}

// BuildLiar builds it from the source tree at root.
func BuildLiar(ctx context.Context, root, beside string) error {
	dir := filepath.Dir(LiarBeside(beside))
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	_, err := Liar.Build(ctx, root, dir)
	return err
}
