"""A digest of what an operator derived from the log, for an audit to compare with its replay.

An operator can take its state from a snapshot, its own or a peer's, which no entry's hash covers.
The digest does not depend on the machine, or on whether the state has been through a snapshot.
"""

import hashlib

import msgspec
import numpy as np

from choiceledger.ledger.state import LedgerState

_CONSENT_COLUMNS = "node_index", "version", "is_revoked", "expires_at_ms", "allowance", "spent"


def compute_state_digest(state: LedgerState) -> bytes:
    """Return b"" for an earlier format, whose auditors expect no digest."""
    if not state.rules.has_decision_digest:
        return b""
    consent, jobs = state.consent, state.jobs
    parts = (
        state.decision_digest,
        sorted(state.revoked_names),
        sorted(consent.tombstones),
        consent.resident_ids.encode_list(),
        [(node.name, node.is_revoked, node.erased_indices) for node in state.registry.nodes],
        [(node.erased_copy_indices, node.source_indices) for node in state.registry.nodes],
        [
            (job.job_id, job.state, job.step_count, job.charged_rho_units, job.refused_count)
            for job in jobs.list_summaries()
        ],
        [job.incumbent for job in jobs.active.values()],
    )
    digest = hashlib.sha256(msgspec.msgpack.encode(parts))
    if state.rules.has_extended_digest:
        moves = state.registry.declared_moves.items()
        move_parts = (
            list(state.registry.retired_rows),
            list(state.registry.erased_copy_rows),
            [(index, move.target_name, list(move.rows)) for index, move in moves],
            [sorted(job.population.retained_counters.items()) for job in jobs.active.values()],
            sorted(consent.links.links.items()),
            sorted(consent.increases.increases.items()),
            list(state.registry.suspended_nodes),
            jobs.quotas,
            jobs.shared_jobs,
        )
        digest.update(msgspec.msgpack.encode(move_parts))
    digest.update(consent.public_keys.content)
    for name in _CONSENT_COLUMNS:
        digest.update(consent[name].astype("<i8").tobytes())
    # The numbering of the scopes depends on when snapshots were taken.
    scope_hashes = [
        hashlib.sha256(msgspec.msgpack.encode(each)).digest() for each in consent.scopes
    ]
    digest.update(np.array(scope_hashes, "S8").take(consent["scope_index"]).tobytes())
    return digest.digest()
