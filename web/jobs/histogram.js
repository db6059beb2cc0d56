// A bar chart of position counts, drawn by Chart.js, and the same values as a table.

import { createElement, createTableRow, updateChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";

const getColor = (name) => getComputedStyle(document.body).getPropertyValue(name);
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact" });

// Draws a labelled line at the bar `index`, which itself can be thinner and lower than a pixel.
function drawOptimalMark({ ctx: context, chartArea, scales }, index) {
  const x = scales.x.getPixelForValue(index);
  context.save();
  context.strokeStyle = context.fillStyle = getColor("--marked-bar");
  context.lineWidth = 2;
  context.setLineDash([5, 4]);
  context.stroke(new Path2D(`M${x} ${chartArea.top}V${chartArea.bottom}`));
  context.font = "600 12px system-ui";
  context.textAlign = x < (chartArea.left + chartArea.right) / 2 ? "left" : "right";
  context.fillText(`optimal: ${formatCount(index)}`, x, chartArea.top - 5);
  context.restore();
}

export class Histogram {
  #axisTitle;
  #canvas = createElement("canvas", { role: "img" });
  #scaleCheckbox = createElement("input", { type: "checkbox" });
  #tableBody = createElement("tbody");
  #details;
  #chart = null;
  #counts = [];
  #optimalIndex = null;
  #isFinal = false;

  constructor(container, axisTitle) {
    this.#axisTitle = axisTitle;
    const headings = [axisTitle, "Positions"].map((text) => createElement("th", {}, text));
    const head = createElement("thead", {}, createElement("tr", {}, headings));
    const table = createElement("table", {}, [head, this.#tableBody]);
    this.#details = createElement("details", {}, [
      createElement("summary", {}, "Table"),
      createElement("div", { class: "scroll short", tabindex: 0 }, table),
    ]);
    container.append(
      createElement("div", { class: "chart" }, this.#canvas),
      createElement("label", { class: "scale" }, [this.#scaleCheckbox, " Logarithmic"]),
      this.#details,
    );
    this.#details.addEventListener("toggle", () => this.#updateTable());
    this.#scaleCheckbox.addEventListener("change", () => this.#updateChart());
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => {
      if (this.#chart) this.#updateChart();
    });
  }

  // `optimalIndex` is the bar to mark, if any. Unfinished counts are drawn in gray.
  showCounts(counts, { optimalIndex = null, isFinal }) {
    this.#counts = counts;
    this.#optimalIndex = optimalIndex;
    this.#isFinal = isFinal;
    this.#chart ??= this.#createChart();
    const title = isFinal ? "Histogram" : "Unfinished histogram";
    this.#canvas.ariaLabel = `${title} with ${formatQuantity(counts.length, "bar")}`;
    this.#updateChart();
    this.#updateTable();
  }

  #createChart() {
    const afterDatasetsDraw = (chart) => {
      if (this.#optimalIndex in this.#counts) drawOptimalMark(chart, this.#optimalIndex);
    };
    // The chart's own data is rounded to floating point.
    const label = ({ dataIndex }) => formatQuantity(this.#counts[dataIndex], "position");
    return new Chart(this.#canvas, {
      type: "bar",
      data: { datasets: [{ categoryPercentage: 1 }] },
      options: {
        animation: false,
        maintainAspectRatio: false,
        interaction: { mode: "index", intersect: false },
        layout: { padding: { top: 20 } },
        plugins: { legend: { display: false }, tooltip: { callbacks: { label } } },
      },
      plugins: [{ afterDatasetsDraw }],
    });
  }

  #createScales() {
    const [color, borderColor] = [getColor("--muted"), getColor("--border")];
    const isLogarithmic = this.#scaleCheckbox.checked;
    return {
      x: {
        title: { display: true, text: this.#axisTitle, color },
        grid: { display: false, borderColor },
        ticks: { maxRotation: 0, autoSkipPadding: 24, color },
      },
      y: {
        type: isLogarithmic ? "logarithmic" : "linear",
        // A logarithmic axis starts below 1, so that a count of 1 has a visible bar.
        min: isLogarithmic ? 0.5 : 0,
        grid: { color: borderColor, borderColor },
        ticks: { maxTicksLimit: 7, precision: 0, callback: compactFormat.format, color },
      },
    };
  }

  #updateChart() {
    const color = getColor(this.#isFinal ? "--bar" : "--unfinished-bar");
    const markedColor = getColor("--marked-bar");
    const indices = [...this.#counts.keys()];
    this.#chart.data.labels = indices;
    Object.assign(this.#chart.data.datasets[0], {
      data: this.#counts.map(Number),
      backgroundColor: indices.map((index) => (index === this.#optimalIndex ? markedColor : color)),
      barPercentage: indices.length > 80 ? 1 : 0.85,
    });
    this.#chart.options.scales = this.#createScales();
    this.#chart.update();
  }

  #updateTable() {
    const counts = this.#details.open ? this.#counts : [];
    const formatIndex = (index) =>
      index === this.#optimalIndex ? createElement("strong", {}, `${index} (optimal)`) : index;
    const rows = counts.map((count, index) =>
      createTableRow([formatIndex(index), formatCount(count)]),
    );
    updateChildren(this.#tableBody, rows);
  }
}
