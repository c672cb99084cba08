// The charts. Their time axes count intervals from now.
import { SIZES, count, duration, fromNow, percent, roundDuration, roundStep, size, unitFor } from "./units.js";

const PAST_INTERVALS = 4;
const color = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const leftOut = ({ missing_hosts: hosts }) => (hosts.length > 0 ? ` Hosts left out: ${count(hosts.length)}.` : "");

Object.assign(Chart.defaults, { animation: false, maintainAspectRatio: false });
Chart.defaults.font.family = "system-ui, sans-serif";
Chart.defaults.elements.point.radius = 0;
Chart.defaults.plugins.legend.position = "bottom";
Object.assign(Chart.defaults.plugins.legend.labels, { usePointStyle: true, boxHeight: 8, pointStyleWidth: 20 });

function draw(id, note, { type, data, options }) {
  if (note) document.getElementById(`${id}-note`).textContent = note;
  const chart = Chart.getChart(id) ?? new Chart(id, { type });
  // What the reader hid in the legend stays hidden.
  data.datasets.forEach((dataset, i) => { dataset.hidden = chart.data.datasets[i] && !chart.isDatasetVisible(i); });
  Object.assign(chart, { data, options });
  chart.update();
}

function overTime(interval, until, format, y) {
  const label = (x) => (x === 0 ? "now" : `${x < 0 ? "−" : "+"}${roundDuration(Math.abs(x) * interval)}`);
  return {
    interaction: { mode: "nearest", axis: "x", intersect: false },
    scales: {
      x: { type: "linear", min: -PAST_INTERVALS, max: until, offset: false, grid: { offset: false }, ticks: { stepSize: 1, includeBounds: false, callback: label } },
      y: { beginAtZero: true, ...y, ticks: { maxTicksLimit: 6, callback: format, ...y?.ticks } },
    },
    plugins: {
      legend: { display: until >= 1 },
      tooltip: {
        callbacks: {
          title: ([item]) => fromNow(item.parsed.x * interval),
          label: (item) => `${item.dataset.label}: ${format(item.parsed.y)}`,
        },
      },
    },
  };
}

function drawDemand({ status, past, forecast }) {
  const { interval_s: interval, bin_s: bin } = forecast;
  const { load_bytes_per_s: load, capacity_bytes_per_s: capacity } = status.pool;
  const peak = Math.max(...past.demand, ...forecast.demand) / bin;
  // A pool far above the demand would leave nothing of it to see.
  const showPool = capacity !== null && capacity < 5 * Math.max(peak, load);
  // With room for the top tick, which would otherwise read 1000KiB/s.
  const [unitName, unit] = unitFor(SIZES, 2 * Math.max(peak, load, showPool ? capacity : 0));

  const area = (label, { start, demand }, shade) => ({
    label, backgroundColor: color(shade), borderWidth: 0, fill: true, stepped: true, order: 1, pointStyle: "rect",
    data: demand.map((bytes, i) => ({ x: (start + i * bin - status.time) / interval, y: bytes / bin / unit })),
  });
  const level = (label, rate, shade, borderDash) => ({
    label, borderColor: color(shade), borderWidth: 1.5, borderDash, pointStyle: "line",
    data: [-PAST_INTERVALS, 1].map((x) => ({ x, y: rate / unit })),
  });
  const datasets = [area("Past", past, "past"), area("Forecast", forecast, "future")];
  if (load !== null) datasets.push(level("Average load", load, "ink", [3, 3]));
  if (showPool) datasets.push(level("Pool capacity now", capacity, "problem"));

  const notes = [`Rewrites as first asked for, in steps of ${duration(bin)}.`];
  if (forecast.bytes > 0) notes.push(`The coming peak is ${forecast.peak_over_average.toFixed(2)}× the average.`);
  if (!showPool && capacity !== null) notes.push(`The pool's ${size(capacity)}/s is off the scale.`);
  const options = overTime(interval, 1, (rate) => `${Number(rate.toPrecision(3))}${unitName}/s`);
  draw("demand", notes.join(" ") + leftOut(past), { type: "line", data: { datasets }, options });
}

