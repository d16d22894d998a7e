"""The rho that exact Gaussian accounting allows at delta = 1e-7, against the product's zCDP."""

import math

from scipy.optimize import brentq
from scipy.stats import norm

from benchmarks.huber_estimator.cases import convert_epsilon_to_rho


def compute_gaussian_rho(epsilon, delta=1e-7):
    def compute_excess(mu):
        return (
            norm.cdf(mu / 2 - epsilon / mu)
            - math.exp(epsilon) * norm.cdf(-mu / 2 - epsilon / mu)
            - delta
        )

    return brentq(compute_excess, 1e-3, 10) ** 2 / 2


if __name__ == "__main__":
    for epsilon in (0.25, 0.5, 1, 2, 3, 4):
        zcdp_rho, gaussian_rho = convert_epsilon_to_rho(epsilon), compute_gaussian_rho(epsilon)
        print(f"{epsilon=} {zcdp_rho=:.5f} {gaussian_rho=:.5f} ratio={gaussian_rho / zcdp_rho:.3f}")
