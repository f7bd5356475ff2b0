// The custom elements that configure Chart.js. A page update leaves their children unchanged.

// Each has enough contrast on the light and on the dark background.
const COLORS = ["#d9822b", "#2a9d6f", "#c455b5", "#2aa3c2", "#d9534f", "#8c72dd", "#96961f", "#a5765a"];
const OVERALL_COLOR = "#3b7be8";
const OVERALL_LABEL = "All devices";
// Only a restore skips more version numbers. The axis draws its jump as one step.
const MAX_DRAWN_GAP = 1e7;

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.color = "#778399";
Chart.defaults.borderColor = "#77839930";
Chart.defaults.plugins.legend.display = false;

const valueFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 5 });

/** Assigning even the same text would clear the reader's selection. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function cloneTemplate(id) {
  return document.getElementById(id).content.cloneNode(true);
}

/** The URL holds the version that all charts show. Null follows the pointer or the latest version. */
function getSelectedVersion() {
  const version = Number.parseInt(new URLSearchParams(location.search).get("version"));
  return version >= 0 ? version : null;
}

function selectVersion(version) {
  if (version !== getSelectedVersion()) {
    const url = new URL(location);
    if (version === null) url.searchParams.delete("version");
    else url.searchParams.set("version", version);
    history.replaceState(null, "", url);
  }
  for (const chart of document.querySelectorAll("metric-chart")) chart.previewVersion(null);
}

/** One job's version summaries. Each request fetches only those that are not here yet. */
export class VersionSeries {
  seriesId = "";
  summaries = new Map();
  remainingCount = null;
  // Whether the last request for it failed.
  hasFailed = false;

  constructor(jobId) {
    this.jobId = jobId;
  }

  formatQuery() {
    return new URLSearchParams({ job: this.jobId, series_id: this.seriesId, offset: this.summaries.size });
  }

  addPage(page) {
    if (page.series_id !== this.seriesId) this.summaries.clear();
    this.seriesId = page.series_id;
    this.remainingCount = page.remaining_count;
    for (const summary of page.summaries) this.summaries.set(summary.version, summary);
  }
}

class MetricChart extends HTMLElement {
  #chart;
  #series;
  #renderedQuery;
  #versions = [];
  #rollbackVersions = [];
  // The first version of each part of the axis, and the numbers skipped before it.
  #segments = [{ firstVersion: 0, offset: 0 }];
  // The version that the pointer was last on. A selected version takes precedence.
  #previewedVersion = null;
  // By label: the dataset, and its value's element in the legend.
  #lines = new Map();

