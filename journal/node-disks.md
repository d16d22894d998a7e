# Erasure on a full disk, and backups during a fit

## Erasure

`node erase` rewrote the store, which needs space for a second copy. On a full disk it failed, although
a resident's request to be erased cannot wait for the host to free space.

| Option | Verdict |
|---|---|
| Keep a reserve file of the store's size | Not built. It doubles the disk use, and existing nodes have none |
| Record the erasure, and rewrite later | Not built. The values would stay on the disk |
| Overwrite the values so that each chunk keeps its CRC | Not built. It needs no second write, but the CRC and the other values determine 32 bits of the erased ones, enough to recover a one-trip diary |
| Overwrite the values, labels and checksums, with the intent recorded in the header | Chosen, as a fallback after `ENOSPC` or `EDQUOT` |

The header is 36 bytes, so one sector write switches it. While it names a row, readers treat that row as erased and
skip the checksums of its row groups and of the manifest. The manifest keeps its length byte for byte, so a write
that stops partway still decodes, unless it stops inside a multi-byte character of a label that is being blanked.
The finished file is an ordinary store of format 1. The number of the erased trips remains until the next rewrite.

Tested on a full tmpfs under a running node. On a [copy-on-write file system](bug-full-copy-on-write-disk.md), overwriting needs space.

## Backup

SQLite's shell copies a few pages at a time and starts again whenever another connection commits, so a backup of
295 MiB did not finish under 10 commits a second. One step of the same API reads a single snapshot, and in
write-ahead mode blocks no writer. `operator backup` copied and verified 300 MiB in 2.5, 3.1 and 3.2 s under 83
commits a second (32 cores, load 22). The slowest commit meanwhile took 0.12 to 0.18 s.

A backup is one file with no key, not a copy of the directory with exclusions, so a later secret in that directory
cannot end up in it.
