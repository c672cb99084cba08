// Fills in the page and keeps it current.
import { drawCharts } from "./charts.js";
import { element, fill, rows } from "./elements.js";
import { count, duration, fromNow, percent, size } from "./units.js";

const REFRESH_MS = 2000;
// A server that takes longer is called silent, and in the end asked again.
const SILENCE_MS = 8000;
const GIVE_UP_MS = 60000;
const TONES = {
  serving: "ok", up: "ok", kept: "ok",
  "at quota": "warning", degraded: "warning", draining: "warning", "catching up": "warning", "at risk": "warning", dropped: "warning",
  unavailable: "problem", damaged: "problem", slowed: "problem", late: "problem", down: "problem",
};

const byId = (id) => document.getElementById(id);
let chosen = null;  // The database being explained.
let page = 0;
let listing = 0;  // Names the order that the first page was cut from.
let watching = null;  // The request for the busiest tenants, while there is one.
let expiry = null;  // Greys the figures out, unless newer ones come first.

const known = (figure, format) => (figure === null ? "unknown" : format(figure));

function purgedThrough({ purge_age_s: age, last_proved_age_s: provedAge }) {
  if (age !== null) return fromNow(-age);
  return provedAge === null ? "unknown" : `unknown (last proved: ${fromNow(-provedAge)})`;
}
const badge = (state) => element("span", { className: `state ${TONES[state]}` }, state);

async function get(path, query = {}) {
  const signal = AbortSignal.timeout(GIVE_UP_MS);
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, { signal }).catch(() => {
    if (signal.aborted) throw new Error("`neap dashboard` does not answer");
    throw new Error(navigator.onLine ? "`neap dashboard` has stopped, or the way to it is cut" : "this browser is offline");
  });
  if (response.status === 403) throw new Error("`neap dashboard` has been started again; open its new link");
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function showTiles({ status, headlines }) {
  const { databases, purge, pool, hosts } = status;
  const said = Object.fromEntries(headlines);
  const worst = (problem, warning) => (problem ? "problem" : warning ? "warning" : "ok");
  const tiles = [
    ["Serving", `${count(databases.serving)} / ${count(databases.total)}`, said.Databases,
     worst(databases.serving < databases.total || !databases.complete || databases.damaged.length > 0,
           databases.degraded + databases.slowed.length + databases.at_quota.length > 0)],
    ["Purge deadlines", purge.state, said.Purge, TONES[purge.state]],
    said["Catch-up"] && ["Catch-up ends", purge.catch_up_ends ? fromNow(Math.max(purge.catch_up_ends - status.time, 1)) : "not in sight",
                         said["Catch-up"], worst(!purge.catch_up_ends, true)],
    ["Pool", pool.up === 0 ? "down" : pool.paused ? "paused" : pool.fullness === null ? `${count(pool.up)} up` : `${Math.round(100 * pool.fullness)}% full`,
     `${said.Pool.replace(/^\d+% full: /, "")}; workers: ${said.Workers}`, worst(pool.up === 0 || pool.fullness >= 1, pool.paused || pool.up < pool.workers)],
    ["Hosts up", `${count(hosts.up)} / ${count(hosts.total)}`, `catalog: ${said.Catalog}`, worst(hosts.up < hosts.total || status.catalog !== "ok")],
  ];
  fill(byId("tiles"), tiles.filter(Boolean).map(([title, figure, detail, tone]) =>
    element("div", { className: `tile ${tone}` }, element("h2", {}, title), element("strong", {}, figure), element("p", {}, detail))));
}

function findingItems(findings) {
  return findings.map(({ severity, what, remedy, names }) =>
    element("li", { className: severity }, what, names.length > 1 ? ` Likewise ${count(names.length - 1)} more.` : "", element("small", {}, remedy)));
}

function showHosts(hosts) {
  const used = (host) => 1 - host.disk_free_bytes / host.disk_bytes || 0;
  const order = (a, b) => a.up - b.up || a.name.localeCompare(b.name, "en", { numeric: true });
  const figures = (host) => [
    count(host.primaries), count(host.replicas),
    element("span", { title: `${size(host.disk_free_bytes)} free` }, element("meter", { value: used(host), high: 0.9 }), percent(used(host))),
    duration(host.fsync_s), duration(host.uptime_s),
  ];
  byId("hosts-note").textContent = `${count(hosts.length)} in all; any that are down come first.`;
  fill(byId("hosts"), rows(["Host", "State", "Zone", "Leads", "Holds", "Disk used", "fsync", "Up for"], hosts.sort(order).map((host) =>
    [host.name, badge(!host.up ? "down" : host.draining ? "draining" : "up"), host.zone || "–", ...(host.up ? figures(host) : Array(5).fill("–"))])));
  const option = (value, label) => element("option", { value, data: { key: value } }, label);
  const picked = byId("host").value;
  fill(byId("host"), [option("", "On any host"), ...hosts.map((host) => option(host.name, host.name))]);
  byId("host").value = hosts.some((host) => host.name === picked) ? picked : "";
}

