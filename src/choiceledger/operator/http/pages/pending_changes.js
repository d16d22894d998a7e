// The changes that this browser has sent for one resident without a confirmation. They are stored
// before they are sent, so that they outlast a reload and reach the other tabs.

// A browser that blocks storage remembers them until the page is closed.
let fallback = {};
let storageKey;

export function setPendingOwner(publicKey) {
  storageKey = `pending-changes/${publicKey}`;
}

// revocationTimeMs is the time of a withdrawal, and grantVersion the version that a grant replaces.
export function readPendingChanges() {
  try {
    return JSON.parse(localStorage.getItem(storageKey)) ?? fallback;
  } catch {
    return fallback;
  }
}

// A field whose value is undefined is removed.
export function updatePendingChanges(fields) {
  const text = JSON.stringify({ ...readPendingChanges(), ...fields });
  try {
    if (text === "{}") localStorage.removeItem(storageKey);
    else localStorage.setItem(storageKey, text);
    fallback = {};
  } catch {
    fallback = JSON.parse(text);
  }
}

// Removes the changes that record shows to have taken effect, or to be unable to.
export function resolvePendingChanges(record) {
  const { revocationTimeMs, grantVersion } = readPendingChanges();
  const isLaterRevocation = (change) => change.action === "revoke" && change.time_ms >= revocationTimeMs;
  if (revocationTimeMs !== undefined && record.changes.some(isLaterRevocation)) {
    updatePendingChanges({ revocationTimeMs: undefined });
  }
  if (record.version > grantVersion) updatePendingChanges({ grantVersion: undefined });
}
