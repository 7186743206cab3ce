"""Showing that two of PyTorch's programs compute the same for every request of one shape.

A module may cap an amount only in claims of one line. Its export lacks that branch, and no trial need reach the cap. So both programs are
run on formulas. A formula is a hash of 64 bits, and each element of a tensor has one:

  - An element of the request has the hash of its place.
  - A constant has its own value, however that was computed. So masks and positions may be made in any way.
  - An element that is only moved keeps its formula. So does one that is summed alone, multiplied by 1, or the like.
  - Any other has the hash of its operator and its operands' formulas.

Equal formulas so have equal values, and an operator that is not listed here can only make two programs differ.
This imports PyTorch, so it is imported only for a module.
"""

import hashlib
import operator
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch  # type: ignore[import-not-found]
from torch.utils._pytree import tree_leaves, tree_map, tree_map_only  # type: ignore[import-not-found]

_OF_SHAPES = {"sym_size", "sym_numel", "sym_stride", "zeros_like", "ones_like", "full_like", "empty_like", "new_zeros", "new_ones", "new_full", "new_empty"}
_COPIES = {"clone", "contiguous", "reshape", "reshape_as", "flatten", "to", "to_copy", "type_as"}
_REDUCTIONS = {"sum", "mean", "prod", "amax", "amin", "max", "min", "logsumexp"}
_MOVES = {"cat", "concat", "stack", "repeat", "flip", "index", "index_select", "gather"}
_OF_ROWS = {"linear", "layer_norm", "rms_norm", "embedding"}  # These do the same for each row, whatever shape the rows have.
_MAX_HASHED = 1 << 12  # values of a parameter. A larger one goes by its address, which both programs share


@dataclass
class _Number:
    """A Python number that was computed from the request."""

    value: Any
    formula: Any


def _hash(*parts: Any) -> int:
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=8).digest(), "little", signed=True)


def _mixed(seed: int, *formulas: Any) -> Any:
    """Hashes formulas element by element, with the steps of SplitMix64."""
    h = np.array([seed]).view(np.uint64)
    for each in formulas:
        h = h + each.numpy().view(np.uint64)
        for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
            h = (h ^ h >> np.uint64(shift)) * np.uint64(factor)
    return torch.from_numpy(h.view(np.int64))


def _numbered(seed: int, x: Any) -> Any:
    return _mixed(seed, torch.arange(x.numel())).reshape(x.shape)


def _of_constant(x: Any) -> Any:
    if isinstance(x, torch.Tensor) and x.is_complex():
        return _mixed(0, _of_constant(x.real), _of_constant(x.imag)).reshape(x.shape)
    return torch.as_tensor(x, dtype=torch.float64).detach().clone().view(torch.int64)


def _tensors(tree: Any) -> list[Any]:
    return [x for x in tree_leaves(tree) if isinstance(x, torch.Tensor)]


def _address(x: Any) -> int:
    return int(x.untyped_storage().data_ptr())