// The hosts watch for a second, so the rest of the page does not wait for this.
async function showTop() {
  const { databases = [], missing_hosts: missing = [], error } = await get("top").catch((why) => ({ error: why }));
  const p99 = (seconds) => (seconds === null ? "–" : duration(seconds));
  const note = databases.length > 0 ? "In the last second, by the processor time that they took." : "No tenant is connected.";
  byId("top-note").textContent = error ? `Unknown: ${error.message}` : note + (missing.length > 0 ? ` Hosts that are left out, for lack of an answer: ${count(missing.length)}.` : "");
  fill(byId("top"), rows(["Tenant", "Requests/s", "In/s", "Out/s", "CPU", "Connections", "Refusals/s", "Read p99", "Write p99"], databases.map((one) => [
    one.name, count(Math.round(one.requests_per_s)), size(one.received_bytes_per_s), size(one.sent_bytes_per_s), percent(one.cpu_cores),
    count(one.connections), count(Math.round(one.refusals_per_s)), p99(one.read_p99_s), p99(one.write_p99_s),
  ])));
}

async function showWhy() {
  const name = chosen;
  byId("why").hidden = name === null;
  if (name === null) return;
  const why = await get("why", { name }).catch((error) => ({ findings: [{ severity: "problem", what: error.message, remedy: "", names: [] }], families: [] }));
  if (name !== chosen) return;
  const families = why.families.map((family) =>
    [family.name, size(family.bytes), family.phase.toFixed(3), family.next_rewrite ? fromNow(family.next_rewrite - why.time) : "–", family.why]);
  fill(byId("why"), [
    element("div", { className: "heading" }, element("h3", {}, name), element("button", {}, "Close")),
    element("ul", { className: "findings" }, ...findingItems(why.findings)),
    element("table", { hidden: families.length === 0 }, ...rows(["Family", "In files", "Phase", "Next rewrite", "Why then"], families)),
  ]);
}

async function choose(name) {
  chosen = name;
  await showWhy();
  if (name === null) return;
  byId("why").focus({ preventScroll: true });
  byId("why").scrollIntoView({ block: "nearest" });
}

const filters = () => ({ name: byId("search").value.trim(), state: byId("state").value, host: byId("host").value, page });

async function showDatabases() {
  const asked = filters();
  const found = await get("search", { ...asked, listing });
  if (JSON.stringify(asked) !== JSON.stringify(filters())) return;
  const { matches, first, last, databases } = found;
  ({ page, listing } = found);
  byId("previous").disabled = first === 0;
  byId("next").disabled = last === matches;
  byId("matches").textContent = matches === 0 ? `No database matches${asked.name && ` “${asked.name}”`}.`
    : `${matches > last - first ? `${count(first + 1)} to ` : ""}${count(last)} of ${count(matches)}: those in trouble, then the largest. Choose one to see why.`;
  fill(byId("databases"), rows(["Database", "State", "Primary", "Size", "Purged through"], databases.map((database) => [
    element("button", {}, database.name),
    badge(database.state), database.primary, known(database.bytes, size), purgedThrough(database),
  ])));
}

function turnTo(number) {
  page = number;
  showDatabases().catch(showError);
}

async function openMatch() {
  const { name } = filters();
  const { matches, databases } = await get("search", { name });
  const same = (database) => database.name.toLowerCase() === name.toLowerCase();
  const match = databases.find((database) => database.name === name) ?? databases.find((database) => matches === 1 || same(database));
  if (match) await choose(match.name);
}

// Old figures must not pass for current ones.
function showError(error) {
  Object.assign(byId("error"), { hidden: !error, textContent: error ? `These figures are not current: ${error.message}` : "" });
  document.body.classList.toggle("stale", Boolean(error));
}

async function refresh() {
  const fleet = await get("fleet");
  const old = new Error("the cluster is slow to answer");
  const until = performance.now() + 1000 * fleet.current_for_s;
  clearTimeout(expiry);
  expiry = setTimeout(() => byId("error").hidden && showError(old), until - performance.now());
  watching ??= showTop().finally(() => { watching = null; });
  showTiles(fleet);
  drawCharts(fleet);
  showHosts(fleet.hosts);
  fill(byId("findings"), fleet.findings.length > 0 ? findingItems(fleet.findings) : [element("li", { className: "ok" }, "It finds nothing wrong.")]);
  await Promise.all([showDatabases(), showWhy()]);
  byId("updated").textContent = `As of ${new Date(1000 * fleet.status.time).toLocaleString()}`;
  if (performance.now() >= until) throw old;
}

for (const id of ["search", "state", "host"]) byId(id).addEventListener("input", () => turnTo(0));
byId("search").addEventListener("keydown", ({ key }) => key === "Enter" && openMatch().catch(showError));
byId("previous").addEventListener("click", () => turnTo(page - 1));
byId("next").addEventListener("click", () => turnTo(page + 1));
byId("databases").addEventListener("click", ({ target }) => target.matches("button") && choose(target.textContent));
byId("why").addEventListener("click", ({ target }) => target.matches("button") && choose(null));
for (;;) {
  const silence = setTimeout(() => showError(new Error("`neap dashboard` does not answer")), SILENCE_MS);
  if (!document.hidden) await refresh().then(() => showError(null), showError);
  clearTimeout(silence);
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
