package inference

// This file is the protocol's six calls in gRPC.

//go:generate python3 generate.py

import (
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference/pb"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/receipt"
)

// Service begins the path of each gRPC call.
const Service = "/inference.GRPCInferenceService/"

// GRPC answers the calls that Handler does, by the same names.
type GRPC Handler

// ServerMetadata names the server.
func (g *GRPC) ServerMetadata(c *call.Call) error {
	return c.SendMessage(&pb.ServerMetadataResponse{Name: serverName, Version: release.Current})
}

// ServerLive always succeeds.
func (g *GRPC) ServerLive(c *call.Call) error {
	return c.SendMessage(&pb.ServerLiveResponse{Live: true})
}

// ServerReady says whether a request could be accepted and proved.
func (g *GRPC) ServerReady(c *call.Call) error {
	return c.SendMessage(&pb.ServerReadyResponse{Ready: g.Ready(c.R.Context())})
}

// ModelReady says whether the server is ready and the version is active.
func (g *GRPC) ModelReady(c *call.Call) error {
	card, err := g.activeCard(c, new(pb.ModelReadyRequest))
	if err != nil && problem.Explain(err).Kind != problem.NotFound {
		return err
	}
	return c.SendMessage(&pb.ModelReadyResponse{Ready: err == nil && card.Provable() == nil && g.Ready(c.R.Context())})
}

// ModelMetadata describes the active version's inputs and outputs.
func (g *GRPC) ModelMetadata(c *call.Call) error {
	var asked pb.ModelMetadataRequest
	card, err := g.activeCard(c, &asked)
	if err != nil {
		return err
	}
	describe := func(ports []receipt.Port) (tensors []*pb.ModelMetadataResponse_TensorMetadata) {
		for _, t := range describePorts(card, ports) {
			tensors = append(tensors, &pb.ModelMetadataResponse_TensorMetadata{Name: t.Name, Datatype: t.Datatype, Shape: widen(t.Shape)})
		}
		return tensors
	}
	return c.SendMessage(&pb.ModelMetadataResponse{
		Name: asked.Name, Versions: []string{card.Commitment().String()}, Platform: platform,
		Inputs: describe(card.Inputs), Outputs: describe(card.Outputs),
	})
}

type versionRequest interface {
	proto.Message
	GetName() string
	GetVersion() string
}

func (g *GRPC) activeCard(c *call.Call, asked versionRequest) (*receipt.Card, error) {
	body, err := c.ReadBody(quota.Brief)
	if err == nil {
		err = unmarshal(body, asked)
	}
	if err != nil {
		return nil, err
	}
	return g.Core.ActiveCard(c.Caller, asked.GetName(), core.Pins{Version: asked.GetVersion()})
}

// Infer submits the call's rows and waits for their verified results. Its outputs are always raw.
func (g *GRPC) Infer(c *call.Call) error {
	in, rows, err := (*Handler)(g).submit(c, outlineMessage, parseMessage)
	if err != nil {
		return err
	}
	outputs, err := in.chooseOutputs(rows.Requests)
	if err != nil {
		return err
	}
	answer := &pb.ModelInferResponse{
		Id: rows.ID, ModelName: rows.Requests[0].Status.Header.ModelName, ModelVersion: commonVersion(rows.Requests),
		Parameters: map[string]*pb.InferParameter{},
	}
	for name, text := range describeRows(rows.Requests) {
		answer.Parameters[name] = &pb.InferParameter{ParameterChoice: &pb.InferParameter_StringParam{StringParam: text}}
	}
	for _, t := range outputs {
		answer.Outputs = append(answer.Outputs, &pb.ModelInferResponse_InferOutputTensor{Name: t.Name, Datatype: t.Datatype, Shape: widen(t.Shape)})
		answer.RawOutputContents = append(answer.RawOutputContents, encodeBinary(t))
	}
	return c.SendMessage(answer)
}

// Unimplemented refuses Triton's own calls.
func (g *GRPC) Unimplemented(c *call.Call) error {
	return problem.New(problem.WrongMethod, "%.80q is not one of the Open Inference Protocol's six calls", c.R.PathValue("method"))
}

func widen(shape []int) (wide []int64) {
	for _, n := range shape {
		wide = append(wide, int64(n))
	}
	return wide
}
