"""Expressions of a model file: syntax trees, and their parser.

Python's parser reads the text, and only the node types listed here are translated. Nothing is
compiled or executed.
"""

import ast
import datetime
import re
import warnings
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from functools import cached_property

from choiceledger.base.names import NameKey, compute_name_key
from choiceledger.model.errors import ModelError

MAX_EXPRESSION_LENGTH = 8192
MAX_NESTING_DEPTH = 64
# Jobs record the test for a no-service code in their models, as a comparison with this number.
SERVICE_TEST_LIMIT = 1e30


@dataclass(frozen=True)
class Number:
    value: float


@dataclass(frozen=True)
class Instant(Number):
    """A date in quotation marks, as seconds since 1970 in UTC."""


@dataclass(frozen=True)
class Column:
    """Two are equal if their names differ only in spelling."""

    name: str = field(compare=False)
    key: NameKey = field(init=False, repr=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "key", compute_name_key(self.name))


@dataclass(frozen=True)
class LabelMatch:
    """1 where the column holds label, and 0 elsewhere. Equality ignores both spellings."""

    name: str = field(compare=False)
    label: str = field(compare=False)
    keys: tuple[NameKey, NameKey] = field(init=False, repr=False)

    def __post_init__(self) -> None:
        keys = compute_name_key(self.name), compute_name_key(self.label)
        object.__setattr__(self, "keys", keys)


@dataclass(frozen=True)
class Reference:
    """A coefficient within a term that is not linear in it."""

    name: str


@dataclass(frozen=True)
class Operation:
    """An elementwise function: a NumPy ufunc, or "boxcox" of a logarithm and an exponent."""

    operator: str
    operands: tuple["Expression", ...]

    @cached_property
    def has_reference(self) -> bool:
        return any(map(has_reference, self.operands))


Expression = Number | Column | LabelMatch | Reference | Operation
# Coefficient name -> the expression that it multiplies. The key None holds the remainder, which
# alone can contain a `Reference`.
LinearForm = dict[str | None, Expression]

ONE = Number(1.0)
_OPERATORS: dict[type[ast.AST], str] = {
    ast.Eq: "equal",
    ast.NotEq: "not_equal",
    ast.Lt: "less",
    ast.LtE: "less_equal",
    ast.Gt: "greater",
    ast.GtE: "greater_equal",
    ast.And: "logical_and",
    ast.Or: "logical_or",
}
_MIRRORED_OPERATORS: dict[type[ast.AST], type[ast.cmpop]] = {
    ast.Lt: ast.Gt,
    ast.LtE: ast.GtE,
    ast.Gt: ast.Lt,
    ast.GtE: ast.LtE,
}
_DATE = re.compile(r"\d{4}-\d\d-\d\d(?P<time>[T ]\d\d:.*)?")
_DAY_SECONDS = 86_400
CONDITION_OPERATORS = frozenset({*_OPERATORS.values(), "logical_not"})
COMPARISON_OPERATORS = CONDITION_OPERATORS - {"logical_and", "logical_or", "logical_not"}
_UNARY_FUNCTIONS = {"abs": "absolute", "exp": "exp", "log": "log", "sqrt": "sqrt"}
_VARIADIC_FUNCTIONS = {"max": "maximum", "min": "minimum"}
# The functions that are smooth, so that they may contain a parameter.
_SMOOTH_OPERATORS = frozenset({"exp", "log", "sqrt"})
_QUOTED_TEXT = re.compile(r"""`(?P<name>[^`]+)`|"[^"]*"|'[^']*'|(?P<comment>\#.*)""")


def parse_utility(
    text: str, coefficient_names: Collection[str], *, allows_nonlinear: bool = False
) -> LinearForm:
    """Parse an expression of coefficient_names. Other names are columns."""
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise ModelError(f"the expression is longer than {MAX_EXPRESSION_LENGTH} characters")
    translator = _Translator(coefficient_names, allows_nonlinear)
    source = " ".join(_QUOTED_TEXT.sub(translator.replace_quoted_name, text).split())
    try:
        with warnings.catch_warnings(action="ignore"):
            tree = ast.parse(source, mode="eval")
    except SyntaxError as error:
        raise ModelError(f"invalid syntax in {source[:80]!r}: {error.msg}") from None
    except (MemoryError, RecursionError, ValueError):
        raise ModelError("the expression is nested too deeply") from None
    return translator.translate(tree.body, 0)


