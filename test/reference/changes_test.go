package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func example() trial {
	file := must(os.ReadFile("../../receipt/testdata/example.receipt"))
	return trial{receipt: file, model: must(receipt.NamedModel(file))}
}

func exampleRequest() []byte { return must(os.ReadFile("../../receipt/testdata/example.request.json")) }

// split returns the parts of a receipt: its card, what lies between that and the seal, and the seal.
func split(file []byte) (card, own, seal []byte) {
	head, own, seal, err := receipt.Split(file)
	return must(head, err)[bytes.IndexByte(head, '\n')+9:], own, seal // after the first line, the format and a length
}

func flipped(file []byte, at int) []byte {
	file = bytes.Clone(file)
	file[at] ^= 1
	return file
}

// agreeOnAll runs the trials in parallel. Those named "fine: …" must be accepted, and all others rejected. Each of the
// reasons must be given at least once, since a later check could otherwise hide the loss of an earlier one.
func agreeOnAll(t *testing.T, trials map[string]trial, reasons ...string) {
	var given sync.Map
	t.Cleanup(func() {
		for _, reason := range reasons {
			found := false
			for key := range given.Range {
				found = found || strings.Contains(key.(string), reason)
			}
			if !found {
				t.Errorf("verify.py never said %q", reason)
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(trials)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reason := trials[name].agree(t)
			given.Store(reason, true)
			if (reason == "") != strings.HasPrefix(name, "fine") {
				t.Errorf("both verifiers are wrong, and Python's reason is %q", reason)
			}
		})
	}
}

func TestChangedReceipts(t *testing.T) {
	t.Parallel()
	good := example()
	file := good.receipt
	trials := map[string]trial{
		"fine":           good,
		"another model":  {receipt: file, model: receipt.Digest{1}},
		"another tenant": {receipt: file, model: good.model, tenant: "insurer-02"},
	}
	add := func(changed []byte, name ...any) {
		trials[fmt.Sprint(name...)] = trial{receipt: changed, model: good.model}
	}
	card, own, seal := split(file)
	sealAt := len(file) - len(seal)
	ownAt := sealAt - len(own)
	cardAt := ownAt - len(card)

	// No field before the seal is shorter than four bytes, so this changes every one of them. After the card it takes each
	// word's last byte, whatever the card's length, so that the row's number leaves the batch.
	for at := range sealAt {
		if at < cardAt+8 && at%4 == 0 || at >= ownAt && (at-ownAt)%4 == 3 {
			add(flipped(file, at), "byte ", at)
		}
	}
	add(bytes.Replace(file, []byte(tenant), []byte("insurer-0\n"), 1), "a tenant with a control character")
	add(bytes.Replace(file, []byte("claim-2"), []byte("-laim-2"), 1), "an ID that begins with a hyphen")
	trials["a card with another format, and its commitment"] = withCard(`"format":2`, `"format":3`)
	trials["a card with another scale, and its commitment"] = withCard(`"scale":0.5`, `"scale":0.7`)
	trials["a card with another shape, and its commitment"] = withCard(`[1,3]`, `[1,4]`)

	// The seal's last elements come after every query and proof of work, so only the last check can catch those.
	exts := len(seal) / 16
	for ext := range exts {
		if ext < 4 || ext%47 == 0 || ext >= exts-20 {
			add(flipped(file, sealAt+16*ext+ext%15), "element ", ext)
		}
	}
	const p = 1<<31 - 1<<24 + 1
	for _, at := range []int{sealAt - 4, sealAt, sealAt + 16*(exts/2), len(file) - 4} {
		changed := bytes.Clone(file)
		binary.LittleEndian.PutUint32(changed[at:], binary.LittleEndian.Uint32(file[at:])+p)
		add(changed, "p added at ", at)
	}
	for _, n := range []int{0, 10, cardAt, ownAt, ownAt + 30, sealAt - 1, sealAt, len(file) / 2, len(file) - 16, len(file) - 1} {
		add(file[:n], "cut to ", n)
	}
	for _, n := range []int{1, 16, 32} {
		add(slices.Concat(file, make([]byte, n)), "extended by ", n)
	}
	agreeOnAll(t, trials, "no receipt of format 1", "another model", "another tenant", "format is unknown", "no such class",
		"outside the batch", "do not fit the outputs", "ID is malformed", "tenant is malformed", "not below p", "ends too soon",
		"proof of work", "a cap does not hash", "not in its tree", "constraints do not hold", "elements left over")
}

func TestChangedRequests(t *testing.T) {
	t.Parallel()
	trials := map[string]trial{}
	const id, salt = `"id":"claim-2",`, `"salt":"706570706572"`
	commitments := fmt.Sprintf(`"commitments":["%v"],`, example().model)
	for name, change := range map[string][2]string{
		"fine":                          {id, id},
		"fine: no ID":                   {id, ``},
		"fine: a null ID":               {id, `"id":null,`},
		"fine: a model and commitments": {id, `"model":"fraud",` + commitments},
		"fine: other fields":            {id, `"x":1,"x":{"ID":2},`},
		"fine: the same float32":        {`0.5`, `5.0000000001e-1`},
		"fine: a negative zero":         {`127,0`, `127,-0.0`},
		"another ID":                    {`claim-2`, `claim-3`},
		"another value with its code":   {`0.5`, `0.51`},
		"another salt":                  {`7065`, `7066`},
		"no salt":                       {salt, ``},
		"a salt that is not hex":        {`7065`, `70 65`},
		"a misplaced salt":              {id, `"x":[{"Salt":""}],`},
		"a field twice":                 {id, id + id},
		"a field in another case":       {`"data"`, `"DATA":[1,2,3,4,5],"data"`},
		"a field with a long s":         {salt, salt + `,"ſalt":""`},
		"a lone surrogate":              {id, `"x":"\ud800",`},
		"invalid UTF-8":                 {id, "\"x\":\"\xff\","},
		"NaN":                           {id, `"x":NaN,`},
		"no commitments":                {id, `"commitments":null,`},
		"a model that is no string":     {id, `"model":1,`},
		"null for zero":                 {`127,0`, `127,null`},
		"false for zero":                {`127,0`, `127,false`},
		"nested data":                   {`[0.5,-1,2,0.125,1000]`, `[[0.5,-1,2,0.125,1000]]`},
		"too few values":                {`,1000`, ``},
		"another shape":                 {`[1,5]`, `[5]`},
		"a fraction in a shape":         {`[1,5]`, `[1.0,5]`},
		"another datatype":              {`FP32`, `FP64`},
		"another name":                  {`x1`, `x0`},
		"one more input":                {`"inputs":[`, `"inputs":[{"name":"x2"},`},
		"an input that is no object":    {`"inputs":[`, `"inputs":[[],`},
		"a short commitment":            {id, `"commitments":["00"],`},
	} {
		c := example()
		c.request = bytes.Replace(exampleRequest(), []byte(change[0]), []byte(change[1]), 1)
		trials[name] = c
	}
	agreeOnAll(t, trials, "another ID", "another input", "lacks an object")
}

// prove puts a record at an index of a tree of so many, and returns the root and the record's path.
func prove(record []byte, index, size int64) (tlog.Hash, tlog.RecordProof) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indices []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indices {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for i := range size {
		data := []byte{byte(i)}
		if i == index {
			data = record
		}
		stored = append(stored, must(tlog.StoredHashes(i, data, reader))...)
	}
	return must(tlog.TreeHash(size, reader)), must(tlog.ProveRecord(size, index, reader))
}

// A logged is what an operator signs of a receipt, truly or not.
type logged struct {
	leaf        []byte
	seal        receipt.Digest
	origin      string
	index, size int64
	owner       string // or none, as in release 0.1.0
}

func (l logged) inclusion() []byte {
	in := logproof.Inclusion{Leaf: logproof.Leaf{Position: 10, Record: l.leaf}, Index: l.index}
	in.Entry = logproof.Entry{Time: time.Unix(1, 0), Incarnation: 1, Seal: l.seal, Leaves: 19}
	in.Entry.Root, in.Path = prove(l.leaf, 10, 19)
	if l.owner != "" {
		tree := sparse.New([32]byte{}, [][32]byte{tlog.NodeHash(tlog.RecordHash(l.leaf), sparse.Owner(l.owner))})
		place, path := tree.Prove(0)
		in.Position, in.Path = 2*place, slices.Insert(path, 0, sparse.Owner(l.owner))
		in.Entry.Leaves, in.Entry.Root = 2*sparse.Size, tree.Root()
	}
	checkpoint := logproof.Checkpoint{Origin: l.origin, Size: l.size}
	checkpoint.Root, in.Proof = prove(in.Entry.Record(), l.index, l.size)
	in.Checkpoint = must(checkpoint.Sign(must(note.NewSigner(logtest.SigningKey))))
	return in.Bytes()
}

// loggedExample is what an honest operator signs of the example.
func loggedExample() logged {
	c := example()
	c.request = exampleRequest()
	return loggedAs(c)
}

func loggedAs(c trial) logged {
	_, own, seal := split(c.receipt)
	leaf := logproof.ResultRecord(logproof.Nonce{}, must(receipt.ParseRequest(c.request)).Fingerprint(), c.model, own)
	return logged{leaf, sha256.Sum256(seal), "sliceproof/test/1-0123456789abcdef", 6, 7, must(receipt.PartsOf(c.receipt)).NamedTenant()}
}

func TestChangedInclusionFiles(t *testing.T) {
	t.Parallel()
	good := example()
	good.request = exampleRequest()
	truth := loggedExample()
	leaf := truth.leaf

	trials := map[string]trial{}
	add := func(name string, inclusion []byte) {
		c := good
		c.inclusion = inclusion
		trials[name] = c
	}
	for name, change := range map[string]func(*logged){
		"fine":                     func(*logged) {},
		"fine: the first entry":    func(l *logged) { l.index, l.size = 0, 1 },
		"fine: a later checkpoint": func(l *logged) { l.size = 21 },
		"no owner":                 func(l *logged) { l.owner = "" },
		"fine: the key's name":     func(l *logged) { l.origin = "sliceproof/test" },
		"no incarnation":           func(l *logged) { l.origin = "sliceproof/test/other" },
		"another owner":            func(l *logged) { l.owner = "straw" },
		"another log":              func(l *logged) { l.origin = "sliceproof/tests/1-0123456789abcdef" },
		"another seal":             func(l *logged) { l.seal[0]++ },
		"another kind of leaf":     func(l *logged) { l.leaf = flipped(leaf, 12) },
		"another request":          func(l *logged) { l.leaf = flipped(leaf, len(leaf)-33) },
		"another receipt":          func(l *logged) { l.leaf = flipped(leaf, len(leaf)-1) },
	} {
		l := truth
		change(&l)
		add(name, l.inclusion())
	}
	file := truth.inclusion()
	for name, change := range map[string]func(*logproof.Inclusion){
		"another time":     func(in *logproof.Inclusion) { in.Entry.Time = time.Unix(2, 0) },
		"another index":    func(in *logproof.Inclusion) { in.Index-- },
		"another position": func(in *logproof.Inclusion) { in.Position++ },
		"another nonce":    func(in *logproof.Inclusion) { in.Record = flipped(leaf, 30) },
		"a shorter path":   func(in *logproof.Inclusion) { in.Path = in.Path[1:] },
		"a longer proof":   func(in *logproof.Inclusion) { in.Proof = append(in.Proof, tlog.Hash{}) },
		"another size": func(in *logproof.Inclusion) {
			in.Checkpoint = bytes.Replace(in.Checkpoint, []byte("\n7"), []byte("\n8"), 1)
		},
		"another signature": func(in *logproof.Inclusion) { in.Checkpoint = flipped(in.Checkpoint, len(in.Checkpoint)-20) },
	} {
		in := must(logproof.ParseInclusion(file))
		change(in)
		add(name, in.Bytes())
	}
	spare := bytes.Index(file, []byte("=\n\n")) - 1 // the last character of a hash, whose low bits are unused
	add("another spelling", slices.Concat(file[:spare], []byte{file[spare] + 1}, file[spare+1:]))
	add("another kind of entry", bytes.Replace(file, []byte("extra c2"), []byte("extra d2"), 1))
	add("cut short", file[:len(file)-1])
	add("extended", append(bytes.Clone(file), '\n'))
	newKey := func(name string) string {
		_, public, _ := note.GenerateKey(nil, name)
		return public
	}
	signer := logtest.PublicKey
	for name, keys := range map[string]string{
		"fine: signed by the present key": signer + ", " + newKey("sliceproof/test"),
		"fine: signed by a retired key":   newKey("sliceproof/test") + "," + signer,
		"signed by neither key":           newKey("sliceproof/test") + "," + newKey("sliceproof/test"),
		"fine: signed under an old name":  newKey("sliceproof/other") + "," + signer,
		"one key twice":                   signer + "," + signer,
	} {
		c := good
		c.inclusion, c.logKeys = file, keys
		trials[name] = c
	}
	agreeOnAll(t, trials, "given twice", "is malformed", "has not signed", "of another log", "does not fit its tree", "not under the checkpoint",
		"not under the entry", "under another tenant", "not this receipt's", "another seal", "another request", "not begin with an entry")
}

// No trial reaches these checks: they take a wrong argument, a hostile card with a seal, or a challenge that can't be found.
func TestRefusalsOfPythonAlone(t *testing.T) {
	t.Parallel()
	file := "v.read_file('../../receipt/testdata/example.receipt')"
	// withKey checks an empty file under the log's key of the given bytes, which has the right ID.
	withKey := func(key ...byte) string {
		id := sha256.Sum256(append([]byte("log\n"), key...))
		return fmt.Sprintf(`c.verify_inclusion(b"", "log+%x+%s", b"", b"", None)`, id[:4], base64.StdEncoding.EncodeToString(key))
	}
	for call, reason := range map[string]string{
		`c.input_value("UINT8", -1)`:                                                  "does not fit UINT8",
		`c.ed_decode((c.ED_P + 1).to_bytes(32, "little"))`:                            "not on the curve",
		`c.ed_decode((2**255 + 1).to_bytes(32, "little"))`:                            "not on the curve",
		withKey(bytes.Repeat([]byte{1}, 33)...):                                       "inclusion file is malformed",
		withKey(bytes.Repeat([]byte{1}, 34)...):                                       "key is malformed",
		withKey(bytes.Repeat([]byte{2}, 33)...):                                       "key is malformed",
		`v.ZERO.inverse()`:                                                            "a denominator is zero",
		`v.decode_digest(bytes(48))`:                                                  "not 32 bytes",
		`v.run_stages([{"op": "Sine"}], [1.0])`:                                       "unknown stage",
		`c.ed_decode(bytes([2]) + bytes(31))`:                                         "not on the curve",
		`c.verify_inclusion(b"", "log+00000000+" + "AQEB" * 11, b"", b"", None)`:      "key is malformed",
		fmt.Sprintf(`c.verify_claim(%s, "%v", log_key="key")`, file, example().model): "go together",
	} {
		out, _ := python(t, "-c", "import verify as v, verify_claim as c; "+call).CombinedOutput()
		if !regexp.MustCompile(`Rejected: .*` + reason).Match(out) {
			t.Errorf("%s: %s", call, out)
		}
	}
}
