package verdict

// This file has all that a verdict says.

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Finding is a verdict in plain words.
type Finding struct {
	Kind Kind `json:"kind"`
	// Tone is good, bad, or warn if the reader may yet get a good verdict, or should read on.
	Tone    string `json:"tone"`
	Heading string `json:"heading"`
	Meaning string `json:"meaning"`
}

var (
	verified = Finding{Verified, "good", "Verified", "The model with your commitment gave this result for this request."}
	marked   = Finding{Verified, "warn", "Verified, but the result may mean nothing", verified.Meaning}
	unpinned = Finding{Unpinned, "warn", "Not yet verified: which model should it be?",
		"The proof holds for the model that the receipt itself names. Anyone can make such a receipt, with a model of their own. Enter the commitment that you expect."}

	notAReceipt = Finding{Malformed, "bad", "Rejected: this is not a whole receipt", "The file is something else, or was damaged on its way."}
	falseProof  = Finding{False, "bad", "Rejected: the proof does not hold", "The receipt was cut short, altered, damaged or forged. Don't rely on anything in it."}
	otherModel  = Finding{OtherModel, "bad", "Rejected: it is for another model",
		"The receipt does not come from the model whose commitment you entered. It may be from another version."}
	otherTenant = Finding{OtherRequest, "bad", "Rejected: it is for another insurer", "The proof holds, but the receipt does not have the name that you entered."}
	otherID     = Finding{OtherRequest, "bad", "Rejected: it is for another ID", "The proof holds, but the receipt does not have the ID that you entered."}
	otherClaim  = Finding{OtherRequest, "bad", "Rejected: it is for another claim", "The proof holds, but not for the request file that you added. Add the right one, or remove it."}
	notLogged   = Finding{NotLogged, "bad", "Rejected: the log is not shown to hold it",
		"The score is right for the model, but the inclusion file is not for this receipt, or was not signed by this log's key."}
	notWitnessed = Finding{NotWitnessed, "bad", "Rejected: the witness has not dated it",
		"The score is right for the model, and the log holds the receipt. But the inclusion file has no cosignature under the witness's key."}
	witnessedLate = Finding{NotWitnessed, "bad", "Rejected: it is not shown to be that old",
		"The score is right for the model, and the log holds the receipt. But the witness's cosignature is later than the time that was asked for."}

	whichJob = Finding{OtherRequest, "warn", "Not yet verified: which job should it be of?",
		"The receipt is for a line of a job, and the request file names no job. Enter the ID that you expect, as JOB/ID."}
	noSalt = Finding{OtherRequest, "warn", "Not verified: the request file has no salt",
		"It does not match the receipt. A claim that was sent with submit has a salt, and the command sliceproof salt adds it to the file."}
	noLogKey          = Finding{BadLogKey, "warn", "Not yet verified: whose log should it be in?", "To check the inclusion file, enter the log's key."}
	noDate            = Finding{BadWitness, "warn", "Not yet verified: who dates it?", "To check a date, add the inclusion file and the witness's key."}
	notAWitnessKey    = Finding{BadWitness, "warn", "That is not a witness's key", "Copy all of it, as the witness's operator publishes it."}
	notALogKey        = Finding{BadLogKey, "warn", "That is not a log's key", "Copy all of it, as the operator gave it."}
	notACommitment    = Finding{BadCommitment, "warn", "That is not a model commitment", "A commitment is 64 characters of 0-9 and a-f."}
	unreadableRequest = Finding{BadRequest, "warn", "The request file can't be read",
		"It should be one request in JSON, with its salt. The command sliceproof salt makes that from a table, or a file of many."}
)

// unless returns nil if err is.
func (f Finding) unless(err error) *Verdict {
	if err == nil {
		return nil
	}
	return &Verdict{Finding: f, Detail: err.Error()}
}

// TooLong is the verdict on files that are not worth reading.
var TooLong = Verdict{Finding: notAReceipt, Detail: "a file is longer than any of its kind"}

// A Fact is one thing that a receipt proves.
type Fact struct {
	Name  string `json:"name"` // model, tenant, id, input, length, output, reasons, logged or dated
	Value string `json:"value"`
}

