# On a full copy-on-write disk, queries kept using a diary that could not be erased

Known from the hosts' guide, and reproduced on a Btrfs image of 200 MiB.

**How it showed.** `node erase` failed with "No space left on device", and recorded nothing.

**Cause.** An [erasure in place](node-disks.md#erasure) overwrites blocks, which needs free ones there. The marker under `erased/` was written only
afterwards, and a running node read the markers only when its store changed.

**Fix.** If the overwrite fails, the command writes the marker, an empty file that needs no data block. The node compares the markers before
each query, leaves the diary out, reports the erasure to the ledger, and tries the deletion every 30 seconds. `node residents` shows the erasure.
The command still fails, since the values are on the disk, and says which of the two states holds.

An independent model tester found that the retries ended once one of them had written the header, which marks the row as erased. The node now
finishes such an erasure too, and the link is blanked before the header is cleared (`test_node_finishes_an_erasure_that_ran_out_of_space`).

**Still open.** The values stay until space is freed. With Btrfs's metadata full too, no file can be created, and the host must stop the node.

| Attempt at deleting without space | Result |
|---|---|
| Mark the files as not copy-on-write (`chattr +C`) | The store was overwritten on the full disk, but the small links file was not. Reflink copies of the directory failed, and Btrfs keeps no checksums for such files. It does nothing for existing stores or other file systems |
| Free a reserve file first | Not built. It frees nothing under a snapshot, any other writer can take the space, and it cannot be refilled for a second erasure |
| Punch a hole, or unlink the store and write it again | Not built. Diaries share blocks, and a hole in part of a block is an overwrite. A crash after the unlink, or another writer that takes the space, would lose all other diaries |

**Cost.** One directory listing for each query.

**Tests.** `test_no_query_uses_a_diary_that_a_full_disk_cannot_delete` checks what is promised: no query uses the diary, and it is deleted once there is space.
