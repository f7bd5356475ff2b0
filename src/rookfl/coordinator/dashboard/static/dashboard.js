// Fetches the sections that the coordinator renders. The token travels only in a request header.

import { VersionSeries, setText } from "./charts.js";
import { LOG_ROWS, keepPosition, showInitialPosition } from "./position.js";

const REFRESH_MILLISECONDS = 1500;
const STALE_MILLISECONDS = 4000;
const TIMEOUT_MILLISECONDS = 8000;
const TOKEN_KEY = "rookfl-token";

const main = document.querySelector("main");
const errorBanner = document.getElementById("error");
const errorText = document.getElementById("error-text");
const errorAge = document.getElementById("error-age");
const errorLinks = document.getElementById("error-links");
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const tokenInput = document.getElementById("token");

let refreshTimer;
let requestNumber = 0;
let receivedAt = 0;
let lastError = null;
let series = new VersionSeries();
let isFetchingSeries = false;
let renderedQuery = "";
let renderedLinks = "";

class ReplyError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

function showError(message, age = "", links = "") {
  setText(errorText, message);
  setText(errorAge, age);
  if (links !== renderedLinks) errorLinks.innerHTML = renderedLinks = links;
  errorBanner.hidden = !message;
}

function signOut(message) {
  requestNumber += 1;
  clearTimeout(refreshTimer);
  sessionStorage.clear();
  series = new VersionSeries();
  lastError = null;
  main.replaceChildren();
  showError(message);
  signInForm.hidden = false;
  signOutButton.hidden = true;
  tokenInput.focus();
}

// A timer also calls this, because a request to a paused coordinator does not fail.
function updateStaleness() {
  if (!sessionStorage.getItem(TOKEN_KEY) || document.hidden) return;
  const source = document.getElementById("source");
  const elapsedMilliseconds = source ? Date.now() - receivedAt : 0;
  const isDisconnected = lastError !== null || elapsedMilliseconds > STALE_MILLISECONDS;
  let message = source?.dataset.problem ?? "";
  let links = source?.innerHTML ?? "";
  if (lastError?.status === 400) {
    message = `This link is invalid: ${lastError.message}.`;
    const query = new URLSearchParams({ job: new URLSearchParams(location.search).get("job") ?? "" });
    links = `<a href="./?${query}">Open the live view</a>`;
  } else if (lastError?.status) {
    message = `The request failed with status ${lastError.status}: ${lastError.message}.`;
  } else if (isDisconnected) {
    message = "This coordinator does not answer.";
  }
  const stateAge = source?.dataset.ageSeconds;
  const ageSeconds = Math.round(Number(stateAge) + elapsedMilliseconds / 1000);
  const age = ageSeconds < 600 ? `${ageSeconds} s` : `${Math.round(ageSeconds / 60)} min`;
  keepPosition(() => {
    showError(message, stateAge ? `This page is stale: ${age} old.` : "", links);
    if (!isDisconnected) return;
    for (const element of main.querySelectorAll("[data-live]")) setText(element, "unknown");
  });
  main.classList.toggle("stale", message !== "");
  main.classList.toggle("disconnected", isDisconnected);
}

async function fetchReply(url) {
  const response = await fetch(url, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS),
  });
  if (response.ok) return response;
  // A proxy's error page is not JSON.
  const reply = await response.json().catch(() => null);
  throw new ReplyError(response.status, reply?.message ?? "no coordinator answered");
}

/** A log's row stays true after it has left the list. That of a deleted job or node does not. */
function isRowInUse(node) {
  if (!node.matches?.(LOG_ROWS)) return false;
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(node, true);
  return isSelected || node.contains(document.activeElement);
}

/** The parameters that decide which rows the page has. */
function getContentQuery() {
  const query = new URLSearchParams(location.search);
  query.delete("version");
  return String(query);
}

