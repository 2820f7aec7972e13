const requestTimeoutMs = 15000;
let csrfToken = "";
let failoverTicket = "";

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string} method
 * @param {string} path Relative to /api/v1.
 * @param {object} [body]
 * @param {string} [idempotencyKey] A repeat with the same key and body is executed once.
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body, idempotencyKey = crypto.randomUUID()) {
  const sentToken = csrfToken;
  const response = await fetch(`/api/v1${path}`, {
    method,
    headers: {
      "Content-Type": "application/json",
      "X-CSRF-Token": sentToken,
      // A browser repeats a request by itself if its connection is reset.
      "Idempotency-Key": idempotencyKey,
    },
    body: JSON.stringify(body),
    // @ts-ignore: TypeScript 4.8 does not declare AbortSignal.timeout.
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const result = await response.json();
  // A login in another tab has replaced the cookie.
  if (response.status === 403 && method !== "GET") {
    if ((await openSession()).csrf_token !== sentToken) {
      return callApi(method, path, body, idempotencyKey);
    }
  }
  if (!response.ok) {
    throw new ApiError(response.status, result.error);
  }
  return result;
}

/** The answer may be stale while the status says so, and the console then shows a banner.
 * @param {string} path */
export function readApi(path) {
  return callApi("GET", `${path}${path.includes("?") ? "&" : "?"}allow_stale=true`);
}

/** @param {string} path @param {string} cursor Empty for the first page. */
export function readPage(path, cursor) {
  return readApi(cursor ? `${path}?cursor=${encodeURIComponent(cursor)}` : path);
}

/**
 * Logs in with the credentials or, without them, resumes the cookie's session.
 * @param {{user: string, password: string} | {failover_ticket: string}} [credentials]
 * @returns {Promise<Session>}
 */
export async function openSession(credentials) {
  const session = await callApi(credentials ? "POST" : "GET", "/session", credentials);
  csrfToken = session.csrf_token;
  failoverTicket = session.failover_ticket;
  return session;
}

/** The address of the current page at another controller. A fragment is never sent to a server.
 * @param {string} url */
export function makeFailoverAddress(url) {
  return `${url}/#${new URLSearchParams({ ticket: failoverTicket, page: location.hash })}`;
}

/** Removes what makeFailoverAddress has added to this page's address, and returns the ticket. */
export function takeFailoverTicket() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (fragment.has("ticket")) {
    history.replaceState(null, "", `#${fragment.get("page")?.slice(1) ?? ""}`);
  }
  return fragment.get("ticket");
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : `The controller did not answer: ${error}`;
}
