"""Outputs that say nothing of a request's score: an input that is passed on, such as a key, or a constant, such as the list of classes."""

import onnx

from .ports import declared_inputs


def without_spare_outputs(model: onnx.ModelProto) -> tuple[onnx.ModelProto, list[str]]:
    """Returns a copy that lacks those outputs, and their names. It removes none if no other would be left."""
    copies = {value.name for value in declared_inputs(model)}
    varying = set(copies)
    for node in model.graph.node:
        if node.op_type == "Identity" and node.input[0] in copies:
            copies.update(node.output)
        if not varying.isdisjoint(node.input) or any(attribute.HasField("g") for attribute in node.attribute):
            varying.update(node.output)
    spare = [value.name for value in model.graph.output if value.name in copies or value.name not in varying]
    if len(spare) in (0, len(model.graph.output)):
        return model, []
    trimmed = onnx.ModelProto()
    trimmed.CopyFrom(model)
    del trimmed.graph.output[:]
    trimmed.graph.output.extend(value for value in model.graph.output if value.name not in spare)
    return trimmed, spare
