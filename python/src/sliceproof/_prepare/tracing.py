"""What an export of a PyTorch module would lose: the requests that its operators refuse, their exact results, and the branches that it didn't take.

This imports PyTorch, so it is imported only for a module.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch  # type: ignore[import-not-found]
from torch.utils._pytree import tree_leaves  # type: ignore[import-not-found]

# By each operator that refuses a negative index, which ONNX counts from the end: the index's place among its arguments.
_INDEXED = {"gather": 2, "index_select": 2, "scatter": 2, "scatter_add": 2, "scatter_reduce": 2, "index_add": 2, "index_copy": 2}
_LOSE_NAN = {"logit", "special_logit", "atan2", "arctan2", "heaviside", "xlogy", "special_xlogy"}  # The exports of these give a number for a NaN.
_FLOORED, _REMAINDERS = {"floor_divide", "floordiv", "ifloordiv"}, {"remainder", "mod", "imod"}


def _is_floats(x: Any) -> bool:
    return isinstance(x, torch.Tensor) and bool(x.is_floating_point())


def _divided(a: Any, b: float) -> tuple[Any, Any]:
    """Returns a // b and a % b as PyTorch has them. Its export takes the floor of a rounded quotient, by which 1 // 0.1 is 10, and not 9."""
    rest = torch.fmod(a, b)
    is_over = (rest < 0 if b > 0 else rest > 0).to(a.dtype)
    return torch.round((a - rest) / b) - is_over, rest + is_over * b


class Tracing(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Sees each operator that a module calls while it is exported."""

    def __init__(self, is_quantized: bool) -> None:
        super().__init__()
        self._is_quantized = is_quantized
        self.attending: list[Any] = []  # whether each query sees some key. A quantized file marks a result otherwise
        self.required: list[tuple[Any, str]] = []  # what must be true for the export to have the module's answer, and the fault otherwise
        self.errors: list[Exception] = []  # If the module returns all the same, it has caught these.

    def __torch_function__(self, function: Callable[..., Any], types: Any, args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None) -> Any:
        try:
            return self._call(function, args, kwargs or {})
        except torch.fx.experimental.symbolic_shapes.GuardOnDataDependentSymNode as error:
            self.errors.append(error)
            raise

    def _call(self, function: Callable[..., Any], args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        full_name = getattr(function, "__name__", "").partition(".")[0]
        name = full_name.strip("_")

        def argument(place: int, keyword: str, default: Any = None) -> Any:
            return args[place] if place < len(args) else kwargs.get(keyword, default)

        def require(ok: Any, fault: str) -> None:
            self.required.append((ok, f"{name} {fault}"))

        x = argument(0, "input")
        if name in ("embedding", "embedding_bag"):  # The function takes the table second, and the operator first.
            require((argument(1, "indices") if _is_floats(x) else x) >= 0, "is given a negative index")
        elif name in _INDEXED:
            require(argument(_INDEXED[name], "index") >= 0, "is given a negative index")
        elif name == "one_hot" and (classes := argument(1, "num_classes", -1)) > 0:
            require((x >= 0) & (x < classes), "is given an index that is none of its classes")
        elif name in ("cross_entropy", "nll_loss") and not _is_floats(target := argument(1, "target")):
            require((target >= 0) | (target == argument(4, "ignore_index", -100)), "is given a negative class")
        elif name in ("assert", "assert_async") and isinstance(x, torch.Tensor):
            require(x.to(torch.bool), "fails")
        elif name == "scaled_dot_product_attention" and (mask := argument(3, "attn_mask")) is not None and mask.dtype == torch.bool:
            # A query that sees no key gets zeros, and from the export the mean of all values.
            sees = mask.any(-1, keepdim=True)
            if not self._is_quantized:
                return torch.where(sees, function(*args, **kwargs), 0.0)
            self.attending.append(sees)
        elif name in _LOSE_NAN:
            for operand in filter(_is_floats, args[:2]):
                require(~torch.isnan(operand), "is given a NaN")
        elif name in _FLOORED | _REMAINDERS | {"rfloordiv", "rmod"} or name in ("div", "divide") and kwargs.get("rounding_mode") == "floor":
            a, b = (argument(1, "other"), x) if name in ("rfloordiv", "rmod") else (x, argument(1, "other"))
            is_fraction = isinstance(b, float) and b % 1 != 0 and abs(math.frexp(b)[0]) != 0.5
            is_in_place = name.startswith("i") or full_name == name + "_"
            if is_fraction and not is_in_place:
                return _divided(a if _is_floats(a) else a.float(), b)[name in _REMAINDERS]
            if is_fraction or _is_floats(b):
                is_whole = torch.floor(b) == b if _is_floats(b) else False
                require((torch.floor(a / b) != a / b) | (a == 0) | is_whole, "divides by a fraction, and rounding decides the quotient")
        return function(*args, **kwargs)


def with_open_length(module: Any, inputs: tuple[Any, ...], varies: Sequence[bool]) -> Any:
    """Traces a module as torch.onnx.export does. That keeps only a program of simpler operators, which a trace at one length can't be compared with."""
    shapes = (tuple({1: torch.export.Dim.DYNAMIC} if each else None for each in varies),)
    with torch.fx.experimental._config.patch(backed_size_oblivious=True):
        return torch.export.export(module, inputs, dynamic_shapes=shapes, strict=False, prefer_deferred_runtime_asserts_over_guards=True)


def untraced(program: Any, max_length: int, is_same: Callable[[int], bool]) -> list[int]:
    """Lists the lengths at which the module does something else than its export, or fails.

    PyTorch notes a guard wherever it branched on the length, except that it may take a size for more than 1 and note nothing. And libraries
    have harmless branches for one position. So is_same decides wherever some tensor's size is 0 or 1, at the least length of each set of such sizes."""
    values = [node.meta.get("val") for node in program.graph.nodes if node.op == "placeholder"]
    sizes = [size.node for x in values if isinstance(x, torch.Tensor) for size in x.shape if isinstance(size, torch.SymInt)]
    if not sizes:
        return list(range(1, max_length + 1))
    shapes, symbols = sizes[0].shape_env, {symbol for size in sizes for symbol in size.expr.free_symbols}
    guards = [each.expr for each in (*shapes.guards, *(each for asserts in shapes.deferred_runtime_asserts.values() for each in asserts))]
    guards = [guard for guard in map(shapes.replace, guards) if guard.free_symbols <= symbols]
    ranges = [shapes.var_to_range[symbol] for symbol in symbols]
    sympy = torch.fx.experimental.symbolic_shapes.sympy

    def holds(n: int) -> bool:
        at = dict.fromkeys(symbols, sympy.Integer(n))
        return all(each.lower <= n <= each.upper for each in ranges) and all(guard.xreplace(at) for guard in guards)

    if not all(size.expr.is_symbol for size in sizes):  # The length is tied to a number, or to a multiple.
        return list(range(1, max_length + 1))
    tensors = [x for node in program.graph.nodes for x in tree_leaves(node.meta.get("val")) if isinstance(x, torch.Tensor)]
    varying = {size.node.expr for x in tensors for size in x.shape if isinstance(size, torch.SymInt) and size.node.expr.free_symbols <= symbols}

    def small(n: int) -> frozenset[tuple[Any, int]]:
        at = dict.fromkeys(symbols, sympy.Integer(n))
        return frozenset((size, value) for size in varying if (value := int(size.xreplace(at))) < 2)

    compared = {own: n for n in range(max_length, 0, -1) if (own := small(n))}.values()
    return [n for n in range(1, max_length + 1) if not (is_same(n) if n in compared else holds(n))]
