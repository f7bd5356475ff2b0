// Keeps the reader's position while sections above it change, and across a reload.

const main = document.querySelector("main");
// By URL parameter, in order of precedence: the section that a link to it shows.
const LINKED_SECTIONS = { round: "funnel", evaluation: "evaluations", job: "summary" };

history.scrollRestoration = "manual";

/** At the top of the page there is no anchor, so that a new banner is visible. */
function measurePosition() {
  if (scrollY === 0) return {};
  const sections = [...main.querySelectorAll("section[id], nav[id]")];
  const section = sections.find((item) => item.getBoundingClientRect().bottom > 1);
  return section ? { id: section.id, top: section.getBoundingClientRect().top } : {};
}

function restorePosition({ id, top }) {
  const section = document.getElementById(id);
  const distance = section ? section.getBoundingClientRect().top - top : 0;
  // Any call would end a scroll gesture.
  if (Math.abs(distance) >= 1) scrollBy(0, distance);
}

export function keepPosition(changePage) {
  const position = measurePosition();
  changePage();
  restorePosition(position);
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
  document.getElementById(LINKED_SECTIONS[name])?.scrollIntoView({ block: "nearest" });
}

window.addEventListener("pagehide", savePosition);
