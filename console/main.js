// Start-up, navigation and the refresh cycle.

import { ApiError, callApi, describeError, openSession, readApi, takeFailoverTicket } from "./api.js";
import { watchController, watchProtection } from "./connection.js";
import { convertToNodes, createElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { requestLogin } from "./login.js";
import { createAlarmsPage } from "./pages/alarms.js";
import { createEventPage } from "./pages/event.js";
import { createEventsPage, createUnderfrequencyPage } from "./pages/events.js";
import { createHealthPage } from "./pages/health.js";
import { createIncidentPage } from "./pages/incident.js";
import { createIncidentsPage } from "./pages/incidents.js";
import { createLiveGridPage } from "./pages/live_grid.js";
import { createMatrixPage } from "./pages/matrix.js";
import { createOperationsPage } from "./pages/operations.js";
import { createOverviewPage } from "./pages/overview.js";
import { createLoopActionsPage } from "./pages/relief.js";
import { createSettingsPage } from "./pages/settings.js";
import { createShedFeedersPage } from "./pages/shed_feeders.js";
import { createUnitsPage } from "./pages/units.js";
import { createWhatIfPage } from "./pages/what_if.js";
import { renderStatusBar } from "./status_bar.js";
import { confirmAction, createButton, createParagraph, hasPendingCommand } from "./widgets.js";

/** @type {{name: string, label?: string, create(context: Context, parameter: string): Page}[]} */
const routes = [
  { name: "overview", label: "Overview", create: createOverviewPage },
  { name: "grid", label: "Grid", create: createLiveGridPage },
  { name: "matrix", label: "Arming matrix", create: createMatrixPage },
  { name: "what-if", label: "What if", create: createWhatIfPage },
  { name: "units", label: "Units", create: createUnitsPage },
  { name: "health", label: "Health", create: createHealthPage },
  { name: "alarms", label: "Alarms", create: createAlarmsPage },
  { name: "events", label: "Events", create: createEventsPage },
  { name: "incidents", label: "Incidents", create: createIncidentsPage },
  { name: "operations", label: "Operations", create: createOperationsPage },
  { name: "settings", label: "Settings", create: createSettingsPage },
  { name: "underfrequency", create: createUnderfrequencyPage },
  { name: "loop-actions", create: createLoopActionsPage },
  { name: "shed-feeders", create: createShedFeedersPage },
  { name: "event", create: createEventPage },
  { name: "incident", create: createIncidentPage },
];
const roles = ["viewer", "operator", "engineer"];
const minRefreshIntervalMs = 400;
const slowRefreshMs = 3000;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const pageElement = getElement("page");
const pageError = createElement("p", { class: "critical", role: "alert", hidden: true });

/** Returns a function that refreshes the page, with one request in flight and one queued at most.
 * @param {Page} page */
function createRefresher(page) {
  let isRunning = false;
  let isRequested = false;
  /** @param {string | void} failure */
  function showFailure(failure) {
    const isShown = page.content.some((child) => child instanceof Node && child.isConnected);
    if (isShown) {
      pageError.textContent = `This page is not current. ${failure}`;
      pageError.hidden = !failure;
    }
    return isShown;
  }
  return async () => {
    isRequested = true;
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      const timer = setTimeout(showFailure, slowRefreshMs, "The controller has not answered yet.");
      const failure = await page.refresh?.().catch(describeError);
      clearTimeout(timer);
      if (showFailure(failure)) {
        pageElement.setAttribute("aria-busy", "false");
      }
      await new Promise((resolve) => setTimeout(resolve, minRefreshIntervalMs));
    }
    isRunning = false;
  };
}

/** @param {Context} context */
function showPage(context) {
  const [, name, parameter = ""] = location.hash.split("/");
  const route = routes.find((candidate) => candidate.name === name) ?? routes[0];
  updateChildren(
    getElement("navigation"),
    routes.map(
      (link) =>
        link.label &&
        createElement(
          "a",
          { href: `#/${link.name}`, "aria-current": link === route && "page" },
          link.label,
        ),
    ),
  );
  const page = route.create(context, decodeURIComponent(parameter));
  pageError.hidden = true;
  pageElement.setAttribute("aria-busy", "true");
  pageElement.replaceChildren(pageError, ...convertToNodes(page.content));
  context.refresh = createRefresher(page);
  context.refresh();
}

/** @param {Status} status @param {ProtectionCounts | null} protection @param {boolean} isStale */
function showStatus(status, protection, isStale) {
  updateChildren(getElement("status"), renderStatusBar(status, protection));
  document.body.classList.toggle("is-stale", isStale);
  getElement("stale").hidden = !isStale && status.is_caught_up;
  getElement("stale").textContent = isStale
    ? `STALE DATA: nothing from controller ${status.controller} since ${formatTime(status.time_us)}. Trying the other controllers.`
    : `STALE DATA: controller ${status.controller} has no quorum. Its settings, tables, history and shed feeders may be out of date.`;
}

function resumeSession() {
  const ticket = takeFailoverTicket();
  const reason =
    ticket !== null &&
    "The previous controller failed, and your session could not be moved to this one. Log in again.";
  return openSession()
    .catch((error) => (ticket ? openSession({ failover_ticket: ticket }) : Promise.reject(error)))
    .catch((error) => requestLogin(pageElement, error.status === 503 ? error.message : reason));
}

async function logOut() {
  try {
    await callApi("DELETE", "/session");
  } catch (error) {
    // 401: the session has already ended.
    if (!(error instanceof ApiError && error.status === 401)) {
      const text = `You are still logged in. ${describeError(error)}. Log out again when a controller answers.`;
      confirmAction("Logout failed", [createParagraph(text, "critical")], null);
      return;
    }
  }
  location.reload();
}

async function startConsole() {
  const session = await resumeSession();
  // In this order, the grid is at least as new as the status says.
  const status = await readApi("/status");
  const grid = await readApi("/grid");
  /** @type {Context} */
  const context = {
    grid,
    status,
    hasRole: (role) => roles.indexOf(session.role) >= roles.indexOf(role),
    refresh: () => undefined,
  };
  getElement("account").append(
    `${session.user} (${session.role}) `,
    createButton("Log out", logOut),
  );
  const getProtection = watchProtection();
  watchController(status, {
    onStatus(newStatus) {
      // Every page has names and lists from the grid model.
      const hasModelChanged = newStatus.model_revision !== status.model_revision;
      if (newStatus.is_caught_up && hasModelChanged && !hasPendingCommand()) {
        location.reload();
      }
      context.status = newStatus;
      showStatus(newStatus, getProtection(), false);
    },
    onStale: (lastStatus) => showStatus(lastStatus, getProtection(), true),
    onChange: () => context.refresh(),
  });
  addEventListener("hashchange", () => showPage(context));
  showStatus(status, null, false);
  showPage(context);
}

startConsole().catch((error) => {
  pageElement.replaceChildren(createElement("p", { class: "critical" }, describeError(error)));
  setTimeout(() => location.reload(), 3000);
});
