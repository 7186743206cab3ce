package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

func Example() {
	// What "sliceproof model commit" gives for the ONNX file.
	pinned, err := receipt.ParseDigest(os.Getenv("FRAUD_COMMITMENT"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{
		Gateways: []string{"https://gateway-1.example:8440", "https://gateway-2.example:8440"},
		Tenant:   "insurer-01",
		Token:    os.Getenv("SLICEPROOF_TOKEN"),
		Pinned:   client.Pins{"fraud": {pinned}},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	result, err := c.Score(context.Background(), &receipt.Request{ID: "claim-17", Model: "fraud", Inputs: []receipt.Tensor{
		{Name: "x", Shape: []int{1, 3}, Datatype: "FP32", Data: []float64{0.5, -1, 2}},
	}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("verified score:", result.Outputs[0].Data[0])
	if err := os.WriteFile("claim-17.receipt", result.Receipt(), 0o600); err != nil {
		log.Fatal(err)
	}
}
