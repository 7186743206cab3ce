package strictjson

import (
	"bytes"
	"fmt"
)

// CheckObjects keeps a short body from taking hundreds of times its size to parse. Package json makes a whole tensor for
// each item of a list of tensors, even for a number or a null. Only a tensor's data may be long, and that is read by other means.
func CheckObjects(json []byte, mostTensors int) error {
	if len(json) <= mostTensors {
		return nil
	}
	mostItems := 16 * mostTensors
	if bytes.Count(json, []byte("{")) > mostTensors {
		return fmt.Errorf("more than %d JSON objects", mostTensors)
	}
	var depth, tensors, items int
	var key []byte // the latest string
	dataAt := 0    // the depth of the data that the scan is inside, or 0
	for i := 0; i < len(json); i++ {
		switch json[i] {
		case '"':
			start := i + 1
			for i++; i < len(json) && json[i] != '"'; i++ {
				if json[i] == '\\' {
					i++
				}
			}
			key = json[start:min(i, len(json))]
		case ':':
			if dataAt != 0 {
				items++ // data has no keys, and they are dear to check
			} else if string(key) == "data" && bytes.HasPrefix(bytes.TrimLeft(json[i+1:], " \t\r\n"), []byte("[")) {
				dataAt = depth + 1
			}
		case '{', '[':
			if depth++; depth == dataAt {
				i += plainLength(json[i+1:])
			}
		case '}', ']':
			if depth--; depth < dataAt {
				dataAt = 0
			}
		case ',':
			if dataAt == 0 && depth == 2 {
				tensors++
			} else if dataAt == 0 {
				items++
			}
		}
	}
	if tensors > mostTensors || items > mostItems {
		return fmt.Errorf("only a tensor's data may be a list of more than %d items", mostTensors)
	}
	return nil
}

// plainLength returns how much of a tensor's data CheckObjects may pass over, since it has none of the marks that count there.
func plainLength(data []byte) int {
	for _, mark := range []byte(`"]}[{:`) { // the quote first, since each tensor has one, and so no search goes far
		if at := bytes.IndexByte(data, mark); at >= 0 {
			data = data[:at]
		}
	}
	return len(data)
}
