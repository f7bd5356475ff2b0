// The custom elements that configure Chart.js. A page update leaves their children unchanged.

// Each has enough contrast on the light and on the dark background.
const COLORS = ["#d9822b", "#2a9d6f", "#c455b5", "#2aa3c2", "#d9534f", "#8c72dd", "#96961f", "#a5765a"];
const OVERALL_COLOR = "#3b7be8";
const OVERALL_LABEL = "All devices";

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.color = "#778399";
Chart.defaults.borderColor = "#77839930";
Chart.defaults.plugins.legend.display = false;

const valueFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 4 });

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
  // The version that the pointer was last on. A selected version takes precedence.
  #previewedVersion = null;
  // By label: the dataset, and its value's element in the legend.
  #lines = new Map();

  connectedCallback() {
    if (this.#chart) return;
    this.replaceChildren(cloneTemplate("metric-chart-template"));
    const canvas = this.querySelector("canvas");
    canvas.ariaLabel = `${this.dataset.metric} by version. The arrow keys select a version.`;
    this.#chart = new Chart(canvas, {
      type: "line",
      options: {
        parsing: false,
        events: [],
        scales: { x: { type: "linear", bounds: "data", ticks: { precision: 0, maxRotation: 0 } } },
        plugins: { decimation: { enabled: true }, tooltip: { enabled: false } },
      },
      plugins: [{ id: "markers", afterDatasetsDraw: () => this.#drawMarkers() }],
    });
    for (const type of ["pointermove", "pointerdown"]) {
      canvas.addEventListener(type, (event) => {
        const x = event.clientX - canvas.getBoundingClientRect().left;
        const version = this.#clampVersion(Math.round(this.#chart.scales.x.getValueForPixel(x)));
        if (event.buttons) selectVersion(version);
        else this.previewVersion(version < this.#versions.at(-1) ? version : null);
      });
    }
    canvas.addEventListener("keydown", (event) => {
      const steps = { ArrowLeft: -1, ArrowRight: 1, PageDown: -10, PageUp: 10, Home: -Infinity, End: Infinity };
      if (!(event.key in steps)) return;
      event.preventDefault();
      const step = steps[event.key];
      selectVersion(event.key === "End" ? null : this.#clampVersion(this.#getVersion() + step, step > 0));
    });
    const input = this.querySelector("input");
    input.addEventListener("input", () => {
      selectVersion(Number.isInteger(input.valueAsNumber) ? this.#clampVersion(input.valueAsNumber) : null);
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
    this.querySelector(".status").textContent = status;
  }

  #renderLines() {
    const points = new Map([[OVERALL_LABEL, []]]);
    const deviceCounts = new Map([[OVERALL_LABEL, Infinity]]);
    const summaries = [...this.#series.summaries.values()].sort((a, b) => a.version - b.version);
    for (const { version } of summaries) {
      const x = version - 1;
      const metric = this.#getMetric(x);
      if (!metric) continue;
      points.get(OVERALL_LABEL).push({ x, y: metric.mean });
      for (const [locale, [y, deviceCount]] of Object.entries(metric.locales)) {
        if (!points.has(locale)) points.set(locale, []);
        points.get(locale).push({ x, y });
        deviceCounts.set(locale, (deviceCounts.get(locale) ?? 0) + deviceCount);
      }
    }
    this.#versions = points.get(OVERALL_LABEL).map((point) => point.x);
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
    this.querySelector(".rollbacks").textContent = rollbacks.length ? `Dashed: ${rollbacks.join(", ")}` : "";
    this.querySelector(".values").hidden = this.#versions.length === 0;
    this.#chart.options.scales.x.max = summaries.at(-1)?.version;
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
    return this.#clampVersion(getSelectedVersion() ?? this.#previewedVersion ?? Infinity);
  }

  #getMetric(version) {
    const metrics = this.#series.summaries.get(version + 1)?.parent_metrics ?? {};
    return Object.hasOwn(metrics, this.dataset.metric) ? metrics[this.dataset.metric] : undefined;
  }

  #clampVersion(version, isForward = false) {
    const clamped = Math.min(Math.max(this.#versions[0], version), this.#versions.at(-1));
    if (this.#series?.summaries.has(clamped + 1)) return clamped;
    // A long history has only a sample of its early versions.
    return isForward ? this.#versions.find((v) => v >= clamped) : this.#versions.findLast((v) => v <= clamped);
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
    this.querySelector("output").value = `version ${version}: ${formatValue(metric?.mean)}`;
    const unixTime = this.#series.summaries.get(version)?.published_unix_time;
    const time = unixTime && new Date(1000 * unixTime).toISOString().replace(/\.\d+/, "");
    this.querySelector("time").textContent = time ? `published ${time}` : "";
    for (const [label, { valueElement }] of this.#lines) {
      valueElement.textContent = formatValue(label === OVERALL_LABEL ? metric?.mean : metric?.locales[label]?.[0]);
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
      context.stroke(new Path2D(`M${scales.x.getPixelForValue(version)} ${chartArea.top}V${chartArea.bottom}`));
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
