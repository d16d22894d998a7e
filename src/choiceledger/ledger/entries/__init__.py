"""The payloads of log entries, encoded as MessagePack.

Replay depends on these types, so a released one never changes its meaning: a new meaning gets a
new type, or a last field whose default is the old meaning. Operators of an earlier format decode
neither, so such entries are appended only after FormatUpgraded. Times are milliseconds since the
Unix epoch.

Every field is encoded, even at its default. So an entry that is appended during an upgrade cannot
gain one. `requests` explains request_id.

Unknown fields are forbidden. Skipping one recurses, so whether a deeply nested field decodes would
depend on the caller's stack, and an entry could pass its check and then fail to replay.
"""

import msgspec

from choiceledger.ledger.entries.base import (
    DEFAULT_OUTAGE_LIMIT_PERCENT,
    DEFAULT_OUTAGE_TOLERANCE_PERCENT,
    FORMAT_VERSION,
    MAX_ACTIVE_JOB_COUNT,
    MAX_ENTRY_BYTES,
    MAX_STARTED_JOB_COUNT,
    MINIMUM_CHARGE_RHO_UNITS,
    MINIMUM_COHORT_SIZE,
    PUBLIC_KEY_SIZE,
    Label,
    Labels,
    Percent,
    Sample,
)
from choiceledger.ledger.entries.consortium import (
    CredentialRevoked,
    DictionaryPublished,
    FaultRecorded,
    FormatUpgraded,
    Genesis,
    OperatorKeyPublished,
    QuarantineEnded,
    RequestWithdrawn,
)
from choiceledger.ledger.entries.jobs import (
    NO_OUTAGE_LIMITS,
    JobCancelled,
    JobCancelledByAdministrator,
    JobFailed,
    JobLimits,
    JobLimitsSet,
    JobPaused,
    JobShared,
    JobSubmitted,
    OutageLimits,
    OutageLimitsSet,
    QuotaSet,
)
from choiceledger.ledger.entries.nodes import (
    AbsentNodesListed,
    CopiesErased,
    DiariesErased,
    DiariesImported,
    DiaryVersionLost,
    HistoriesReturned,
    LinkReplaced,
    MoveAccepted,
    MoveDeclared,
    NodeRegistered,
    NodeSessionStarted,
    NodeSigned,
    NodeStatement,
    NodeSuspensionSet,
    ResidentsEnrolled,
    ResidentsMoved,
    ResidentsRetired,
    RollbackDetected,
)
from choiceledger.ledger.entries.queries import (
    CohortSealed,
    QueryAbandoned,
    QueryOpened,
    QueryVoided,
    StepCommitted,
)
from choiceledger.ledger.entries.residents import (
    AllowancesIncreased,
    CommittedChange,
    ConsentFormPublished,
    Grant,
    HistoriesMerged,
    IssuedLink,
    ResidentHistory,
    ResidentSigned,
    Revocation,
    Rule,
)

Entry = (
    Genesis
    | FormatUpgraded
    | OperatorKeyPublished
    | CredentialRevoked
    | RequestWithdrawn
    | DictionaryPublished
    | ResidentSigned
    | AllowancesIncreased
    | HistoriesMerged
    | ConsentFormPublished
    | NodeRegistered
    | NodeSigned
    | MoveDeclared
    | ResidentsRetired
    | NodeSuspensionSet
    | RollbackDetected
    | AbsentNodesListed
    | FaultRecorded
    | QuarantineEnded
    | JobLimitsSet
    | JobSubmitted
    | OutageLimitsSet
    | JobShared
    | QuotaSet
    | JobCancelled
    | JobCancelledByAdministrator
    | JobPaused
    | JobFailed
    | QueryOpened
    | CohortSealed
    | QueryAbandoned
    | QueryVoided
    | StepCommitted
)

encode_entry = msgspec.msgpack.Encoder().encode
decode_entry = msgspec.msgpack.Decoder(Entry).decode
decode_node_statement = msgspec.msgpack.Decoder(NodeStatement).decode
decode_resident_request = msgspec.json.Decoder(Revocation | Grant).decode
