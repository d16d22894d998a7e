"""The messages that each link between the leader, the relays and the data nodes may carry.

Any message may be lost, delayed, duplicated or reordered. Senders repeat themselves, and a repeat
has no second effect.
"""

from choiceledger.protocol.presence import (
    FaultNotice,
    FaultReport,
    NodeHeartbeat,
    OperatorList,
    Ping,
    RelayStatus,
    View,
)
from choiceledger.protocol.queries import (
    LateNotice,
    NodeAnswer,
    NodeQuery,
    PartialSum,
    QueryBatch,
    QueryCutoff,
    QueryProgress,
)
from choiceledger.protocol.sync import (
    HistoryPage,
    HistoryRequest,
    RelayedSyncRequest,
    SyncReply,
    SyncRequest,
)

OperatorToRelay = (
    FaultNotice | View | OperatorList | SyncReply | HistoryPage | QueryBatch | QueryCutoff
)
RelayToOperator = (
    FaultReport
    | RelayStatus
    | RelayedSyncRequest
    | HistoryRequest
    | QueryProgress
    | PartialSum
    | Ping
)
RelayToNode = FaultNotice | View | SyncReply | HistoryPage | NodeQuery | LateNotice | Ping
NodeToRelay = FaultReport | NodeHeartbeat | SyncRequest | HistoryRequest | NodeAnswer | Ping
