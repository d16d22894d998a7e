"""The rules that differ between the ledger's format versions. Replay depends on every row.

A job keeps the rules of the format in which it was submitted. A rule that an entry's own field
selects is not listed, because the field's default is the earlier rule.
"""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class FormatRules:
    """The defaults are the rules of the current format.

    Attributes:
        has_job_limits: jobs queue, and have quotas, a minimum charge and a rate limit. They
            may have several queries in flight.
        shares_job_slots: researchers take turns in the queue, and the last slots are kept for those
            who have no started job.
        funds_whole_job: a resident who cannot fund the whole job is refused, a refusal is final,
            and a seal lowers the reservations of absent residents.
        counts_revoked_nodes: revoked nodes raise the collusion bound.
        counts_all_absences: a resident's record counts the queries missed offline or on an
            unreachable node, as well as those missed on a late node.
        floor_counts_unreachable: the participation floor is a share of all eligible residents,
            instead of those on reachable nodes.
        has_outage_limits: a researcher can change a job's outage limits, and continue the job.
        has_dictionary: a job can be checked against a data dictionary.
        omits_undetermined_errors: a fit gives no standard error to a parameter that failed.
        takes_token_at_opening: a query that needs a token of the rate limit takes it when it opens,
            instead of when it ends unsealed.
        validates_proposals: the leader checks plans and nodes' statements before it appends them,
            so a malformed one in the log fails an audit.
        records_change_indices: the state has the log indexes of the latest limits and pauses.
        has_fixed_folding: names are compared as in Unicode 14, instead of by the interpreter.
        records_erasures: nodes report the diaries that they have erased.
        moves_residents: a node can take over a revoked node's residents, with their records.
        keeps_seals_at_recovery: a vouch ends no sealed query.
        finishes_sealed_queries: a lack of eligible residents ends no sealed query.
        records_rollbacks: the leader records a node's proof that a vouch has lost entries.
        has_decision_digest: the state has a digest of its decisions, which operators compare.
        requeues_displaced_jobs: a displaced job waits, even if it was submitted not to queue.
        outage_deviation_count: intervals cover an outage's region that differs from the others by
            this many standard deviations between residents.
        fixes_population: nobody joins a job after its first charge, and its steps count changes.
        requires_diaries: erased residents, and those of a node without diaries, are ineligible.
        separates_unlisted_pairs: two random coefficients that list no correlation are independent.
        has_checksums: seals and steps carry checksums of their sums.
        declares_moves: an administrator declares moves, and jobs expect a revoked node's residents
            until they are retired.
        retains_diary_versions: a job reads the diaries as of its first paid query.
    """

    has_job_limits: bool = True
    shares_job_slots: bool = True
    funds_whole_job: bool = True
    counts_revoked_nodes: bool = False
    counts_all_absences: bool = True
    floor_counts_unreachable: bool = False
    has_outage_limits: bool = True
    has_dictionary: bool = True
    omits_undetermined_errors: bool = True
    takes_token_at_opening: bool = True
    validates_proposals: bool = True
    records_change_indices: bool = True
    has_fixed_folding: bool = True
    records_erasures: bool = True
    moves_residents: bool = True
    keeps_seals_at_recovery: bool = True
    finishes_sealed_queries: bool = True
    records_rollbacks: bool = True
    has_decision_digest: bool = True
    requeues_displaced_jobs: bool = True
    outage_deviation_count: int = 2
    fixes_population: bool = True
    requires_diaries: bool = True
    separates_unlisted_pairs: bool = True
    has_checksums: bool = True
    declares_moves: bool = True
    retains_diary_versions: bool = True


_FORMAT_5 = FormatRules()
_FORMAT_4 = replace(
    _FORMAT_5, has_checksums=False, declares_moves=False, retains_diary_versions=False
)
_FORMAT_3 = replace(
    _FORMAT_4,
    validates_proposals=False,
    records_change_indices=False,
    has_fixed_folding=False,
    records_erasures=False,
    moves_residents=False,
    keeps_seals_at_recovery=False,
    finishes_sealed_queries=False,
    records_rollbacks=False,
    has_decision_digest=False,
    requeues_displaced_jobs=False,
    outage_deviation_count=1,
    fixes_population=False,
    requires_diaries=False,
    separates_unlisted_pairs=False,
)
_FORMAT_2 = replace(
    _FORMAT_3,
    outage_deviation_count=0,
    has_outage_limits=False,
    shares_job_slots=False,
    counts_all_absences=False,
    floor_counts_unreachable=True,
    takes_token_at_opening=False,
)
_FORMAT_1 = replace(
    _FORMAT_2,
    has_job_limits=False,
    funds_whole_job=False,
    counts_revoked_nodes=True,
    has_dictionary=False,
    omits_undetermined_errors=False,
)


def get_format_rules(format_version: int) -> FormatRules:
    """format_version is 0 before the genesis entry."""
    return {5: _FORMAT_5, 4: _FORMAT_4, 3: _FORMAT_3, 2: _FORMAT_2}.get(format_version, _FORMAT_1)