  connectedCallback() {
    if (this.#chart) return;
    this.replaceChildren(cloneTemplate("metric-chart-template"));
    const canvas = this.querySelector("canvas");
    canvas.ariaLabel = `${this.dataset.metric} by version. The arrow keys select a version.`;
    const ticks = { precision: 0, maxRotation: 0, callback: (x) => this.#convertToVersion(x).toLocaleString("en-US") };
    this.#chart = new Chart(canvas, {
      type: "line",
      options: {
        parsing: false,
        events: [],
        scales: { x: { type: "linear", bounds: "data", ticks } },
        plugins: { decimation: { enabled: true }, tooltip: { enabled: false } },
      },
      plugins: [{ id: "markers", afterDatasetsDraw: () => this.#drawMarkers() }],
    });
    const getPointedVersion = (event) => {
      const x = this.#chart.scales.x.getValueForPixel(event.clientX - canvas.getBoundingClientRect().left);
      return this.#findMeasuredVersion(this.#convertToVersion(Math.round(x)));
    };
    // A finger that scrolls the page sends pointer events too, but no click.
    canvas.addEventListener("click", (event) => selectVersion(getPointedVersion(event)));
    canvas.addEventListener("pointermove", (event) => {
      if (event.buttons && event.pointerType === "mouse") selectVersion(getPointedVersion(event));
      else this.previewVersion(getPointedVersion(event));
    });
    canvas.addEventListener("pointerleave", () => this.previewVersion(null));
    canvas.addEventListener("keydown", (event) => {
      const steps = { ArrowLeft: -1, ArrowRight: 1, PageDown: -10, PageUp: 10, Home: -Infinity, End: Infinity };
      if (!(event.key in steps)) return;
      event.preventDefault();
      const step = steps[event.key];
      selectVersion(event.key === "End" ? null : this.#findMeasuredVersion(this.#getVersion() + step, step > 0));
    });
    const input = this.querySelector("input");
    input.addEventListener("input", () => {
      selectVersion(Number.isInteger(input.valueAsNumber) && input.valueAsNumber >= 0 ? input.valueAsNumber : null);
    });
    input.addEventListener("blur", () => this.#renderSelection());
  }

  disconnectedCallback() {
    // A page update may move the element, which connects it again in the same task.
    queueMicrotask(() => this.isConnected || this.#chart.destroy());
  }

  renderSeries(series) {
    this.#series = series;
    const query = String(series.formatQuery());
    if (query !== this.#renderedQuery) this.#renderLines();
    this.#renderedQuery = query;
    // The browser's history may have changed the selection.
    this.previewVersion(this.#previewedVersion);
    const hasValues = this.#versions.length > 0;
    let status = hasValues ? "" : this.dataset.emptyText;
    // A few unread versions are normal while a job publishes.
    if ((series.remainingCount ?? Infinity) > (hasValues ? 10 : 0)) status = "Reading the manifests.";
    if (series.hasFailed) status = "The request for this chart failed, so it may be stale.";
    setText(this.querySelector(".status"), status);
    this.classList.toggle("stale", series.hasFailed);
  }

  #renderLines() {
    const points = new Map([[OVERALL_LABEL, []]]);
    const deviceCounts = new Map([[OVERALL_LABEL, Infinity]]);
    const summaries = [...this.#series.summaries.values()].sort((a, b) => a.version - b.version);
    this.#segments = [{ firstVersion: 0, offset: 0 }];
    this.#versions = [];
    for (const [index, { version }] of summaries.entries()) {
      const gap = version - (summaries[index - 1]?.version ?? 0);
      if (gap > MAX_DRAWN_GAP) this.#segments.push({ firstVersion: version, offset: this.#segments.at(-1).offset + gap - 1 });
      const metric = this.#getMetric(version - 1);
      if (!metric) continue;
      const x = this.#convertToPosition(version) - 1;
      this.#versions.push(version - 1);
      points.get(OVERALL_LABEL).push({ x, y: metric.mean });
      for (const [locale, [y, deviceCount]] of Object.entries(metric.locales)) {
        if (!points.has(locale)) points.set(locale, []);
        points.get(locale).push({ x, y });
        deviceCounts.set(locale, (deviceCounts.get(locale) ?? 0) + deviceCount);
      }
    }
    this.#rollbackVersions = summaries.filter((s) => s.rollback_version !== null).map((s) => s.version);
    // A new job with the same ID may lack the locales of the deleted one.
    if ([...this.#lines.keys()].some((label) => !points.has(label))) {
      this.#lines.clear();
      this.#chart.data.datasets = [];
      this.querySelector(".series").replaceChildren();
    }
    for (const [label] of [...deviceCounts].sort((a, b) => b[1] - a[1])) {
      if (!this.#lines.has(label)) this.#addLine(label);
    }
    for (const [label, { dataset }] of this.#lines) {
      const data = points.get(label) ?? [];
      Object.assign(dataset, { data, pointRadius: data.length < 30 ? 2 : 0 });
    }
    const rollbacks = this.#rollbackVersions
      .slice(-3)
      .map((v) => `version ${v} restored version ${this.#series.summaries.get(v).rollback_version}`);
    setText(this.querySelector(".rollbacks"), rollbacks.length ? `Dashed: ${rollbacks.join(", ")}` : "");
    this.querySelector(".values").hidden = this.#versions.length === 0;
    this.#chart.options.scales.x.max = this.#convertToPosition(summaries.at(-1)?.version ?? 0);
    this.#chart.resize();
    this.#chart.update();
  }

  #addLine(label) {
    const index = this.#lines.size;
    const color = index ? COLORS[(index - 1) % COLORS.length] : OVERALL_COLOR;
    const hidden = index > COLORS.length;
    const dataset = { label, hidden, data: [], borderColor: color, backgroundColor: color, borderWidth: index ? 1 : 3 };
    const item = cloneTemplate("legend-item-template");
    const checkbox = item.querySelector("input");
    checkbox.checked = !hidden;
    checkbox.style.accentColor = color;
    checkbox.addEventListener("change", () => {
      dataset.hidden = !checkbox.checked;
      this.#chart.update();
    });
    item.querySelector("span").textContent = label;
    this.#lines.set(label, { dataset, valueElement: item.querySelector("strong") });
    this.#chart.data.datasets.push(dataset);
    this.querySelector(".series").append(item);
  }

  #getVersion() {
    if (!this.#versions.length) return undefined;
    return getSelectedVersion() ?? this.#previewedVersion ?? this.#versions.at(-1);
  }

  #convertToPosition(version) {
    return version - this.#segments.findLast((segment) => segment.firstVersion <= version).offset;
  }

  #convertToVersion(x) {
    return x + (this.#segments.findLast(({ firstVersion, offset }) => firstVersion - offset <= x)?.offset ?? 0);
  }

  #getMetric(version) {
    const metrics = this.#series.summaries.get(version + 1)?.parent_metrics ?? {};
    return Object.hasOwn(metrics, this.dataset.metric) ? metrics[this.dataset.metric] : undefined;
  }

  /** Only the pointer and the arrow keys move to such a version. A typed or linked one is shown as it is. */
  #findMeasuredVersion(version, isForward = false) {
    if (isForward) return this.#versions.find((v) => v >= version) ?? this.#versions.at(-1) ?? null;
    return this.#versions.findLast((v) => v <= version) ?? this.#versions[0] ?? null;
  }

  previewVersion(version) {
    this.#previewedVersion = version;
    this.#renderSelection();
    this.#chart.draw();
  }

  #renderSelection() {
    const version = this.#getVersion();
    if (version === undefined) return;
    const metric = this.#getMetric(version);
    const formatValue = (value) => (value === undefined ? "no value" : valueFormat.format(value));
    const input = this.querySelector("input");
    if (input !== document.activeElement) input.value = version;
    const mark = metric?.is_uncorrected ? " (uncorrected)" : "";
    setText(this.querySelector("output"), `version ${version}: ${formatValue(metric?.mean)}${mark}`);
    const unixTime = this.#series.summaries.get(version)?.published_unix_time;
    const time = unixTime && new Date(1000 * unixTime).toISOString().replace(/\.\d+/, "");
    setText(this.querySelector("time"), time ? `published ${time}` : "");
    for (const [label, { valueElement }] of this.#lines) {
      setText(valueElement, formatValue(label === OVERALL_LABEL ? metric?.mean : metric?.locales[label]?.[0]));
    }
  }

  #drawMarkers() {
    if (!this.#versions.length) return;
    const { ctx: context, chartArea, scales } = this.#chart;
    const markers = this.#rollbackVersions.map((version) => [version, COLORS[0], [4, 3]]);
    context.save();
    for (const [version, color, dashes] of [...markers, [this.#getVersion(), Chart.defaults.color, []]]) {
      context.strokeStyle = color;
      context.setLineDash(dashes);
      context.stroke(new Path2D(`M${scales.x.getPixelForValue(this.#convertToPosition(version))} ${chartArea.top}V${chartArea.bottom}`));
    }
    context.restore();
  }
}

/** Stacked bars of the stages' durations. The parent element has the data. */
class TimingChart extends HTMLElement {
  #chart;

  disconnectedCallback() {
    queueMicrotask(() => this.isConnected || this.#chart?.destroy());
  }

  renderAttempts() {
    const { stageNames, roundIds, stageSeconds } = JSON.parse(this.parentElement.dataset.timing);
    const style = getComputedStyle(this);
    this.#chart ??= new Chart(this.querySelector("canvas"), {
      type: "bar",
      data: {
        datasets: stageNames.map((label, index) => ({
          label,
          backgroundColor: style.getPropertyValue(`--stage-${index}`),
          maxBarThickness: 32,
        })),
      },
      options: {
        interaction: { mode: "index", intersect: false },
        scales: {
          x: { stacked: true, grid: { display: false }, ticks: { maxRotation: 0 } },
          y: { stacked: true, ticks: { callback: (seconds) => `${valueFormat.format(seconds)} s` } },
        },
        plugins: { tooltip: { callbacks: { title: ([item]) => `Round ${item.label}, seconds` } } },
      },
    });
    this.#chart.data.labels = roundIds.map(String);
    this.#chart.data.datasets.forEach((dataset, index) => {
      dataset.data = stageSeconds.map((seconds) => seconds[index] ?? null);
    });
    this.#chart.update();
  }
}

customElements.define("metric-chart", MetricChart);
customElements.define("timing-chart", TimingChart);
