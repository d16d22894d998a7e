"""Identifies the installed code, which an upgrade in place can replace under a running operator."""

import hashlib
from pathlib import Path

DIGEST_VARIABLE = "CHOICELEDGER_SOURCE_DIGEST"
# That of a child whose code is not its parent's: EX_CONFIG of sysexits.h.
REPLACED_EXIT_CODE = 78


def compute_source_digest() -> str:
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()
