"""Random model files of every family with their diaries, and their likelihood in plain NumPy.

The reference evaluates each utility's text with Python, and imports nothing from the package.
"""

import itertools
from dataclasses import dataclass

import numpy as np
import tomli_w
from scipy.special import boxcox, logsumexp

COLUMN_NAMES = "x0", "x1", "x2", "x3"
# X and Y stand for columns, and B, P and Q for new parameters.
_ATTRIBUTES = "X", "X", "X", "log(X)", "X / Y", "flag", "(X > 1)", "min(X, 1)", "X * flag", "X ** 2"
_NONLINEAR_TERMS = (
    "B * (X + P * Y)",
    "B * boxcox(X, P)",
    "B * X ** P",
    "B * X * (1 + P * flag)",
    "exp(P * flag) * (B * X + Q * Y)",
    "B * X / (1 + P * Y)",
    "B * log(X + P)",
    "B * sqrt(P * X + Y)",
    "B * (X - P) ** 2",
    "B * (X * flag + P * Y * flag) ** 0.7",
    "B * (-X - P) ** -2",
)
_FUNCTIONS = {"log": np.log, "exp": np.exp, "sqrt": np.sqrt, "min": np.minimum, "boxcox": boxcox}


@dataclass
class Specification:
    table: dict
    offsets: np.ndarray
    columns: dict

    @property
    def text(self):
        return tomli_w.dumps(self.table)


def draw_specification(seed):
    generator = np.random.default_rng([seed, 5])
    count, parameters = int(generator.integers(2, 6)), {}
    terms = [[] for _ in range(count)]

    def add_term(template, indexes):
        for letter in filter(template.__contains__, "BPQ"):
            name = f"{letter.lower()}{len(parameters)}"
            parameters[name], template = {}, template.replace(letter, name)
        for index in indexes:
            # Few columns make alternatives share them.
            first, second = generator.choice(COLUMN_NAMES, 2, replace=False)
            terms[index].append(template.replace("X", first).replace("Y", second))

    def draw_indexes():
        size = count if generator.random() < 0.5 else generator.integers(1, count)
        return generator.choice(count, size, replace=False)

    for index in generator.permutation(count)[: generator.integers(count)]:
        add_term("B", [index])
    for template in generator.choice(_ATTRIBUTES, generator.integers(1, 4)):
        add_term(f"{generator.choice(['', '-'])}B * {template}", draw_indexes())
    if generator.random() < 0.3:
        add_term("0.3 * X", draw_indexes())
    if generator.random() < 0.4:
        add_term(str(generator.choice(_NONLINEAR_TERMS)), draw_indexes())
    names = [name for name in generator.permutation(list(parameters)).tolist() if name[0] != "p"]
    random_names = names[: generator.choice([0, 0, 1, 2, 3])]
    for name in random_names:
        distributions = ["normal", "lognormal", "negative_lognormal"]
        parameters[name]["distribution"] = str(generator.choice(distributions))
    for first, second in itertools.combinations(random_names, 2):
        if generator.random() < 0.5:
            parameters[first].setdefault("correlation", []).append(second)
    for name in list(parameters)[1:]:
        if generator.random() < 0.15:
            parameters[name]["fixed"] = 0.4
    table = {"choice": "choice", "nests": _draw_nests(generator, count, parameters)}
    table["parameters"] = {x: parameters[x] for x in generator.permutation(list(parameters))}
    table["alternatives"] = {
        str(j): {"utility": " + ".join(terms[j]) or "0"}
        | ({"available": f"available{j}"} if generator.random() < 0.6 else {})
        for j in range(count)
    }
    if generator.random() < 0.4:
        table |= {"weight": "weight", "max_weight": 2.5}
    if generator.random() < 0.3:
        table["filter"] = "x0 > 0.5"
    return Specification(table, *_draw_diaries(generator, count, bool(random_names)))


def _draw_nests(generator, count, parameters):
    indexes, nests = generator.permutation(count).tolist(), {}
    if count > 2 and generator.random() < 0.5:
        nests["inner"] = {"parameter": "theta0", "alternatives": indexes[:2]}
    if nests and count > 3 and generator.random() < 0.6:
        members = [
            {"alternatives": indexes[2:3], "nests": ["inner"]},
            {"alternatives": indexes[2:4]},
        ]
        nests["other"] = {"parameter": f"theta{generator.integers(2)}"} | generator.choice(members)
    parameters |= {nest["parameter"]: {} for nest in nests.values()}
    return nests


def _draw_diaries(generator, count, has_resident_weights):
    lengths = np.array([0, 1, 2, 3, 5, 9, 20, 4])
    size = lengths.sum()
    columns = {name: generator.uniform(0.3, 2, size) for name in COLUMN_NAMES}
    columns["flag"] = 1.0 * generator.integers(2, size=size)
    columns |= {f"available{j}": 1.0 * (generator.random(size) < 0.75) for j in range(count)}
    columns["choice"] = 1.0 * generator.integers(count, size=size)
    for values in columns.values():
        values[generator.random(size) < 0.04] = np.nan
    weights = generator.choice([0, 0.5, 1, 2, 4], size)
    columns["weight"] = (
        np.repeat(weights[: len(lengths)], lengths) if has_resident_weights else weights
    )
    return np.cumulative_sum(lengths, include_initial=True), columns


