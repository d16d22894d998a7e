"""The exceptions that msgspec raises for another party's malformed bytes."""

import msgspec

# Depending on the format and version, invalid UTF-8 and excessive nesting are not DecodeErrors.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
