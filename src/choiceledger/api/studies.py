"""How a resident's record describes a job. The audit of a receipt recomputes it."""

from choiceledger.api.residents import Study
from choiceledger.ledger.jobs.records import Participation
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon


def create_study(participation: Participation, allowance: int, delta: float) -> Study:
    job, refusal, charge = participation.job, participation.refusal, participation.charged_rho_units
    needed = refusal.needed_rho_units if refusal else job.rho_units
    return Study(
        job_id=job.job_id,
        name=job.name,
        purpose=job.purpose,
        researcher=job.researcher,
        institution=job.institution,
        state=job.state,
        submitted_at_ms=job.submitted_at_ms,
        epsilon_charged=convert_rho_units_to_epsilon(charge, delta),
        refused_index=refusal.index if refusal else None,
        epsilon_needed=convert_rho_units_to_epsilon(needed, delta),
        charged_fraction=charge / allowance if allowance else None,
        needed_fraction=needed / allowance if allowance else None,
        late_query_count=participation.late_query_count,
        offline_query_count=participation.offline_query_count,
        unreachable_query_count=participation.unreachable_query_count,
        reserved_fraction=participation.reserved_rho_units / allowance if allowance else 0.0,
    )
