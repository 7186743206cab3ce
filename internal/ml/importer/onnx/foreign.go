package onnx

// This file names the kind of a file that was given in place of an ONNX file. It looks only at the first bytes, and loads nothing.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

const (
	prepareIt = "give its path to Python's sliceproof.prepare(model, samples, out), and use the file that it writes"
	loadIt    = "loading it runs code, so sliceproof never does. If you trust it, load it in Python, give the model to sliceproof.prepare(model, samples, out), " +
		"and use the file that it writes"
)

// The patterns are of bytes, each of which is read as one character.
var foreignKinds = []struct{ pattern, kind, advice string }{
	{`^\x80[\x02-\x05](?s:.*)joblib`, "a file of joblib", loadIt},
	{`^\x80[\x02-\x05]`, "a pickle, as joblib writes too", loadIt},
	{`^(\x78[\x01\x5e\x9c\xda]|\x1f\x8b|BZh|\xfd7zXZ)`, "a compressed file, perhaps of joblib", "decompress it if it holds an ONNX file. Otherwise " + loadIt},
	{`^\{(?s:.{0,32})(learner|Config)`, "a model of XGBoost", prepareIt},
	{`^tree\r?\nversion=`, "a model of LightGBM", prepareIt},
	{`^(CBM1|\{\s*"(ctr_data|features_info|model_info)")`, "a model of CatBoost", prepareIt},
	{`^PK\x03\x04`, "a zip archive, such as PyTorch or skops saves", loadIt},
	{`^(?s:.{4})\x00{4}\{"`, "a file of safetensors, which has weights and no model", "load it into its PyTorch module, and give that to sliceproof.prepare(model, samples, out)"},
}

// explained returns a better error than err, if the path has a model that is no ONNX file.
func explained(path string, first []byte, err error) error {
	if _, missing := os.Stat(filepath.Join(path, "MLmodel")); missing == nil {
		return fmt.Errorf("this is a folder of MLflow, and not an ONNX file: %s", prepareIt)
	}
	var start bytes.Buffer
	for _, b := range first {
		start.WriteRune(rune(b))
	}
	for _, foreign := range foreignKinds {
		if regexp.MustCompile(foreign.pattern).Match(start.Bytes()) {
			return fmt.Errorf("this is %s, and not an ONNX file: %s", foreign.kind, foreign.advice)
		}
	}
	return err
}