@np.errstate(all="ignore")
def compute_log_likelihoods(specification, values):
    """Return each resident's weighted log-likelihood. values are by reported name."""
    table, columns = specification.table, specification.columns
    coefficients, log_priors = _compute_coefficients(table["parameters"], values)
    utilities, chosen = [], columns["choice"]
    is_usable = ~np.isnan(chosen) & ((columns["x0"] > 0.5) | ("filter" not in table))
    for index, alternative in enumerate(table["alternatives"].values()):
        text, available = alternative["utility"], columns.get(alternative.get("available"), 1)
        is_missing = np.isnan(sum(x for name, x in columns.items() if name in text) + 0 * chosen)
        is_usable &= ((available == 1) & ~is_missing) | ((available == 0) & (chosen != index))
        utility = eval(text, _FUNCTIONS | columns | coefficients) + 0 * chosen + 0 * log_priors
        utilities.append(np.where(available == 1, utility, -np.inf))
    logarithms = _compute_log_probabilities(table["nests"], utilities, coefficients)
    trip_values = np.choose(np.nan_to_num(chosen).astype(int), logarithms)
    weights = np.minimum(columns["weight"], 2.5) if "weight" in table else np.ones(len(chosen))
    results = []
    for start, stop in itertools.pairwise(specification.offsets):
        trips = start + np.flatnonzero((is_usable & (weights > 0))[start:stop])
        if len(log_priors) == 1:
            results.append(trip_values[0, trips] @ weights[trips])
        else:
            total = logsumexp(trip_values[:, trips].sum(axis=1) + log_priors[:, 0])
            results.append(total * weights[trips].max(initial=0))
    return np.array(results)


def _compute_log_probabilities(nests, utilities, coefficients):
    def evaluate_members(members, scale):
        """Return the members' inclusive value, and their alternatives' conditional logarithms."""
        parts = [
            evaluate_members(
                [*nests[x]["alternatives"], *nests[x].get("nests", [])],
                scale * coefficients[nests[x]["parameter"]],
            )
            if x in nests
            else (utilities[x], {x: 0})
            for x in members
        ]
        total = logsumexp([value / scale for value, _ in parts], axis=0)
        items = ((j, x + value / scale - total) for value, part in parts for j, x in part.items())
        return scale * total, dict(items)

    nested = [x for nest in nests.values() for x in (*nest["alternatives"], *nest.get("nests", []))]
    roots = [x for x in (*range(len(utilities)), *nests) if x not in nested]
    logarithms = evaluate_members(roots, 1)[1]
    return [logarithms[j] for j in range(len(utilities))]


def _compute_coefficients(parameters, values):
    """Return the coefficients at Gauss-Hermite nodes, and the nodes' log-weights, as columns."""
    names = [name for name, table in parameters.items() if "distribution" in table]
    axis, weights = np.polynomial.hermite_e.hermegauss([1, 61, 41, 25][len(names)])
    indexes = np.array(list(itertools.product(range(len(axis)), repeat=len(names))), int)
    log_priors = np.log(weights / weights.sum())[indexes].sum(axis=1, keepdims=True)
    normals = axis[indexes] @ np.linalg.cholesky(_compute_correlations(names, values)).T
    coefficients = {x: table.get("fixed", values.get(x)) for x, table in parameters.items()}
    for name, normal in zip(names, normals.T[..., np.newaxis], strict=True):
        distribution = parameters[name]["distribution"]
        location, deviation = ("mean", "sd") if distribution == "normal" else ("mu", "sigma")
        value = parameters[name].get("fixed", values.get(f"{name}.{location}"))
        value = value + values[f"{name}.{deviation}"] * normal
        sign = {"lognormal": 1, "negative_lognormal": -1}.get(distribution)
        coefficients[name] = sign * np.exp(value) if sign else value
    return coefficients, log_priors


def _compute_correlations(names, values):
    """Apply the guide's definition of a partial correlation, by regression."""
    matrix = np.eye(len(names))
    for i, name in enumerate(names):
        keys = [[f"{name}.{x}correlation.{other}" for x in ("", "partial_")] for other in names[:i]]
        listed = {j: key for j, pair in enumerate(keys) for key in pair if key in values}
        held = [j for j in range(i) if j not in listed]
        for j, key in listed.items():
            given = [] if ".correlation." in key else held
            pair = matrix[np.ix_([i, j], given)]
            explained = pair @ np.linalg.inv(matrix[np.ix_(given, given)]) @ pair.T
            residual = np.sqrt(np.prod(1 - np.diag(explained)))
            matrix[i, j] = matrix[j, i] = explained[0, 1] + values[key] * residual
            held.append(j)
    return matrix
