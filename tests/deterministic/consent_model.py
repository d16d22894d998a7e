"""An independent, row-by-row model of consent and spending, to compare the ledger with."""

from dataclasses import dataclass, field

from choiceledger.ledger import entries
from tests.deterministic.scheduler import require


@dataclass(slots=True)
class Resident:
    resident_id: str
    node_name: str
    rule: entries.Rule
    # Every allowance that has been in force, in order, in rho units.
    allowances: list[int]
    is_revoked: bool
    version: int = 1
    spent: int = 0
    # By recovery number, before the current one.
    earlier_charges: dict[int, int] = field(default_factory=dict)

    @property
    def unspent(self) -> int:
        return self.allowances[-1] - self.spent


class ConsentModel:
    def __init__(self) -> None:
        self.residents: list[Resident] = []
        self.recovery_number = 0
        self.revoked_node_names: set[str] = set()
        self.retired_rows: set[int] = set()
        self.move_targets: dict[int, str] = {}
        self._residents_by_key: dict[bytes, Resident] = {}
        self._unenrolled_histories: dict[bytes, entries.ResidentHistory] = {}
        self._revoked_keys: set[bytes] = set()
        self._applied_messages: set[bytes] = set()

    def get_version(self, public_key: bytes) -> int:
        resident = self._residents_by_key.get(public_key)
        return resident.version if resident else 0

    def enrol_residents(self, node_name: str, batch: entries.ResidentsEnrolled) -> None:
        rows = zip(batch.resident_ids, batch.public_keys, batch.rule_indices, strict=True)
        for resident_id, key, rule_index in rows:
            if key not in self._residents_by_key:
                rule, allowance = batch.rules[rule_index], batch.allowances[rule_index]
                resident = Resident(
                    resident_id, node_name, rule, [allowance], key in self._revoked_keys
                )
                self._residents_by_key[key] = resident
                self.residents.append(resident)
                if history := self._unenrolled_histories.pop(key, None):
                    self.merge_history(history)

    def retire_node(self, node_name: str) -> None:
        rows = (row for row, each in enumerate(self.residents) if each.node_name == node_name)
        self.retired_rows.update(rows)

    def move_residents(
        self, rows: list[int], source_name: str, target_name: str, is_declared: bool
    ) -> None:
        require(source_name in self.revoked_node_names, "moves: the source is not revoked")
        for row in rows:
            declared_name = self.move_targets.pop(row, None)
            require(
                self.residents[row].node_name == source_name
                and (declared_name == target_name or not is_declared)
                and (declared_name in (None, *self.revoked_node_names) or is_declared),
                "moves: a resident moved against the administrator's declaration",
            )
            self.residents[row].node_name = target_name
        self.retired_rows.difference_update(rows)

    def apply_request(self, entry: entries.ResidentSigned) -> None:
        if entry.message in self._applied_messages:
            return
        request = entries.decode_resident_request(entry.message)
        resident = self._residents_by_key.get(entry.public_key)
        if isinstance(request, entries.Revocation):
            self._revoked_keys.add(entry.public_key)
        elif resident and request.replaces_version == resident.version:
            resident.rule = request.rule
            resident.allowances.append(entry.allowance_rho_units)
        else:
            return
        self._applied_messages.add(entry.message)
        if resident:
            resident.is_revoked = isinstance(request, entries.Revocation)
            resident.version += 1

    def merge_history(self, history: entries.ResidentHistory) -> None:
        """It models a complete copy of a resident, before any change of the new log."""
        resident = self._residents_by_key.get(history.public_key)
        if resident is None:
            self._unenrolled_histories[history.public_key] = history
            return
        for recovery_number, total in history.charges.items():
            known = resident.earlier_charges.get(recovery_number, 0)
            resident.earlier_charges[recovery_number] = max(known, total)
            resident.spent += max(0, total - known)
        grant, revocation = (
            change and change.request.message not in self._applied_messages and change.request
            for change in (history.grant, history.revocation)
        )
        if grant:
            resident.rule = entries.decode_resident_request(grant.message).rule
            resident.allowances.append(grant.allowance_rho_units)
        if grant or revocation:
            resident.is_revoked, resident.version = bool(history.revocation), history.version
            self._applied_messages.update(each.message for each in (grant, revocation) if each)

    def record_forced_recovery(self, recovery_number: int) -> None:
        for resident in self.residents:
            charges = resident.earlier_charges
            charges[self.recovery_number] = resident.spent - sum(charges.values())
        self.recovery_number = recovery_number

    def find_consenting(self, purpose: str, time_ms: int) -> dict[int, int]:
        """Map each consenting resident's index to the position of its present allowance."""
        return {
            index: len(resident.allowances) - 1
            for index, resident in enumerate(self.residents)
            if not resident.is_revoked
            and purpose in resident.rule.purposes
            and (resident.rule.expires_at_ms is None or time_ms < resident.rule.expires_at_ms)
            and index not in self.retired_rows
        }
