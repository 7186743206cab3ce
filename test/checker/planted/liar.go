package planted

import (
	"context"
	"os"
	"path/filepath"
)

// LiarsCue is the variable that names a file. Once that exists the liar lies, and writes to it.
const LiarsCue = "SLICEPROOF_CHECKER_LIE"

const cue = `os.Getenv("` + LiarsCue + `")`

// Liar is no bug, but a hostile prover. It fills the boundaries of its forward passes with 0xff, and then leaves the slices to others.
var Liar = Bug{Name: "liar", Edits: []Edit{
	{"internal/role/prover/gather.go", "\nimport (\n", "\nimport (\n\"os\"\n"},
	{"internal/role/prover/gather.go", "a.version.prover.RunPausing(ctx, cut, claims)\n", `a.version.prover.RunPausing(ctx, cut, claims)
	if _, err := os.Stat(` + cue + `); err == nil && a.Task.Run {
		os.WriteFile(` + cue + `, []byte("it has lied"), 0)
		for id, x := range tensors {
			for i := 0; id != 0 && i < len(x.Codes); i++ { x.Codes[i] = 0xff }
		}
	}
`},
	{"internal/role/prover/gather.go", "recomputed []byte, _ error) {\n", `recomputed []byte, _ error) {
	if lied, _ := os.ReadFile(` + cue + `); len(lied) > 0 { return nil, nil, os.ErrInvalid }
`},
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
