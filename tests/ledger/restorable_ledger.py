"""A ledger that can return to a backup."""

import copy

import msgspec
import numpy as np
from msgspec.structs import replace

from choiceledger.ledger import entries
from tests.ledger.harness import Ledger, get_key


class RestorableLedger(Ledger):
    """Keeps its log, so that a copy of it can be vouched for."""

    def __init__(self, **options):
        self.payloads = [b""]
        super().__init__(**options)

    def apply_entry(self, entry, membership=None):
        self.payloads.append(entries.encode_entry(entry) if entry else b"")
        return super().apply_entry(entry, membership)

    def create_backup(self):
        backup = copy.copy(self)
        backup.payloads = list(self.payloads)
        backup.restore_from_snapshot()
        return backup

    def force_recovery(self, number):
        self.apply_entry(None, replace(self.state.membership, recovery_count=number))
        self.commit_entry(entries.OperatorKeyPublished("north", 1, b"key"))
        for node_index in range(2):
            self.start_session(node_index)
        return self

    def charge_everyone(self, rho_units):
        job_id = f"job-{next(self._request_ids)}"
        self.submit_job(job_id, rho_units)
        self.run_step(job_id, rho_units, progress=1.0)

    def read_history(self, row):
        table = self.state.histories
        changes = table.read_changes(get_key(row), lambda index: Payload(self.payloads[index]))
        charges = table.compute_charges(np.array([row]))
        return replace(changes, charges={key: int(each[0]) for key, each in charges.items()})

    def return_histories(self, *histories, node_index=0):
        outcome = self.apply_statement(node_index, entries.HistoriesReturned(histories))
        assert outcome.error is None, outcome

    def describe_consent(self, row=0):
        consent = self.state.consent
        return bool(consent["is_revoked"][row]), int(consent["allowance"][row])


class Payload(msgspec.Struct):
    payload: bytes
