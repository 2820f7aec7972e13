// The live connection to one controller, and failover to another. It polls: a browser allows six
// connections to a host, and each tab's event stream would occupy one permanently.

import { ApiError, makeFailoverAddress, openSession, readApi } from "./api.js";
import { hasPendingCommand } from "./widgets.js";

const pollIntervalMs = 500;
const ticketRenewalIntervalMs = 60000;
const protectionPollIntervalMs = 2000;
const staleAfterMs = 2500;
/** Limits how often the console moves while no controller has a quorum. */
const initialQuorumTimeoutMs = 30000;

/** @param {string} url */
async function probeController(url) {
  // @ts-ignore: TypeScript 4.8 does not declare AbortSignal.timeout.
  const signal = AbortSignal.timeout(staleAfterMs);
  await fetch(`${url}/icon.svg`, { mode: "no-cors", cache: "no-store", signal });
  return url;
}

/** @param {unknown} error */
function reloadIfLoggedOut(error) {
  if (error instanceof ApiError && error.status === 401 && !hasPendingCommand()) {
    location.reload();
  }
}

/** Runs task repeatedly, with one call in progress at most.
 * @param {() => Promise<unknown>} task @param {number} intervalMs */
function repeatTask(task, intervalMs) {
  const runTask = () =>
    task()
      .catch(reloadIfLoggedOut)
      .finally(() => setTimeout(runTask, intervalMs));
  setTimeout(runTask, intervalMs);
}

/** Returns a function that gives the latest counts, or null before the first answer. */
export function watchProtection() {
  /** @type {ProtectionCounts | null} */
  let counts = null;
  repeatTask(
    async () => (counts = (await readApi("/zones")).protection_counts),
    protectionPollIntervalMs,
  );
  return () => counts;
}

/**
 * @param {Status} initialStatus
 * @param {{onStatus(status: Status): void, onChange(): void, onStale(status: Status): void}} listener
 *     onStale is called repeatedly while no status arrives, with the last one.
 */
export function watchController(initialStatus, listener) {
  let status = initialStatus;
  let receivedAt = performance.now();
  /** The start of the first request since the last status. A hidden tab's timers run late, so
   * the age of the status alone does not show that the controller has failed. */
  let requestedAt = Infinity;
  const hasFailed = () => performance.now() - requestedAt > staleAfterMs;
  let caughtUpAt = receivedAt + (status.is_caught_up ? 0 : initialQuorumTimeoutMs);
  const isCutOff = () => !status.is_caught_up && receivedAt - caughtUpAt > staleAfterMs;
  const shouldFailOver = () => (hasFailed() || isCutOff()) && !hasPendingCommand();

  async function pollStatus() {
    requestedAt = Math.min(requestedAt, performance.now());
    status = await readApi("/status");
    receivedAt = performance.now();
    requestedAt = Infinity;
    caughtUpAt = status.is_caught_up ? receivedAt : caughtUpAt;
    listener.onStatus(status);
    listener.onChange();
  }

  async function failOver() {
    if (shouldFailOver()) {
      // The peers that a controller without a quorum reaches have none either.
      const peers = status.controllers.filter(
        (peer) => peer.controller !== status.controller && (hasFailed() || !peer.is_reachable),
      );
      const url = await Promise.any(peers.map((peer) => probeController(peer.url)));
      shouldFailOver() && location.replace(makeFailoverAddress(url));
    }
  }

  const checkAge = () => performance.now() - receivedAt > staleAfterMs && listener.onStale(status);
  setInterval(checkAge, pollIntervalMs);
  document.addEventListener("visibilitychange", checkAge);
  repeatTask(pollStatus, pollIntervalMs);
  repeatTask(failOver, pollIntervalMs);
  repeatTask(() => openSession(), ticketRenewalIntervalMs);
}