def parse_data_expression(text: str, coefficient_names: Collection[str]) -> Expression:
    """Parse an expression of columns and numbers."""
    return _require_data(parse_utility(text, coefficient_names), "this expression")


def list_summands(expression: Expression) -> list[Expression]:
    if isinstance(expression, Operation) and expression.operator == "add":
        return [item for operand in expression.operands for item in list_summands(operand)]
    return [expression]


def iterate_column_names(expression: Expression) -> Iterator[str]:
    if isinstance(expression, Column | LabelMatch):
        yield expression.name
    elif isinstance(expression, Operation):
        for operand in expression.operands:
            yield from iterate_column_names(operand)


def match_service_test(expression: Expression) -> str | None:
    """Return the name of the column in `column < 1e30`, which is false at a no-service code."""
    match expression:
        case Operation("less", (Column(name), Number(limit))) if limit == SERVICE_TEST_LIMIT:
            return name
    return None


def match_number_comparison(expression: Expression) -> tuple[str, float] | None:
    """Return the column's name and the number in `column == number` or `column != number`."""
    match expression:
        case Operation("equal" | "not_equal", (Column(name), other) | (other, Column(name))):
            match other:
                case Number(value):
                    return name, value
                # The parser represents a negative number as a product.
                case Operation("multiply", (Number(value), Number(sign))):
                    return name, sign * value
    return None


def has_reference(expression: Expression) -> bool:
    if isinstance(expression, Operation):
        return expression.has_reference
    return isinstance(expression, Reference)


def has_restricted_argument(expression: Expression | None) -> bool:
    """Return whether some values of the coefficients may leave a function without a value."""
    match expression:
        case Operation("power", (base, Number(exponent))) if exponent % 1 == 0:
            return has_restricted_argument(base)
        case Operation("log" | "sqrt" | "power", (argument, *_)):
            return has_reference(argument)
        case Operation(_, operands) if expression.has_reference:
            return any(map(has_restricted_argument, operands))
    return False


def iterate_references(expression: Expression | None) -> Iterator[str]:
    if isinstance(expression, Reference):
        yield expression.name
    elif isinstance(expression, Operation) and expression.has_reference:
        for operand in expression.operands:
            yield from iterate_references(operand)


def _is_number_literal(node: ast.expr) -> bool:
    literal = node.operand if isinstance(node, ast.UnaryOp) else node
    return isinstance(literal, ast.Constant) and type(literal.value) in (int, float)


def _compare_with_date(operator: str, column: Expression, text: str) -> Expression:
    """A date without a time is that whole day, as it is for ==."""
    match = _DATE.fullmatch(text.strip().upper())
    try:
        time = datetime.datetime.fromisoformat(match[0] if match else "")
    except ValueError:
        raise ModelError(
            f"{text!r} is not a date such as 2027-12-31 or 2027-12-31T08:15:00; other text can "
            "only be compared by ==, != or in"
        ) from None
    seconds = time.replace(tzinfo=time.tzinfo or datetime.UTC).timestamp()
    if match and not match["time"] and operator in ("less_equal", "greater"):
        operator = "less" if operator == "less_equal" else "greater_equal"
        seconds += _DAY_SECONDS
    return Operation(operator, (column, Instant(seconds)))


def _require_data(form: LinearForm, context: str) -> Expression:
    for name in filter(None, (*form, *iterate_references(form.get(None)))):
        raise ModelError(f"parameter {name!r} cannot appear in {context}")
    return form[None]


def _is_data(form: LinearForm) -> bool:
    return form.keys() == {None} and not has_reference(form[None])


def _raise_to_power(base: Expression, exponent: Expression) -> Expression:
    if has_reference(base) or not has_reference(exponent):
        return Operation("power", (base, exponent))
    # The logarithm is data, so a negative base makes a trip unusable under any parameters.
    is_zero = Operation("logical_not", (base,))
    logarithm = Operation("log", (Operation("add", (base, is_zero)),))
    power = Operation("exp", (Operation("multiply", (exponent, logarithm)),))
    return Operation("multiply", (power, Operation("logical_not", (is_zero,))))


def _multiply_form(form: LinearForm, factor: Expression) -> LinearForm:
    return {
        name: factor if term == ONE else Operation("multiply", (term, factor))
        for name, term in form.items()
    }


