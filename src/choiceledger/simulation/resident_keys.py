"""Private keys of simulated residents, derived from one secret so that none has to be stored."""

import hmac


def derive_resident_seed(secret: bytes, resident_id: str) -> bytes:
    """Return the 32-byte Ed25519 seed of resident_id."""
    return hmac.digest(secret, resident_id.encode(), "sha256")
