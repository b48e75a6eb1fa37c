"""Reads the `expression` of a check or a figure into a tree.

Python's parser reads the text, and only the arithmetic that is listed here is taken from it. Nothing is run.
"""

import ast
import math
import threading
from collections.abc import Iterator
from functools import lru_cache

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model.interface import VariableType
from convoy.scenario.model.parameters import QUANTITY
from convoy.text import quoted, suggestion

_MOST_CHARACTERS, _MOST_DEPTH, _MOST_POWER = 2_000, 64, 8
_OPERATORS: dict[type, str] = {ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.Eq: "=="}
_OPERATORS |= {ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">=", ast.NotEq: "!="}
_MOST_ARGUMENTS = {"abs": 1, "sqrt": 1, "min": math.inf, "max": math.inf}
_PARSING = threading.Lock()  # Python 3.11's parser keeps its depth in state that threads share
_ADVICE = "use + - * / **, comparisons, abs, sqrt, min and max, and put an odd name in quotes: 'pack.der(x)'"


class Cells(Struct, frozen=True, array_like=True):
    """Where a signal lies in a row that has the tables' cells after the saved ones."""

    first: int
    count: int
    type: VariableType


class Node(Struct, frozen=True, array_like=True):
    """An operator or a function with its operands, a "number" or a "signal"."""

    kind: str
    operands: tuple["Node", ...] = ()
    value: float = 0.0  # of a number, or the exponent of "**"
    name: str = ""  # of a signal, or of a number's unit
    cells: Cells | None = None  # of a signal, once it is resolved

    def walk(self) -> Iterator["Node"]:
        yield self
        for each in self.operands:
            yield from each.walk()


@lru_cache(1024)
def parsed(text: str) -> Node:
    if len(text) > _MOST_CHARACTERS:
        raise Refused(f"is longer than {_MOST_CHARACTERS:,} characters")
    line = " ".join(text.splitlines()).strip()
    if "#" in line or "\\" in line:
        raise Refused("holds a # or a backslash, which have no meaning here")
    try:
        with _PARSING:
            tree = ast.parse(line, mode="eval")
    except SyntaxError as error:
        raise Refused(
            f"cannot be read from {quoted(line[max((error.offset or 1) - 1, 0) :] or line)}; {_ADVICE}"
        ) from None
    except (ValueError, RecursionError, MemoryError):
        raise Refused(f"cannot be read; {_ADVICE}") from None
    return _node(tree.body, line, _MOST_DEPTH)


def _node(tree: ast.expr, line: str, depth: int) -> Node:
    if not depth:
        raise Refused(f"is nested more than {_MOST_DEPTH} deep; put long sums in brackets, in parts")

    def of(kind: str, *operands: ast.expr) -> Node:
        return Node(kind, tuple(_node(each, line, depth - 1) for each in operands))

    operator: ast.AST
    match tree:
        case ast.Constant(int() | float() as number):
            return _number(repr(number + 0))
        case ast.Constant(str(text)):
            quantity = QUANTITY.fullmatch(text)
            return _number(*quantity.groups()) if quantity else Node("signal", name=text)
        case ast.Attribute() | ast.Subscript() | ast.Name():
            return Node("signal", name="".join((ast.get_source_segment(line, tree) or "").split()))
        case ast.UnaryOp(ast.USub(), only):
            return of("negative", only)
        case ast.BinOp(base, ast.Pow(), ast.Constant(int(exponent))) if 1 <= exponent <= _MOST_POWER:
            return Node("**", of("**", base).operands, float(exponent))
        case ast.BinOp(_, ast.Pow(), _):
            raise Refused(f"** takes a whole number from 1 to {_MOST_POWER}; for others, use / and sqrt")
        case ast.BinOp(left, operator, right) | ast.Compare(left, [operator], [right]) if (
            type(operator) in _OPERATORS
        ):
            return of(_OPERATORS[type(operator)], left, right)
        case ast.Call(ast.Name(name), arguments, []):
            if name not in _MOST_ARGUMENTS:
                raise Refused(f"there is no function {quoted(name)}{suggestion(name, _MOST_ARGUMENTS)}")
            if not 1 <= len(arguments) <= _MOST_ARGUMENTS[name]:
                raise Refused(f"{name} cannot take {len(arguments)} values")
            return of(name, *arguments)
    raise Refused(f"cannot work out {quoted(ast.get_source_segment(line, tree))}; {_ADVICE}")


def _number(text: str, unit: str = "") -> Node:
    if not math.isfinite(value := float(text)):
        raise Refused(f"the number {quoted(text)} is too large")
    return Node("number", value=value, name=unit)
