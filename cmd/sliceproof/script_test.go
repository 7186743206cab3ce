package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"sliceproof": main})
}

// TestScripts runs the binary as a user would. The scripts say what it promises.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/script",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("XDG_CACHE_HOME", t.TempDir())
			env.Setenv("SLICEPROOF_SALT_KEY", filepath.Join(t.TempDir(), "salt.key"))
			// Ports that init chose would be anybody's once it had ended, whenever the cluster is down.
			port, err := deploy.FreeBlock()
			env.Setenv("PORT", strconv.Itoa(port))
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"fails":  scriptFails,
			"field":  scriptField,
			"damage": scriptDamage,
		},
	})
}

// fails CODE ARGS... runs sliceproof, which must exit with CODE and say why in one line.
func scriptFails(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec("sliceproof", args[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
	if stderr := ts.ReadFile("stderr"); strings.Count(stderr, "\n") != 1 || strings.Contains(stderr, "internal error") {
		ts.Fatalf("standard error is not one clear line")
	}
}

// field NAME VARIABLE sets a variable to a field of the one object on standard output.
func scriptField(ts *testscript.TestScript, _ bool, args []string) {
	var object map[string]any
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &object))
	if object[args[0]] == nil {
		ts.Fatalf("there is no field %s", args[0])
	}
	ts.Setenv(args[1], fmt.Sprint(object[args[0]]))
}

// damage HOW FROM TO writes a spoiled copy of a file.
func scriptDamage(ts *testscript.TestScript, _ bool, args []string) {
	file := []byte(ts.ReadFile(args[1]))
	switch args[0] {
	case "cut":
		file = file[:len(file)/2]
	case "flip":
		file[len(file)/2] ^= 1
	case "extend":
		file = append(file, 0)
	case "unknown":
		file = bytes.ReplaceAll(file, []byte("QLinearSigmoid"), []byte("QLinearUnknown"))
	case "float":
		g, err := onnx.Read(file)
		ts.Check(err)
		g.Initializers = nil
		g.Nodes = []*onnx.Node{{Op: "Relu", In: []string{g.Inputs[0].Name}, Out: []string{g.Outputs[0].Name}}}
		file = g.Encode()
	default:
		ts.Fatalf("unknown damage %s", args[0])
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[2]), file, 0o666))
}
