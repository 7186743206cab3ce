package strictjson

import (
	"fmt"
	"slices"
	"strings"
)

// A field is one that a request may have.
type field struct {
	path string
	// A field that could ask for something that is not offered may have only these values, or null. why refuses the others.
	only []string
	why  string
}

// claimFields are all that a verifier reads (protocol.md, section 3).
var claimFields = []field{
	{path: "id"}, {path: "model"}, {path: "commitments"}, {path: "parameters"}, {path: "parameters.salt"},
	{path: "inputs"}, {path: "inputs.name"}, {path: "inputs.shape"}, {path: "inputs.datatype"}, {path: "inputs.data"},
}

// requestFields add what the standard clients of the Open Inference Protocol send. There are at most 64.
var requestFields = slices.Concat(claimFields, []field{
	{path: "parameters.commitments"}, {path: "parameters.service_class"}, {path: "parameters.least_length"},
	{path: "model_name"}, // from KServe's client
	{path: "inputs.parameters"}, {path: "outputs"}, {path: "outputs.name"}, {path: "outputs.parameters"},

	// Triton's extensions.
	{path: "parameters.binary_data_output"}, {path: "inputs.parameters.binary_data_size"}, {path: "outputs.parameters.binary_data"},
	{"outputs.parameters.classification", []string{"0"}, "only an output's own values are proved; leave out class_count"},
	{"parameters.timeout", []string{"0"}, "an accepted request is always finished, so bound the wait in your client"},
	{"parameters.priority", []string{"0"}, "use parameters.service_class"},

	// MLServer's. The other content types have the server decode the values.
	contentType("parameters"), contentType("inputs.parameters"), contentType("outputs.parameters"),
})

func contentType(parent string) field {
	return field{parent + ".content_type", []string{`"np"`, `"pd"`, `"str"`}, "values are taken as they are sent"}
}

// checkValue takes the valid JSON that follows the field's colon.
func (f field) checkValue(rest []byte) error {
	if f.why == "" {
		return nil
	}
	rest = rest[skipSpace(rest, 0):]
	value := string(rest[:slices.IndexFunc(rest, func(c byte) bool { return c == ',' || c == '}' || c <= ' ' })])
	if value == "null" || slices.Contains(f.only, value) {
		return nil
	}
	return fmt.Errorf("%s: is not offered: %s", f.path, f.why)
}

// errUnknown names the field, and those that may stand in its place.
func errUnknown(prefix, key string) error {
	var known []string
	for _, f := range requestFields {
		if name, ok := strings.CutPrefix(f.path, prefix); ok && !strings.Contains(name, ".") && f.why == "" {
			known = append(known, name)
		}
	}
	if known == nil {
		return fmt.Errorf("%s: a JSON object does not belong here", strings.TrimSuffix(prefix, "."))
	}
	return fmt.Errorf("%+.80q: is an unknown field; the fields there are %s", prefix+key, strings.Join(known, ", "))
}