function renderContent(html) {
  const isSameView = getContentQuery() === renderedQuery;
  const content = new DOMParser().parseFromString(html, "text/html").body;
  if (!content.querySelector("#source")) throw new Error("the reply is not the dashboard");
  // Idiomorph would match the whitespace between rows and move the rows, which clears a selection.
  for (const element of content.querySelectorAll("[id]")) {
    for (const sibling of [element.previousSibling, element.nextSibling]) {
      if (sibling instanceof Text && !sibling.data.trim()) sibling.remove();
    }
  }
  Idiomorph.morph(main, [...content.childNodes], {
    morphStyle: "innerHTML",
    callbacks: {
      beforeNodeMorphed: (node) => !node.matches?.("metric-chart, timing-chart"),
      beforeNodeRemoved: (node) => !(isSameView && isRowInUse(node)),
    },
  });
  main.querySelector("timing-chart")?.renderAttempts();
  // The default job depends on the jobs' states, so the URL keeps the one that was shown first.
  const url = new URL(location);
  const { jobId } = document.getElementById("source").dataset;
  if (jobId && !url.searchParams.get("job")) {
    url.searchParams.set("job", jobId);
    history.replaceState(null, "", url);
  }
  renderedQuery = getContentQuery();
  if (series.jobId !== jobId) series = new VersionSeries(jobId);
}

async function refreshSeries() {
  if (isFetchingSeries || !main.querySelector("metric-chart")) return;
  isFetchingSeries = true;
  const requested = series;
  const page = await fetchReply(`series?${requested.formatQuery()}`)
    .then((response) => response.json())
    .catch(() => null);
  isFetchingSeries = false;
  requested.hasFailed = page === null;
  if (page) requested.addPage(page);
  keepPosition(() => {
    for (const chart of main.querySelectorAll("metric-chart")) chart.renderSeries(series);
  });
}

async function refreshContent() {
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem(TOKEN_KEY)) return signOut("");
  if (document.hidden) return;
  const number = ++requestNumber;
  signInForm.hidden = true;
  signOutButton.hidden = false;
  try {
    const html = await (await fetchReply(`content${location.search}`)).text();
    if (number !== requestNumber) return;
    const initialQuery = main.childElementCount ? null : new URLSearchParams(location.search);
    keepPosition(() => renderContent(html));
    if (initialQuery) showInitialPosition(initialQuery);
    receivedAt = Date.now();
    lastError = null;
    refreshSeries();
  } catch (error) {
    if (number !== requestNumber) return;
    if (error.status === 401) {
      return signOut("The token was refused. Use the monitoring token or the operator token.");
    }
    console.warn(error);
    lastError = error;
  }
  updateStaleness();
  refreshTimer = setTimeout(refreshContent, REFRESH_MILLISECONDS);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  // A token is often copied together with its header name, its scheme or quotes.
  const token = tokenInput.value.replace(/^[\s"']*(authorization:\s*)?(bearer\s+)?|[\s"']+$/gi, "");
  signInForm.reset();
  if (!/^[!-~]{1,4096}$/.test(token)) {
    return signOut("A token has only visible ASCII characters and no spaces. Copy it again.");
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  refreshContent();
});
main.addEventListener("click", async (event) => {
  const link = event.target.closest("a[href^='?']");
  if (link && !(event.ctrlKey || event.metaKey || event.shiftKey)) {
    event.preventDefault();
    const { scrollTo } = link.dataset;
    const url = new URL(link.href);
    const version = new URLSearchParams(location.search).get("version");
    if (version && url.searchParams.get("job") === series.jobId) url.searchParams.set("version", version);
    history.pushState(null, "", url);
    await refreshContent();
    document.getElementById(scrollTo)?.scrollIntoView({ block: "nearest" });
  }
});
signOutButton.addEventListener("click", () => signOut(""));
document.addEventListener("visibilitychange", refreshContent);
window.addEventListener("popstate", refreshContent);
setInterval(updateStaleness, 500);
refreshContent();
