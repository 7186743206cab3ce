package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// runScript runs a script until its first failure, and returns its trace. However the shell ends, it stops its jobs.
// The trace goes to a file, so that if the tests are killed, no broken pipe kills the shell before it has done that.
func runScript(t *testing.T, script string) (trace string, err error) {
	file := e2e.Must(os.Create(filepath.Join(t.TempDir(), "trace")))
	defer file.Close()
	shell := exec.Command("bash", "-euxo", "pipefail", "-c", `trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT`+"\n"+script)
	shell.Dir, shell.Stdout, shell.Stderr = t.TempDir(), file, file
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(e2e.Binary())+string(os.PathListSeparator)+os.Getenv("PATH"))
	err = shell.Run()
	return string(e2e.Must(os.ReadFile(file.Name()))), err
}

// readmeBlocks joins the README's blocks of code in one language.
func readmeBlocks(language string) (script string) {
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(e2e.Must(os.ReadFile("../../README.md"))), -1) {
		script += block[1]
	}
	return script
}

func TestReadmePython(t *testing.T) {
	t.Parallel()
	const check = `
verified = sliceproof.verify(proofs.receipts[0], proofs.commitment).outputs["probabilities"]
assert abs(verified - model.predict_proba(frame[:1])).max() < 1e-5`
	cmd := exec.CommandContext(t.Context(), e2e.Python(t), "-B", "-c", readmeBlocks("python")+check)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "SLICEPROOF_BIN="+e2e.Binary(), "PYTHONPATH="+e2e.Must(filepath.Abs("../../python/src")))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestReadmeCommands(t *testing.T) {
	t.Parallel()
	script := readmeBlocks("sh")
	if trace, err := runScript(t, script); err != nil || script == "" {
		t.Fatalf("%v\n%s", err, trace)
	}
}

func TestAScriptThatFailsLeavesNoJob(t *testing.T) {
	t.Parallel()
	for _, failure := range []string{"false", "echo $unset", "exit 1", "kill $$", "kill -PIPE $$"} {
		// The script fails only once its job is running.
		trace, err := runScript(t, "mkfifo ready; sh -c 'echo $$ >ready; exec sleep 600' & job=$(<ready)\n"+failure)
		pid := e2e.Must(strconv.Atoi(regexp.MustCompile(`job=(\d+)`).FindStringSubmatch(trace)[1]))
		if left := e2e.Must(os.FindProcess(pid)).Kill() == nil; left || err == nil {
			t.Errorf("after %q, the job is left: %v, and the error is %v", failure, left, err)
		}
	}
}
