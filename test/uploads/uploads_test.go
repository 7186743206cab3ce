//go:build linux

// Package uploads has a model's owner send a real cluster uploads that are false or slow. No other tenant may notice.
package uploads

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/seeded"
)

var mutations = flag.Int("mutations", 8, "how many manifests with one changed field to upload")

func TestMain(m *testing.M) { e2e.Main(m) }

// A vendor owns the name "theirs", and has a true model with its manifest.
type vendor struct {
	*e2e.Network
	token       string
	onnx        []byte
	card, plans []byte
}

func start(t *testing.T) vendor {
	v := vendor{Network: e2e.StartNetworkOn(t, "--stores 1")}
	var added struct{ Token string }
	v.Run(t, 0, &added, "token add vendor --role owner --models theirs --dir cluster")
	v.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 4")
	v.token, v.onnx = added.Token, v.Read("m.onnx")
	manifest := e2e.Must(proof.Compile(t.Context(), e2e.Must(importer.Import(v.onnx)), []int{2}, nil))
	v.card, v.plans, _ = bytes.Cut(manifest.Bytes(), []byte("\n"))
	return v
}

// post sends a card that names some plans. It calls pause before the file's last byte.
func (v vendor) post(card, plans []byte, pause func()) (int, string) {
	own := e2e.Must(receipt.ParseCard(v.card)).Manifest
	card = bytes.Replace(card, []byte(own.String()), fmt.Append(nil, receipt.Digest(sha256.Sum256(plans))), 1)
	body, sender := io.Pipe()
	form := multipart.NewWriter(sender)
	go func() {
		e2e.Must(form.CreateFormFile("manifest", "manifest")).Write(slices.Concat(card, []byte("\n"), plans))
		if file, err := form.CreateFormFile("onnx", "onnx"); err == nil {
			file.Write(v.onnx[:len(v.onnx)-1])
			pause()
			file.Write(v.onnx[len(v.onnx)-1:])
		}
		sender.CloseWithError(form.Close())
	}()
	request := e2e.Must(http.NewRequest("POST", v.Layout.Gateways[0]+"/v1/admin/models/theirs/versions", body))
	request.Header = http.Header{"Authorization": {"Bearer " + v.token}, "Content-Type": {form.FormDataContentType()}}
	answer, err := v.HTTP.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text)
}

// mutate changes one leaf or one list of a value of JSON, and says which.
func mutate(random *rand.Rand, value any) (_ any, path string) {
	switch v := value.(type) {
	case map[string]any:
		if keys := slices.Sorted(maps.Keys(v)); len(keys) > 0 {
			key := keys[random.IntN(len(keys))]
			v[key], path = mutate(random, v[key])
			return v, "." + key + path
		}
	case []any:
		if len(v) > 0 && random.IntN(8) == 0 {
			return v[1:], " is short"
		} else if len(v) > 0 {
			i := random.IntN(len(v))
			v[i], path = mutate(random, v[i])
			return v, fmt.Sprintf("[%d]%s", i, path)
		}
	case float64:
		return v + []float64{-1, 1, 1 << 30}[random.IntN(3)], ""
	case string:
		return strings.Repeat("1", len(v)), ""
	}
	return []any{1}, ""
}

func TestNoFalseManifestIsPublishedOrHarmsANode(t *testing.T) {
	t.Parallel()
	v, random := start(t), seeded.New(t, "mutations")
	refused := func(what string, card, plans []byte) {
		if code, answer := v.post(card, plans, func() {}); code != 400 {
			t.Errorf("with %s the upload gets %d %.300s", what, code, answer)
		}
	}
	root := bytes.Index(v.plans, []byte(`"root":"`)) + len(`"root":"`)
	refused("a false key", v.card, slices.Concat(v.plans[:root], bytes.Repeat([]byte("1"), 64), v.plans[root+64:]))
	refused("false parameters", bytes.Replace(v.card, []byte(`"parameters":`), []byte(`"parameters":1`), 1), v.plans)
	refused("many empty plans", v.card, slices.Concat([]byte("["), bytes.Repeat([]byte("{},"), 4<<20), []byte("{}]")))
	if heap := v.Metric(v.Nodes(cluster.Gateway)[0], "go_memstats_heap_sys_bytes"); heap == 0 || heap > 256<<20 {
		t.Errorf("the gateway's heap has grown to %.0f bytes", heap)
	}
	for range *mutations {
		var plans any
		e2e.Check(t, json.Unmarshal(v.plans, &plans))
		plans, path := mutate(random, plans)
		refused(path, v.card, e2e.Must(json.Marshal(plans)))
	}
	if code, answer := v.post(v.card, v.plans, func() {}); code != 200 {
		t.Errorf("the true upload gets %d %s", code, answer)
	}
	for _, node := range v.Layout.Nodes {
		if log := e2e.Must(os.ReadFile(node.LogPath())); bytes.Contains(log, []byte("panic")) || bytes.Contains(log, []byte("banned")) {
			t.Errorf("%s has panicked, or has banned a prover", node.Name)
		}
	}
}

func TestAStalledUploadHoldsUpOnlyItself(t *testing.T) {
	t.Parallel()
	v, stalled, resume, ended := start(t), make(chan struct{}), make(chan struct{}), make(chan string, 1)
	go func() {
		code, answer := v.post(v.card, v.plans, func() { close(stalled); <-resume })
		ended <- fmt.Sprint(code, answer)
	}()
	<-stalled
	defer close(resume)
	v.Run(t, 0, nil, "model generate other.onnx --layers 1 --width 4")
	publishing := v.Command(t.Context(), "model publish other.onnx --name fraud --slices 1 --exact --gateway", v.Layout.Gateways[0])
	publishing.Env = append(publishing.Env, "SLICEPROOF_TOKEN="+v.Layout.AdminToken)
	e2e.Check(t, publishing.Start())
	published := make(chan error, 1)
	go func() { published <- publishing.Wait() }()
	e2e.Eventually(t, func() bool { return len(published) > 0 && len(ended) > 0 })
	if err, answer := <-published, <-ended; err != nil || !strings.HasPrefix(answer, "408") {
		t.Errorf("the admin's publication ends with %v, and the stalled one with %s", err, answer)
	}
}
