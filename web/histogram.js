// A bar chart of position counts, drawn by Chart.js, and the same values as a table.

import { createElement, formatCount, formatQuantity } from "./dom.js";

const getColor = (name) => getComputedStyle(document.body).getPropertyValue(name);
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact" });

export class Histogram {
  #axisTitle;
  #canvas = createElement("canvas", { role: "img" });
  #scaleCheckbox = createElement("input", { type: "checkbox" });
  #tableBody = createElement("tbody");
  #details;
  #chart = null;
  #counts = [];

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
  }

  // `markedIndex` is the bar to highlight, if any. Unfinished counts are drawn in gray.
  showCounts(counts, { markedIndex = null, isFinal }) {
    this.#counts = counts;
    this.#chart ??= this.#createChart();
    const color = getColor(isFinal ? "--bar" : "--unfinished-bar");
    const markedColor = getColor("--marked-bar");
    this.#chart.data.labels = counts.map((_, index) => index);
    Object.assign(this.#chart.data.datasets[0], {
      data: [...counts],
      backgroundColor: counts.map((_, index) => (index === markedIndex ? markedColor : color)),
      barPercentage: counts.length > 80 ? 1 : 0.85,
    });
    this.#canvas.ariaLabel = `${isFinal ? "Histogram" : "Unfinished histogram"} with ${formatQuantity(counts.length, "bar")}`;
    this.#updateChart();
    this.#updateTable();
  }

  #createChart() {
    Chart.defaults.color = getColor("--muted");
    Chart.defaults.borderColor = getColor("--border");
    const x = {
      title: { display: true, text: this.#axisTitle },
      grid: { display: false },
      ticks: { maxRotation: 0, autoSkipPadding: 24 },
    };
    const y = { ticks: { maxTicksLimit: 7, precision: 0, callback: compactFormat.format } };
    return new Chart(this.#canvas, {
      type: "bar",
      data: { datasets: [{ label: "Positions", categoryPercentage: 1 }] },
      options: {
        animation: false,
        maintainAspectRatio: false,
        interaction: { mode: "index", intersect: false },
        plugins: { legend: { display: false } },
        scales: { x, y },
      },
    });
  }

  #updateChart() {
    const isLogarithmic = this.#scaleCheckbox.checked;
    this.#chart.options.scales.y.type = isLogarithmic ? "logarithmic" : "linear";
    // A logarithmic axis starts below 1, so that a count of 1 has a visible bar.
    this.#chart.options.scales.y.min = isLogarithmic ? 0.5 : 0;
    this.#chart.update();
  }

  #updateTable() {
    this.#tableBody.replaceChildren();
    if (!this.#details.open) return;
    this.#counts.forEach((count, index) => {
      const cells = [index, formatCount(count)].map((text) => createElement("td", {}, text));
      this.#tableBody.append(createElement("tr", {}, cells));
    });
  }
}
