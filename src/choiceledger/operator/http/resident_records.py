"""One resident's view of the ledger state."""

from choiceledger.api.residents import ResidentRecord, Study
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon


def get_resident_index(state: LedgerState, public_key: bytes) -> int:
    resident_index = state.consent.find_resident(public_key)
    if resident_index is None:
        raise RejectedError(ErrorCode.UNKNOWN_RESIDENT, "no resident is enrolled with this key")
    return resident_index


def create_resident_record(state: LedgerState, public_key: bytes, time_ms: int) -> ResidentRecord:
    consent, delta = state.consent, state.genesis.delta
    resident_index = get_resident_index(state, public_key)
    rule = consent.get_rule(resident_index)
    allowance = int(consent["allowance"][resident_index])
    spent = int(consent["spent"][resident_index])
    return ResidentRecord(
        ledger_id=state.genesis_hash.hex(),
        public_key=public_key,
        commit_index=state.applied_index,
        entry_hash=state.applied_hash.hex(),
        time_ms=time_ms,
        resident_id=consent.resident_ids[resident_index],
        node=state.registry.nodes[consent["node_index"][resident_index]].name,
        rule=rule,
        version=int(consent["version"][resident_index]),
        is_revoked=bool(consent["is_revoked"][resident_index]),
        is_expired=rule.expires_at_ms is not None and rule.expires_at_ms <= time_ms,
        delta=delta,
        epsilon_spent=convert_rho_units_to_epsilon(spent, delta),
        epsilon_left=convert_rho_units_to_epsilon(max(0, allowance - spent), delta),
        spent_fraction=spent / allowance if spent < allowance else 1.0,
        studies=tuple(_list_studies(state, resident_index)),
    )


def _list_studies(state: LedgerState, resident_index: int) -> list[Study]:
    studies = []
    for job in reversed(state.jobs.jobs.values()):
        charge = job.get_charge(resident_index)
        is_refused = resident_index in job.refused
        if charge or is_refused:
            submission = job.submission
            studies.append(
                Study(
                    job_id=job.job_id,
                    name=submission.name,
                    purpose=submission.purpose,
                    researcher=submission.researcher,
                    institution=submission.institution,
                    state=job.state,
                    submitted_at_ms=submission.time_ms,
                    epsilon_charged=convert_rho_units_to_epsilon(charge, state.genesis.delta),
                    refused_index=job.find_refusal(resident_index) if is_refused else None,
                )
            )
    return studies