function drawPhases({ forecast }) {
  const SPOKES = 50;
  const width = forecast.phases.length / SPOKES;
  const spokes = [...Array(SPOKES).keys()];
  const even = sum(forecast.phases) / SPOKES || 1;
  const ring = (bins) => spokes.map((i) => sum(bins.slice(i * width, (i + 1) * width)) / even);
  const datasets = [
    { label: "Next rewrite", data: ring(forecast.triggers), borderColor: color("past"), backgroundColor: `${color("past")}44`, borderWidth: 1.5, pointStyle: "rect" },
    { label: "Steering toward", data: ring(forecast.phases), borderColor: color("ok"), borderWidth: 1.5, fill: false, pointStyle: "line" },
  ];
  const options = {
    interaction: { mode: "index", intersect: false },
    scales: {
      r: {
        min: 0, suggestedMax: 2, grid: { circular: true }, angleLines: { display: false },
        ticks: { maxTicksLimit: 4, precision: 0, showLabelBackdrop: false, z: 1, callback: (times) => `${times}×` },
        pointLabels: { callback: (label, i) => (i % 5 === 0 ? label : "") },
      },
    },
    plugins: { tooltip: { callbacks: { label: (item) => `${item.dataset.label}: ${item.parsed.r.toFixed(2)}× even` } } },
  };
  draw("phases", null, { type: "radar", data: { labels: spokes.map((i) => percent(i / SPOKES)), datasets }, options });
}

function drawSteps({ status, past, forecast }) {
  const interval = forecast.interval_s;
  const ago = (i) => status.time - (past.start + i * past.step_s);
  // The newest step has only begun, so the last interval reaches into one more.
  const last = past.steps.filter((step, i) => ago(i + 1) < interval);
  const lately = (text) => {
    const span = `in the last ${duration(interval)}.`;
    if (last.some((step) => step.rewrites > 0)) return `${text} ${span}${leftOut(past)}`;
    return past.missing_hosts.length > 0 ? `No rewrite is known to have finished ${span}${leftOut(past)}` : `No rewrite finished ${span}`;
  };
  const series = (label, field, shade) => ({
    label, backgroundColor: color(shade), categoryPercentage: 1, barPercentage: 0.85, grouped: false,
    data: past.steps.map((step, i) => ({ x: -ago(i + 0.5) / interval, y: step[field] })),
  });
  const bars = (id, field, shade, format, y, note, more = []) => {
    const until = -ago(past.steps.length) / interval;
    draw(id, note, { type: "bar", data: { datasets: [series(id, field, shade), ...more] }, options: overTime(interval, until, format, y) });
  };
  const waste = sum(last.map((step) => step.waste * step.bytes)) / (sum(last.map((step) => step.bytes)) || 1);
  bars("waste", "waste", "past", percent, { suggestedMax: 0.02 }, lately(`Rewrites came ${percent(waste)} of an interval early`));

  const notes = [lately(`Rewrites came up to ${duration(Math.max(...last.map((step) => step.lateness_s)))} late`)];
  // An outage excuses a rewrite, and a host that is away leads none. The deadline is missed all the same.
  const missed = Math.max(...past.steps.map((step) => step.overdue_s));
  const missedAt = past.steps.findLastIndex((step) => step.overdue_s === missed);
  if (missed > 0) notes.push(`Deleted data stayed on a disk up to ${duration(missed)} past its deadline, ${fromNow(-Math.max(ago(missedAt + 0.5), 1))}.`);
  // A rewrite that is still waiting is in no step.
  const overdue = status.purge.most_late_s;
  if (overdue > 0) notes.push(`A purge that is still waiting is ${duration(overdue)} overdue.`);
  const waiting = { type: "line", label: "overdue now", data: overdue > 0 ? [{ x: 0, y: overdue }] : [], pointRadius: 5, clip: false, backgroundColor: color("problem") };
  const stepSize = roundStep(Math.max(interval / 20, overdue, missed, ...past.steps.map((step) => step.lateness_s)) / 4);
  bars("lateness", "lateness_s", "warning", roundDuration, { suggestedMax: interval / 20, ticks: { stepSize } }, notes.join(" "),
       [series("past its deadline", "overdue_s", "problem"), waiting]);
  bars("refusals", "refusals", "problem", count, { suggestedMax: 4, ticks: { precision: 0 } },
       lately(`${count(sum(last.map((step) => step.refusals)))} retries for ${count(sum(last.map((step) => step.rewrites)))} rewrites`));
}

export function drawCharts(fleet) {
  Object.assign(Chart.defaults, { color: color("soft"), borderColor: color("line") });
  drawDemand(fleet);
  drawPhases(fleet);
  drawSteps(fleet);
}
