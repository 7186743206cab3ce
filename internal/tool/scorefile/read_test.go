package scorefile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileOfScoresIsNotPassedOverForBeingSavedAgain(t *testing.T) {
	const result = `{"fingerprint": null, "id": "a", "index": 0, "model_commitment": null, "outputs": []}`
	for text, want := range map[string]error{
		"index,id,y,saturated,model_commitment,error\n0,a,1,false,,\n":   nil,
		"\nindex,id,y,saturated,model_commitment,error\n0,a,1,false,,\n": nil,
		result: nil,

		",index,id,y,saturated,model_commitment,error\n":     errReshaped, // as pandas saves it
		"index,id,y,saturated,model_commitment,error,note\n": errReshaped,
		"index;id;y;saturated;model_commitment;error\n":      errReshaped,
		"id,y,saturated,model_commitment\n":                  errReshaped,

		"index,id,amount\n0,a,1\n":                              ErrOtherKind,
		"A note\nsaturated, model_commitment\n":                 ErrOtherKind,
		`{"id": "a", "saturated": [], "model_commitment": "0"}`: ErrOtherKind, // as verify prints it
	} {
		path, rows := filepath.Join(t.TempDir(), "scores"), 0
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := Read(path, func(Row) { rows++ }); !errors.Is(err, want) || (rows == 1) != (want == nil) {
			t.Errorf("%q has %d rows and the error %v", text, rows, err)
		}
	}
}
