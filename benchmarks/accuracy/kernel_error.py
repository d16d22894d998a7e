"""Prints the likelihood kernel's simulation errors as the rows of a Markdown table.

    python -m benchmarks.accuracy.kernel_error [CASE ...]

The survey cases read their files from `survey_corpus.DATA_DIRECTORY`.
"""

import argparse

import numpy as np

from benchmarks.cases.simulation_error import (
    CASES,
    measure_errors,
    measure_pair_errors,
    measure_probe_errors,
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=", ".join(CASES))
    parser.add_argument("--draws", type=int, default=16)
    parser.add_argument("--hessian-draws", type=int, help="default: all the draws")
    parser.add_argument("--differences", action="store_true", help="use function values only")
    parser.add_argument("--probe-length", type=float, help="print only the mean error of probes")
    parser.add_argument("--repeats", type=int, default=400)
    parser.add_argument("--pairs", action="store_true", help="print only the errors of pairs")
    arguments = parser.parse_args()
    if arguments.pairs:
        for name in arguments.cases:
            errors = measure_pair_errors(CASES[name]())
            print(f"| `{name}` | {errors[0]:.1e} | {errors[1]:.1e} |", flush=True)
        return
    if arguments.probe_length:
        for name in arguments.cases:
            if (case := CASES[name]()).point_counts is not None:
                errors = measure_probe_errors(case, arguments.repeats, arguments.probe_length)
                print(f"| `{name}` | {errors[0]:.1e} | {errors[1]:.1e} |", flush=True)
        return
    draw_counts = arguments.draws, arguments.hessian_draws or arguments.draws
    print("| Case | Bias | Variance | Hessian | Hessian noise | Standard errors |")
    for name in arguments.cases:
        errors = measure_errors(
            CASES[name](), arguments.repeats, *draw_counts, arguments.differences
        )
        worst = np.abs(errors.biases).argmax()
        print(
            f"| `{name}` | {abs(errors.biases[worst]):.2f} ± {errors.bias_errors[worst]:.2f}"
            f" | {errors.variance:.2%} | {errors.hessian_error:.1%} | {errors.hessian_noise:.2f}"
            f" | {errors.standard_error_error:.1%} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
