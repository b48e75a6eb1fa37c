"""Computing the formulas of an MDF file. Their text is data, and the library would run it as Python."""

import ast
import re
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.read.mdf import mdf_conversions
from convoy.text import quoted

_CHARACTERS = 2000
_EXACT = 2**53  # a double holds every whole number up to this
_CONSTANTS = {"inf": np.inf, "nan": np.nan}
_ARITHMETIC: dict[type, np.ufunc] = {
    ast.Add: np.add, ast.Sub: np.subtract, ast.Mult: np.multiply, ast.Div: np.divide, ast.Mod: np.mod,
    ast.FloorDiv: np.floor_divide, ast.Pow: np.power, ast.UAdd: np.positive, ast.USub: np.negative,
    ast.Lt: np.less, ast.LtE: np.less_equal, ast.Gt: np.greater, ast.GtE: np.greater_equal,
    ast.Eq: np.equal, ast.NotEq: np.not_equal,
}  # fmt: skip
_BITWISE: dict[type, np.ufunc] = {  # without ^, as tools differ on whether it is a power
    ast.BitAnd: np.bitwise_and, ast.BitOr: np.bitwise_or, ast.Invert: np.invert,
    ast.LShift: np.left_shift, ast.RShift: np.right_shift,
}  # fmt: skip
_AS_IN_NUMPY = (
    "abs sqrt exp expm1 log log2 log10 log1p floor ceil trunc sign fmod hypot minimum maximum "
    "sin cos tan sinh cosh tanh arcsin arccos arctan arctan2 arcsinh arccosh arctanh"
)
_FUNCTIONS: dict[tuple[str, int], Callable[..., Any]] = {  # by name and number of arguments
    **{(name, getattr(np, name).nin): getattr(np, name) for name in _AS_IN_NUMPY.split()},
    ("ln", 1): np.log, ("asin", 1): np.arcsin, ("acos", 1): np.arccos, ("atan", 1): np.arctan,
    ("pow", 2): np.power, ("where", 3): np.where,
}  # fmt: skip


def take_over(mdf: Any) -> None:
    """Makes every formula of the file use `computed`, and every curve rise.

    The library converts some values unasked, such as times, an array's axes and the parts of a bit field.
    """
    waiting = [channel.conversion for group in mdf.groups for channel in group.channels]
    seen = set()
    while waiting:
        block = waiting.pop()
        if hasattr(block, "convert") and id(block) not in seen:
            seen.add(id(block))
            waiting += (block.referenced_blocks or {}).values()
            mdf_conversions.make_rising(block)
            if block.formula:
                # In MDF 3 the library turns each x into X1, also in exp and 0x0F. The field keeps them.
                stored = getattr(block, "formula_field", b"").partition(b"\0")[0].decode("latin-1")
                block.convert = partial(computed, stored or block.formula)
                if mdf.version < "4" and re.search(r"(?i)\blog\s*\(", stored or block.formula):
                    block.convert = partial(_refuse_log, stored or block.formula)


def _refuse_log(formula: str, *_: object, **__: object) -> NoReturn:
    """MDF 3 does not say which edition of ASAM MCD-2 MC its formulas follow."""
    raise Refused(
        f"the log in its formula {quoted(formula)} may be to base 10 or e; "
        "have the tool that recorded the channel save it as numbers"
    )


def computed(formula: str, codes: NDArray[Any], *_: object, **__: object) -> NDArray[np.float64]:
    """In doubles, since the codes' own type may overflow. The library's options concern only texts."""
    try:
        if len(formula) > _CHARACTERS:
            raise ValueError
        # The library has put every x in upper case, also that of exp.
        tree = ast.parse(" ".join(formula.lower().split()), mode="eval")
        with np.errstate(all="ignore"):
            return np.broadcast_to(_value(tree.body, codes), np.shape(codes)).astype(np.float64)
    except (SyntaxError, ValueError, OverflowError, RecursionError, MemoryError):
        raise Refused(
            f"its formula {quoted(formula)} cannot be computed; save the channel as numbers"
        ) from None


def _value(node: ast.expr, codes: NDArray[Any]) -> Any:
    operator: ast.AST
    match node:
        case ast.Constant(int() | float() as number):
            return number
        case ast.Name("x" | "x1"):
            return codes
        case ast.Name(name) if name in _CONSTANTS:
            return _CONSTANTS[name]
        case ast.Call(ast.Name(name), arguments, []) if (name, len(arguments)) in _FUNCTIONS:
            return _FUNCTIONS[name, len(arguments)](*(_real(_value(each, codes)) for each in arguments))
        case ast.UnaryOp(operator, only):
            operands = [_value(only, codes)]
        case ast.BinOp(left, operator, right) | ast.Compare(left, [operator], [right]):
            operands = [_value(left, codes), _value(right, codes)]
        case _:
            raise ValueError
    if type(operator) in _BITWISE:
        return _BITWISE[type(operator)](*map(_whole, operands))
    if type(operator) in _ARITHMETIC:
        return _ARITHMETIC[type(operator)](*map(_real, operands))
    raise ValueError


def _real(value: Any) -> NDArray[np.float64]:
    return np.asarray(value, np.float64)


def _whole(value: Any) -> NDArray[Any]:
    """The value as truths or as 64-bit integers, if that changes nothing."""
    given = np.asarray(value)
    if given.dtype.kind == "b":
        return given
    whole = given.astype(np.int64)
    if (whole != given).any() or (given.dtype.kind == "f" and (abs(given) > _EXACT).any()):
        raise ValueError
    return whole