func accept(r *receipt.Result, logged *logproof.Logged, witnessedAt time.Time) Verdict {
	v := Verdict{Finding: verified, Result: r, Logged: logged, WitnessedAt: witnessedAt}
	v.Soundness = fmt.Sprintf("%d bits of soundness (in the weakest round of one proof, grinding included, if the hash is ideal)", r.SecurityBits)
	// The tenant is shown in ASCII, so that a letter of another alphabet can't pass for one of ours.
	v.Facts = []Fact{{"model", r.Model.String()}, {"tenant", strconv.QuoteToASCII(r.Tenant)}, {"id", quote(r.ID)}, {"input", r.InputCommitment.String()}}
	if r.Length > 0 {
		v.Facts = append(v.Facts, Fact{"length", fmt.Sprint("at most ", r.Length)})
	}
	for _, t := range r.Outputs {
		v.Facts = append(v.Facts, Fact{"output", quote(t.Name) + " = " + Values(t)})
	}
	if r.TopReasons != nil {
		v.Facts = append(v.Facts, Fact{"reasons", Reasons(r.TopReasons)})
	}
	for _, mark := range Marks {
		if warning := mark.Warning(r.ID, r.Saturated); warning != "" {
			v.Warnings = append(v.Warnings, warning)
		}
	}
	if slices.ContainsFunc(r.Outputs, func(t receipt.Tensor) bool { return slices.ContainsFunc(t.Data, math.IsNaN) }) || v.Warnings != nil {
		v.Finding = marked
	}
	if logged != nil {
		v.Facts = append(v.Facts, Fact{"logged", fmt.Sprintf("at %s, as entry %d of %s", logged.Time.Format(time.RFC3339), logged.Segment, logged.Checkpoint.Origin)})
	}
	if !witnessedAt.IsZero() {
		v.Facts = append(v.Facts, Fact{"dated", fmt.Sprintf("in the log by %s, on the witness's word", witnessedAt.Format(time.RFC3339))})
	}
	if logged != nil && logged.RetiredKey {
		advice := "If that key may have been stolen since, fetch the file again"
		if !witnessedAt.IsZero() { // A new file would have a later date.
			advice = "That matters only if the key may have been stolen before the witness's date"
		}
		v.Tone, v.Warnings = "warn", append(v.Warnings, "only a retired key signed the inclusion file. "+advice)
	}
	var text strings.Builder
	text.WriteString("verified, with " + v.Soundness)
	for _, fact := range v.Facts {
		fmt.Fprintf(&text, "\n  %-7s %s", fact.Name, fact.Value)
	}
	v.Text = text.String()
	return v
}

// Values spells an output's values. A float32 gets the fewest digits that name it.
func Values(t receipt.Tensor) string {
	var words []string
	for _, s := range t.Text {
		words = append(words, quote(s))
	}
	for _, v := range t.Data {
		if t.Datatype == "FP32" {
			words = append(words, fmt.Sprint(float32(v)))
		} else {
			words = append(words, strconv.FormatFloat(v, 'f', -1, 64))
		}
	}
	return strings.Join(words, " ")
}

// Reasons spells a result's top reasons, such as "amount" +1.25, "age" +0.031.
func Reasons(top []receipt.Reason) string {
	if len(top) == 0 {
		return "none raises the score"
	}
	var words []string
	for _, reason := range top {
		words = append(words, fmt.Sprintf("%s %+.3g", quote(reason.Name), reason.Share))
	}
	return strings.Join(words, ", ")
}

// quote also spells out the characters that Go counts as printable, and that a screen does not show.
func quote(text string) string {
	var quoted strings.Builder
	for _, r := range strconv.Quote(text) {
		if unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			quoted.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			quoted.WriteRune(r)
		}
	}
	return quoted.String()
}

// A Mark is one way in which a claim can be beyond what its model was made for.
type Mark struct {
	isOther func(receipt.Saturation) bool
	says    string
}

// Marks are all of them.
var Marks = []Mark{
	{func(s receipt.Saturation) bool { return !s.Unknown }, "has a category that the model doesn't know at %v; it was scored as none of them"},
	{func(s receipt.Saturation) bool { return s.Unknown || s.Index < 0 }, "is outside the model's range at %v; the model saw the nearest value inside it"},
	{func(s receipt.Saturation) bool { return s != receipt.Activation }, "is marked at %v, so its outputs may mean nothing: a value overflowed or is undefined, as after a missing input"},
	{func(s receipt.Saturation) bool { return s != receipt.SomeInput }, "was marked at %v when it was sent, so its outputs may mean nothing"},
}

// Warning names those of a request's values that have the mark. It is empty if none has.
func (m Mark) Warning(id string, all receipt.Saturations) string {
	values := slices.DeleteFunc(slices.Clone(all), m.isOther)
	if len(values) == 0 {
		return ""
	}
	return fmt.Sprintf("request %s "+m.says, id, values)
}
