const requestTimeoutMs = 15000;
let csrfToken = "";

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
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body) {
  const response = await fetch(`/api/v1${path}`, {
    method,
    headers: { "Content-Type": "application/json", "X-CSRF-Token": csrfToken },
    body: JSON.stringify(body),
    // @ts-ignore: TypeScript 4.8 does not declare AbortSignal.timeout.
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const result = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, result.error);
  }
  return result;
}

/** @param {string} path */
export function readApi(path) {
  return callApi("GET", path);
}

/**
 * Logs in with the credentials or, without them, resumes the cookie's session.
 * @param {{user: string, password: string}} [credentials]
 * @returns {Promise<Session>}
 */
export async function openSession(credentials) {
  const session = await callApi(credentials ? "POST" : "GET", "/session", credentials);
  csrfToken = session.csrf_token;
  return session;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : `The controller did not answer: ${error}`;
}
