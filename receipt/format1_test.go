package receipt

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"testing"
)

func TestReceiptsAndCardsOfFormat1StillVerify(t *testing.T) {
	read := func(name string) []byte { return must(os.ReadFile("testdata/format-1/" + name)) }
	for name, model := range map[string]string{"perceptron": "perceptron", "salted": "perceptron", "trees": "trees"} {
		var want Result
		if err := json.Unmarshal(read(name+".result.json"), &want); err != nil {
			t.Fatal(err)
		}
		encoded := read(model + ".card.json")
		card := must(ParseCard(encoded))
		if card.Format != 1 || card.Commitment() != want.Model || !bytes.Equal(card.Bytes(), encoded) {
			t.Errorf("%s: the card has become %s", name, card.Bytes())
		}
		got, err := Verify(read(name+".receipt"), Expect{Model: want.Model, Request: must(ParseRequest(read(name + ".request.json")))})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if name == "trees" { // which that release didn't list
			want.Saturated = Saturations{{Input: "area", Unknown: true}, {Input: "agent", Unknown: true}}
		}
		if !reflect.DeepEqual(*got, want) {
			t.Errorf("%s: got %+v, and want %+v", name, *got, want)
		}
	}
}