class _Formulas:
    """Runs a program. Formulas lie as the values do in their storage, so a view needs no rule, and nor does a change through a view."""

    def __init__(self, program: Any, inputs: Sequence[Any]) -> None:
        self._stored: dict[int, tuple[Any, Any]] = {}  # by its address: a storage that the request has reached, and its formulas
        inputs = [x.clone() for x in inputs]
        for i, x in enumerate(inputs):
            self._write(x, _numbered(_hash("input", i), x))
        self.results = [(y.dtype, self._of(y)) for y in self._run(program.module(), *inputs)]

    def _run(self, graph: Any, *inputs: Any) -> Any:
        interpreter = torch.fx.Interpreter(graph)
        interpreter.call_function = self._call
        interpreter.call_module = lambda *_: None  # The only one checks the guards.
        return interpreter.run(*inputs, enable_io_processing=False)

    def _varies(self, operands: Any) -> bool:
        return any(isinstance(x, _Number) or isinstance(x, torch.Tensor) and x.numel() and _address(x) in self._stored for x in tree_leaves(operands))

    def _of(self, x: Any) -> Any:
        if isinstance(x, _Number):
            return x.formula
        return self._stored[_address(x)][1].as_strided(x.shape, x.stride(), x.storage_offset()).clone() if self._varies(x) else _of_constant(x)

    def _write(self, x: Any, formulas: Any) -> None:
        if x.numel():
            if _address(x) not in self._stored:
                self._stored[_address(x)] = x.untyped_storage(), _of_constant(x.new_empty(0).set_(x.untyped_storage()))
            self._stored[_address(x)][1].as_strided(x.shape, x.stride(), x.storage_offset()).copy_(formulas.reshape(x.shape))

    def _described(self, x: Any, has_shape: bool) -> Any:
        """Stands for a whole operand in a hash."""
        if isinstance(x, torch.fx.GraphModule):
            return x.print_readable(print_output=False)
        if not isinstance(x, (torch.Tensor, _Number)):
            return x
        if isinstance(x, torch.Tensor) and x.numel() > _MAX_HASHED and isinstance(x if x._base is None else x._base, torch.nn.Parameter):
            return x.data_ptr(), x.shape, x.stride()
        formulas = self._of(x)
        return formulas.shape if has_shape else None, hashlib.blake2b(formulas.numpy().tobytes()).digest()

    def _call(self, op: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        name = op.__name__.partition(".")[0].strip("_")
        if name.startswith(("assert", "sym_constrain")):  # What the module itself asserts is among the program's results.
            return None
        if name in ("wrap_with_set_grad_enabled", "wrap_with_autocast"):
            return op(*tree_map_only(torch.fx.GraphModule, lambda graph: lambda *inputs: self._run(graph, *inputs), args))
        if op is operator.getitem or not self._varies((args[1:] if name in _OF_SHAPES else args, kwargs)):
            y = op(*args, **kwargs)
            return y.zero_() if "empty" in name else y
        return self._of_request(op, name, args, kwargs)

    def _of_request(self, op: Any, name: str, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        operands, changed = dict[Any, Any](enumerate(args)) | kwargs, []
        if is_aten := isinstance(op, torch._ops.OpOverload):
            operands = {each.name: args[i] if i < len(args) else kwargs.get(each.name, each.default_value) for i, each in enumerate(op._schema.arguments)}
            if torch.Tag.inplace_view not in op.tags:
                changed = _tensors([operands[each.name] for each in op._schema.arguments if each.is_write])
        for x in changed:  # A constant's values are about to be lost.
            self._write(x, self._of(x))
        result = _computed(op, *tree_map_only(_Number, lambda x: x.value, (args, kwargs)))
        first, *others = operands.values()
        if not changed:
            is_view = isinstance(first, torch.Tensor) and {(_address(y), y.dtype) for y in _tensors(result)} == {(_address(first), first.dtype)}
            if is_aten and is_view and not self._varies(others):
                return result
            result = tree_map_only(torch.Tensor, lambda y: y.clone() if self._varies(y) else y, result)
        ys = list(dict.fromkeys([*_tensors(result), *changed]))
        known = self._by_element(op, name, operands, ys[0]) if is_aten and ys else None
        seed = 0 if known is not None and len(ys) == 1 else self._whole(str(op), name, operands)
        for i, y in enumerate(ys):
            self._write(y, known if i == 0 and known is not None else _numbered(_hash(seed, i), y))
        return tree_map_only((bool, int, float), lambda y: _Number(y, torch.tensor(seed)), result)

    def _by_element(self, op: Any, name: str, operands: dict[Any, Any], y: Any) -> Any:
        """Returns the formulas of an operator's first result, if a rule gives them."""
        x, *others = operands.values()
        is_alone, has_others = not self._varies(others), any(isinstance(each, (torch.Tensor, _Number)) for each in others)
        if name in _COPIES or name in _REDUCTIONS and not has_others and y.numel() == x.numel():
            return self._of(x) if x.dtype == y.dtype else _mixed(_hash(y.dtype), self._of(x))
        if name in _MOVES and is_alone and all(each.dtype == y.dtype for each in tree_leaves(x)):
            given = zip(op._schema.arguments[1:], others, strict=True)
            return op(tree_map(self._of, x), **{each.name: value for each, value in given})
        if name == "softmax" and (x.numel() == 1 or x.shape[operands["dim"]] == 1):  # Of an infinity it is NaN, which the file marks.
            return _of_constant(torch.ones_like(y))
        if torch.Tag.pointwise not in op.tags:
            return None
        numbers = {key: self._of(each).expand(y.shape) for key, each in operands.items() if isinstance(each, (torch.Tensor, _Number, bool, int, float))}
        if name in ("mul", "div") and not operands.get("rounding_mode"):
            for kept, other in [("self", "other")] + [("other", "self")] * (name == "mul"):
                if getattr(operands[kept], "dtype", None) == y.dtype and (numbers[other] == _of_constant(1)).all():
                    return numbers[kept]
        return _mixed(_hash(name, y.dtype, [key if key in numbers else (key, each) for key, each in operands.items()]), *numbers.values())

    def _whole(self, op: str, name: str, operands: dict[Any, Any]) -> int:
        if name == "scaled_dot_product_attention" and operands["key"].shape[-2] == 1:  # Every query sees the first key.
            operands = operands | {"is_causal": False}
        described = [tree_map(lambda x, i=i: self._described(x, i > 0 or name not in _OF_ROWS), each) for i, each in enumerate(operands.values())]
        return _hash(op, list(operands), described)


def _computed(op: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
    """Applies an operator to values of a request. Only the result's shape matters, so it doesn't count if these values are refused."""
    try:
        return op(*args, **kwargs)
    except (RuntimeError, IndexError):
        if op._schema.is_mutable:
            raise
        args, kwargs = tree_map_only(torch.Tensor, lambda x: x.to("meta"), (args, kwargs))
        return tree_map_only(torch.Tensor, lambda y: torch.zeros_like(y, device="cpu"), op(*args, **kwargs))


def are_same(general: Any, own: Any, inputs: Sequence[Any], outputs: int) -> bool:
    """Whether the program for all lengths computes what the one for the inputs' own length does.

    The results after the outputs are conditions. The general program may have more of those, since a request that fails one is marked."""
    try:
        ours, theirs = (_Formulas(program, inputs).results for program in (general, own))
    except (RuntimeError, IndexError):  # The general program has no answer at this length.
        return False
    checked = torch.cat([_of_constant([True]), *(formulas.flatten() for _, formulas in ours[outputs:])])
    are_equal = all(a[0] == b[0] and torch.equal(a[1].flatten(), b[1].flatten()) for a, b in zip(ours[:outputs], theirs[:outputs], strict=True))
    return are_equal and all(torch.isin(formulas, checked).all() for _, formulas in theirs[outputs:])
