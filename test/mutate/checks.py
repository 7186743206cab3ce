"""Usage: checks.py FILE

Prints, as JSON, each check of a Python verifier, with the whole file as it is without that check.

A check is one way in which a call of require or refuse_unless can fail. So "a and b" is two checks, as is "a < b < c",
also inside all() or any(), or in what a predicate of the file returns. The seal's assertions are not listed. The
prover's messages depend on each of them, so a verifier that lacks one rejects every true receipt."""

import ast
import itertools
import json
import sys

with open(sys.argv[1], "rb") as file:
    source = file.read()
tree = ast.parse(source)
functions = {node.name: node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)}
line_starts = [0, *itertools.accumulate(map(len, source.splitlines(keepends=True)))]


def called(node):
    return node.func.id if isinstance(node, ast.Call) and isinstance(node.func, ast.Name) else None


def weakenings(condition):
    """Yields, for each check in a condition, the expression that holds it, its text, and that expression without it."""
    if isinstance(condition, ast.BoolOp) and isinstance(condition.op, ast.And):
        for value in condition.values:
            yield from weakenings(value)
    elif called(condition) in ("all", "any"):
        yield from weakenings(condition.args[0].elt)
    elif called(condition) in functions:
        yield from weakenings(functions[called(condition)].body[-1].value)
    elif isinstance(condition, ast.Compare) and len(condition.ops) == 2:
        lower = ast.unparse(ast.Compare(condition.left, condition.ops[:1], condition.comparators[:1]))
        upper = ast.unparse(ast.Compare(condition.comparators[0], condition.ops[1:], condition.comparators[1:]))
        yield condition, lower, upper
        yield condition, upper, lower
    else:
        # It is still computed. Some checks read from the file, and without that even a true receipt would fail.
        yield condition, ast.unparse(condition), f"(({ast.unparse(condition)}) or True)"


def mutant(function, node, check, weakened):
    start, end = line_starts[node.lineno - 1] + node.col_offset, line_starts[node.end_lineno - 1] + node.end_col_offset
    changed = source[:start].decode() + weakened + source[end:].decode()
    return {"function": function, "line": node.lineno, "check": check, "source": changed}


mutants = [
    mutant(name, *weakening)
    for name, function in functions.items()
    for call in ast.walk(function)
    if called(call) in ("require", "refuse_unless") and name != "refuse_unless"
    for weakening in weakenings(call.args[0])
]
json.dump(sorted(mutants, key=lambda each: each["line"]), sys.stdout)
