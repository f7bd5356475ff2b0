// Keeps the reader's position while sections above it change, and across a reload.

const main = document.querySelector("main");
// By URL parameter, in order of precedence: the section that a link to it shows.
const LINKED_SECTIONS = { round: "funnel", evaluation: "evaluations", job: "summary" };

/** The rows of the lists that grow at their top. */
export const LOG_ROWS = "#attempts tr[id], #audit tr[id], #events li[id]";

// The section that the opened link names, until the reader scrolls or clicks.
let linked = null;

history.scrollRestoration = "manual";

/** At the top of the page there is no anchor, so that a new banner is visible. */
function measurePosition() {
  if (scrollY === 0) return {};
  const sections = [...main.querySelectorAll("section[id], nav[id]")]
    .map((item) => ({ id: item.id, box: item.getBoundingClientRect() }))
    .filter(({ box }) => box.bottom > 1);
  // The reader is more likely in a section that starts in the upper half than in the one before it.
  const section = sections.find(({ box }) => box.top > -1 && box.top < innerHeight / 2) ?? sections[0];
  return section ? { id: section.id, top: section.box.top } : {};
}

function getRowOffset(row) {
  return row.getBoundingClientRect().top - row.closest(".scroll").getBoundingClientRect().top;
}

/** Returns the first visible row of each scrolled log. An unscrolled one shows its new rows. */
function measureLogPositions() {
  return [...main.querySelectorAll(".scroll")].flatMap((list) => {
    const row = list.scrollTop && [...list.querySelectorAll(LOG_ROWS)].find((item) => getRowOffset(item) >= 0);
    return row ? [{ row, offset: getRowOffset(row) }] : [];
  });
}

function restoreLogPosition({ row, offset }) {
  const distance = row.isConnected ? getRowOffset(row) - offset : 0;
  if (Math.abs(distance) >= 1) row.closest(".scroll").scrollBy(0, distance);
}

function showLinkedSection(id) {
  document.getElementById(id)?.scrollIntoView({ block: "nearest" });
  // The sections after the charts move when those get their data. The summary precedes them.
  linked = id === LINKED_SECTIONS.job ? null : { id, scrollY };
}

function restorePosition({ id, top }) {
  const section = document.getElementById(id);
  const distance = section ? section.getBoundingClientRect().top - top : 0;
  // Any call would end a scroll gesture.
  if (Math.abs(distance) >= 1) scrollBy(0, distance);
}

export function keepPosition(changePage) {
  const [position, logPositions] = [measurePosition(), measureLogPositions()];
  if (linked?.scrollY !== scrollY) linked = null;
  changePage();
  logPositions.forEach(restoreLogPosition);
  restorePosition(position);
  if (linked) showLinkedSection(linked.id);
}

function savePosition() {
  if (main.childElementCount) sessionStorage.setItem("rookfl-position", JSON.stringify({ url: location.href, ...measurePosition() }));
}

/** Returns to the position before a reload, or else shows what `query` names. */
export function showInitialPosition(query) {
  const position = JSON.parse(sessionStorage.getItem("rookfl-position"));
  const isRevisit = performance.getEntriesByType("navigation")[0].type !== "navigate";
  if (isRevisit && position?.url === location.href) return restorePosition(position);
  const name = Object.keys(LINKED_SECTIONS).find((key) => query.get(key));
  if (name) showLinkedSection(LINKED_SECTIONS[name]);
}

window.addEventListener("click", () => (linked = null));
window.addEventListener("pagehide", savePosition);