class _Translator:
    def __init__(self, coefficient_names: Collection[str], allows_nonlinear: bool) -> None:
        self._coefficient_names, self._allows_nonlinear = coefficient_names, allows_nonlinear
        self._quoted_names: dict[str, str] = {}

    def replace_quoted_name(self, match: re.Match[str]) -> str:
        """Drop a comment, and replace a name in backticks with an identifier."""
        if match["name"] is None:
            return "" if match["comment"] else match[0]
        identifier = f"__quoted_{len(self._quoted_names)}"
        self._quoted_names[identifier] = match["name"]
        return identifier

    def translate(self, node: ast.expr, depth: int) -> LinearForm:
        if depth > MAX_NESTING_DEPTH:
            raise ModelError(f"the expression is nested deeper than {MAX_NESTING_DEPTH} levels")
        depth += 1
        match node:
            case ast.Constant(value=int(value) | float(value)):
                if value >= 1e300:
                    raise ModelError("a number is too large")
                return {None: Number(float(value))}
            case ast.Name(id=identifier):
                name = self._quoted_names.get(identifier, identifier)
                return {name: ONE} if name in self._coefficient_names else {None: Column(name)}
            case ast.UnaryOp(op=ast.UAdd()):
                return self.translate(node.operand, depth)
            case ast.UnaryOp(op=ast.USub()):
                return _multiply_form(self.translate(node.operand, depth), Number(-1.0))
            case ast.UnaryOp(op=ast.Not()):
                return {None: self._translate_call("logical_not", [node.operand], depth)}
            case ast.BinOp(op=ast.Add() | ast.Sub()):
                return self._translate_sum(node, depth)
            case ast.BinOp(op=ast.Mult()):
                left, right = self.translate(node.left, depth), self.translate(node.right, depth)
                if _is_data(left):
                    left, right = right, left
                if _is_data(right):
                    return _multiply_form(left, right[None])
                return self._combine_forms("multiply", [left, right], "a product of parameters")
            case ast.BinOp(op=ast.Div()):
                left, right = self.translate(node.left, depth), self.translate(node.right, depth)
                if not _is_data(right):
                    return self._combine_forms("divide", [left, right], "a quotient of parameters")
                return {key: Operation("divide", (term, right[None])) for key, term in left.items()}
            case ast.BinOp(op=ast.Pow()):
                forms = (self.translate(item, depth) for item in (node.left, node.right))
                return {None: _raise_to_power(*(self._merge_terms(x, "a power") for x in forms))}
            case ast.BinOp(op=ast.BitXor() | ast.BitAnd() | ast.BitOr()):
                raise ModelError("write '**', 'and' and 'or' instead of '^', '&' and '|'")
            case ast.BoolOp():
                if any(map(_is_number_literal, node.values)):
                    raise ModelError("write 'a == 1 or a == 3' instead of 'a == 1 or 3'")
                return {None: self._translate_call(_OPERATORS[type(node.op)], node.values, depth)}
            case ast.Compare(ops=[ast.In() | ast.NotIn()]):
                return {None: self._translate_membership(node, depth)}
            case ast.Compare() if all(type(operator) in _OPERATORS for operator in node.ops):
                if len(node.ops) > 1:
                    raise ModelError("write 'a < b and b < c' instead of 'a < b < c'")
                return {None: self._translate_comparison(node, depth)}
            case ast.Call(func=ast.Name(id=name), keywords=[]):
                return {None: self._translate_function(name, node.args, depth)}
            case ast.Constant(value=str()):
                raise ModelError("text can only be compared with a column, by ==, != or in")
            case ast.Tuple():
                raise ModelError("unexpected ','; write decimals with a point, as in 0.5")
        raise ModelError(f"unsupported syntax: {type(getattr(node, 'op', node)).__name__}")

    def _translate_sum(self, node: ast.expr, depth: int) -> LinearForm:
        # A long sum is a deep tree, so its left spine is flattened instead of counted as nesting.
        summands = []
        while isinstance(node, ast.BinOp) and isinstance(node.op, ast.Add | ast.Sub):
            form = self.translate(node.right, depth)
            is_negated = isinstance(node.op, ast.Sub)
            summands.append(_multiply_form(form, Number(-1.0)) if is_negated else form)
            node = node.left
        terms: dict[str | None, list[Expression]] = {}
        for form in [self.translate(node, depth), *reversed(summands)]:
            for name, term in form.items():
                terms.setdefault(name, []).append(term)
        return {
            name: parts[0] if len(parts) == 1 else Operation("add", tuple(parts))
            for name, parts in terms.items()
        }

    def _translate_comparison(self, node: ast.Compare, depth: int) -> Expression:
        operator, left, right = node.ops[0], node.left, node.comparators[0]
        match operator, left, right:
            case (ast.Eq() | ast.NotEq(), ast.Name() as name, ast.Constant(value=str(label))) | (
                ast.Eq() | ast.NotEq(),
                ast.Constant(value=str(label)),
                ast.Name() as name,
            ):
                column = _require_data(self.translate(name, depth), "a comparison")
                assert isinstance(column, Column)
                test = LabelMatch(column.name, label)
                return test if isinstance(operator, ast.Eq) else Operation("logical_not", (test,))
            case _, ast.Constant(value=str()), ast.Name():
                mirrored = ast.Compare(right, [_MIRRORED_OPERATORS[type(operator)]()], [left])
                return self._translate_comparison(mirrored, depth)
            case _, ast.Name(), ast.Constant(value=str(text)):
                operand = _require_data(self.translate(left, depth), "a comparison")
                return _compare_with_date(_OPERATORS[type(operator)], operand, text)
        return self._translate_call(_OPERATORS[type(operator)], [left, right], depth)

    def _translate_membership(self, node: ast.Compare, depth: int) -> Expression:
        match node.comparators[0]:
            case ast.Tuple(elts=items) | ast.List(elts=items) | ast.Set(elts=items):
                pass
            case item:
                items = [item]
        is_literal = (_is_number_literal(x) or isinstance(x, ast.Constant) for x in items)
        if not (isinstance(node.left, ast.Name) and items and all(is_literal)):
            raise ModelError("'in' takes a column and values, as in purpose in ('work', 'school')")
        equations = (ast.Compare(node.left, [ast.Eq()], [item]) for item in items)
        tests = tuple(self._translate_comparison(item, depth) for item in equations)
        test = Operation("logical_or", tests) if tests[1:] else tests[0]
        return test if isinstance(node.ops[0], ast.In) else Operation("logical_not", (test,))

    def _translate_function(self, name: str, arguments: list[ast.expr], depth: int) -> Expression:
        if name in _UNARY_FUNCTIONS:
            if len(arguments) != 1:
                raise ModelError(f"{name}() takes 1 argument, not {len(arguments)}")
            return self._translate_call(_UNARY_FUNCTIONS[name], arguments, depth)
        if name in _VARIADIC_FUNCTIONS:
            if len(arguments) < 2:
                raise ModelError(f"{name}() takes at least 2 arguments, not {len(arguments)}")
            return self._translate_call(_VARIADIC_FUNCTIONS[name], arguments, depth)
        if name == "boxcox" and self._allows_nonlinear:
            if len(arguments) != 2:
                raise ModelError(f"boxcox() takes 2 arguments, not {len(arguments)}")
            logarithm: LinearForm = {None: self._translate_call("log", arguments[:1], depth)}
            exponent = self.translate(arguments[1], depth)
            return self._combine_forms(name, [logarithm, exponent], repr(name))[None]
        known_names = ", ".join([*_UNARY_FUNCTIONS, *_VARIADIC_FUNCTIONS])
        known_names += ", boxcox" * self._allows_nonlinear
        raise ModelError(f"unknown function {name!r}; the functions are {known_names}")

    def _translate_call(self, operator: str, arguments: list[ast.expr], depth: int) -> Expression:
        forms = [self.translate(argument, depth) for argument in arguments]
        if operator in _SMOOTH_OPERATORS:
            return self._combine_forms(operator, forms, repr(operator))[None]
        return Operation(operator, tuple(_require_data(form, repr(operator)) for form in forms))

    def _combine_forms(self, operator: str, forms: list[LinearForm], context: str) -> LinearForm:
        return {None: Operation(operator, tuple(self._merge_terms(x, context) for x in forms))}

    def _merge_terms(self, form: LinearForm, context: str) -> Expression:
        """Return form as one expression, for use in a function that is not linear."""
        if not self._allows_nonlinear:
            return _require_data(form, f"{context}: parameters must enter linearly here")
        terms = [
            term if name is None else _multiply_form({name: term}, Reference(name))[name]
            for name, term in form.items()
        ]
        return terms[0] if len(terms) == 1 else Operation("add", tuple(terms))
