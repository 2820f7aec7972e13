// The live connection to one controller, and failover to another.

import { ApiError, openSession } from "./api.js";

/** A controller sends its status each second. */
const staleAfterMs = 2500;

/** @param {string} url */
async function probeController(url) {
  await fetch(`${url}/icon.svg`, { mode: "no-cors", cache: "no-store" });
  return url;
}

/**
 * @param {Status} initialStatus
 * @param {{onStatus(status: Status): void, onChange(): void, onStale(status: Status): void}} listener
 *     onStale is called each second while no status arrives, with the last one.
 */
export function watchController(initialStatus, listener) {
  let status = initialStatus;
  let receivedAt = performance.now();

  function openStream() {
    const source = new EventSource("/api/v1/stream");
    source.addEventListener("status", (message) => {
      status = JSON.parse(message.data);
      receivedAt = performance.now();
      listener.onStatus(status);
    });
    for (const name of ["status", "event", "acknowledgement", "alarm", "reset"]) {
      source.addEventListener(name, listener.onChange);
    }
    return source;
  }

  async function failOver() {
    const peers = status.controllers.filter((peer) => peer.controller !== status.controller);
    const url = await Promise.any(peers.map((peer) => probeController(peer.url)));
    if (performance.now() - receivedAt > staleAfterMs) {
      location.replace(`${url}/${location.hash}`);
    }
  }

  let stream = openStream();
  setInterval(() => {
    if (performance.now() - receivedAt <= staleAfterMs) {
      return;
    }
    listener.onStale(status);
    // A browser stops reconnecting after an HTTP error, such as that of an expired session.
    if (stream.readyState === EventSource.CLOSED) {
      stream = openStream();
      openSession().catch(
        (error) => error instanceof ApiError && error.status === 401 && location.reload(),
      );
    } else if (performance.now() - receivedAt > staleAfterMs + 1000) {
      failOver().catch(() => console.warn("No other controller answers."));
    }
  }, 500);
}
