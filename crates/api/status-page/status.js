// Polls the public endpoints and renders them. All text is set through textContent, because
// region names and error details come from other parties.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const VISIBLE_SLOT_COUNT = 120;
const RATE_PERIOD_MS = 5000;
const MAXIMUM_PERIOD_MS = 300_000;
// The validator keeps the finalization times of this many slots.
const MAX_FETCHED_SLOT_COUNT = 256;
const LAG_THRESHOLD_MS = 2000;
// A refresh that takes longer marks the figures as stale.
const SLOW_REFRESH_MS = 1500;
// A starting validator has heard from its peers after this time.
const CONNECTION_PERIOD_MS = 3000;
const PATH_NAMES = { fast: "fast path", backup: "backup leader", coin: "coin view" };

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => Math.round(value).toLocaleString("en");
const formatLatency = (ms) => (ms === undefined ? "–" : `${formatNumber(ms)} ms`);

class Refusal extends Error {}

// Replacing a node would end the user's selection of its text, so both functions keep what is equal.
function setText(id, text) {
  if (getElement(id).textContent !== String(text)) getElement(id).textContent = text;
}

function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function sendRequest(path) {
  return fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

async function fetchText(path) {
  const response = await sendRequest(path);
  if (!response.ok) throw new Refusal((await response.json()).detail);
  return response.text();
}

async function fetchJson(path) {
  return JSON.parse(await fetchText(path));
}

async function fetchUnreadyReason() {
  const response = await sendRequest("readyz");
  return response.ok ? null : (await response.json()).detail;
}

// A validator that is catching up does not serve its configuration. Its status then names the
// validators, and the last known configuration or the genesis has the rest.
async function fetchConfiguration(known, status) {
  if (status.state === "ready") return fetchJson("v1/configuration");
  const genesis = await fetchJson("v1/genesis");
  const outdated = known?.network_id === genesis.network_id ? known : genesis;
  const indexes = [status, ...status.peers].map(({ validator }) => validator).sort((a, b) => a - b);
  const findValidator = (index) => outdated.validators.find((validator) => validator.index === index);
  return { ...outdated, validators: indexes.map((index) => findValidator(index) ?? { index, region: "unknown region" }) };
}

// Returns the last MAX_FETCHED_SLOT_COUNT summaries. It requests only those after `known`.
async function fetchSummaries(known, { finalized_slot }) {
  const from = Math.max(finalized_slot - MAX_FETCHED_SLOT_COUNT, known.at(-1)?.slot ?? 0) + 1;
  if (from > finalized_slot) return known;
  const text = await fetchText(`v1/block-summaries?from=${from}&to=${finalized_slot}`);
  return [...known, ...text.trimEnd().split("\n").map((line) => JSON.parse(line))].slice(-MAX_FETCHED_SLOT_COUNT);
}

function getPath({ view }) {
  if (view === 0) return "fast";
  return view > configuration.parameters.backup_views ? "coin" : "backup";
}

// Undefined for slots that this process did not finalize recently.
function getLatencyMs({ finality_ms }) {
  return finality_ms;
}

function isUnmeasured(summary) {
  return getLatencyMs(summary) === undefined;
}

function sortLatencies(summaries) {
  return summaries.map(getLatencyMs).filter((ms) => ms !== undefined).sort((a, b) => a - b);
}

function isBlockOverdue(summaries, timeMs) {
  return timeMs - summaries.at(-1)?.timestamp_ms > LAG_THRESHOLD_MS + configuration.parameters.slot_interval_ms;
}

// Uses block timestamps, which fetched slots have too. In a halt the period follows the clock.
function computeTransferRate(summaries, timeMs) {
  if (summaries.length === 0) return 0;
  const endMs = isBlockOverdue(summaries, timeMs) ? timeMs : summaries.at(-1).timestamp_ms;
  const startIndex = Math.max(0, summaries.findLastIndex(({ timestamp_ms }) => timestamp_ms <= endMs - RATE_PERIOD_MS));
  const appliedCount = summaries.slice(startIndex + 1).reduce((sum, summary) => sum + summary.applied_count, 0);
  const intervalMs = configuration.parameters.slot_interval_ms;
  const periodMs = Math.min(endMs - summaries[startIndex].timestamp_ms, RATE_PERIOD_MS + intervalMs);
  return (1000 * appliedCount) / Math.max(periodMs, intervalMs);
}

// A slot that is still open counts with its age, so the figures show a halt while it lasts.
function renderFigures(summaries, { time_ms, stall_ms, max_finality_ms }, isBehind) {
  // The second condition excludes older blocks that this validator fetched after a pause.
  const latencies = sortLatencies(summaries.filter(({ finalized_at_ms, timestamp_ms }) =>
    finalized_at_ms > time_ms - RATE_PERIOD_MS && timestamp_ms > summaries.at(-1).timestamp_ms - RATE_PERIOD_MS));
  const medianMs = latencies[Math.floor(latencies.length / 2)];
  // The page can still have latencies from before the validator's restart, which its maximum lacks.
  const measured = new Map([...measuredSummaries, ...summaries].map((summary) => [summary.slot, summary]));
  measuredSummaries = [...measured.values()].filter(({ finalized_at_ms }) => finalized_at_ms > time_ms - MAXIMUM_PERIOD_MS);
  const chartMaximumMs = sortLatencies(measuredSummaries).at(-1);
  const maximumMs = chartMaximumMs > (max_finality_ms ?? 0) ? chartMaximumMs : max_finality_ms;
  const ongoing = `over ${formatLatency(stall_ms)}`;
  const figures = {
    "transfer-rate": formatNumber(computeTransferRate(summaries, time_ms)),
    "latency-median": medianMs === undefined ? ongoing : formatLatency(medianMs),
    "latency-maximum": maximumMs >= stall_ms - LAG_THRESHOLD_MS ? formatLatency(maximumMs) : ongoing,
  };
  for (const [id, text] of Object.entries(figures)) setText(id, isBehind ? "–" : text);
}

function renderSlots() {
  const visible = summaries.slice(-VISIBLE_SLOT_COUNT);
  const selected = visible.find((summary) => summary.slot === selectedSlot) ?? visible.at(-1);
  const axisMaximumMs = Math.max(1, Math.ceil((sortLatencies(visible).at(-1) ?? 0) / 100)) * 100;
  const createBar = (summary) => {
    const bar = createElement("li", { className: getPath(summary), onclick: () => selectSlot(summary.slot) });
    bar.classList.toggle("selected", summary === selected);
    if (isUnmeasured(summary)) bar.classList.add("unmeasured");
    else bar.style.height = `${(100 * getLatencyMs(summary)) / axisMaximumMs}%`;
    return bar;
  };
  getElement("slots").replaceChildren(...visible.map(createBar));
  for (const path of Object.keys(PATH_NAMES)) {
    setText(`${path}-count`, visible.filter((summary) => getPath(summary) === path).length);
  }
  getElement("unmeasured-legend").hidden = !visible.some(isUnmeasured);
  const hasLatencies = !visible.every(isUnmeasured);
  setText("axis-maximum", formatLatency(hasLatencies ? axisMaximumMs : undefined));
  setText("axis-middle", formatLatency(hasLatencies ? axisMaximumMs / 2 : undefined));
  if (selected === undefined) return;
  Object.assign(getElement("slot-selector"), { min: visible[0].slot, max: visible.at(-1).slot, value: selected.slot });
  setText("first-slot", `Slot ${formatNumber(visible[0].slot)}`);
  setText("last-slot", `Slot ${formatNumber(visible.at(-1).slot)}`);
  const latency = isUnmeasured(selected) ? "latency not measured" : formatLatency(getLatencyMs(selected));
  setText("slot-details", `Slot ${formatNumber(selected.slot)}: ${PATH_NAMES[getPath(selected)]}, ` +
    `${latency}, ${formatNumber(selected.applied_count)} transfers, proposer ${selected.proposer}`);
}

// Selecting the newest slot follows the chain again.
function selectSlot(slot) {
  selectedSlot = slot === summaries.at(-1)?.slot ? undefined : slot;
  renderSlots();
}

// Returns whether a quorum votes.
function renderValidators(configuration, status) {
  const { health } = status;
  const peers = new Map(status.peers.map((peer) => [peer.validator, peer]));
  peers.set(status.validator, { finalized_slot: status.finalized_slot, connected: true });
  const tipSlot = Math.max(status.finalized_slot, health.network_slot);
  const describeFailure = (index) => {
    if (health.banned.includes(index)) return "banned";
    if (health.duplicate_key.includes(index)) return "duplicate";
    if (!peers.get(index)?.connected) return "offline";
    return health.unresponsive.includes(index) ? "no votes" : undefined;
  };
  const createCell = ({ index }) => {
    const [failure, finalizedSlot] = [describeFailure(index), peers.get(index)?.finalized_slot ?? null];
    const lag = finalizedSlot === null ? null : Math.max(0, tipSlot - finalizedSlot);
    const isCurrent = lag !== null && lag * configuration.parameters.slot_interval_ms <= LAG_THRESHOLD_MS;
    const state = failure ? "failed" : isCurrent ? "current" : "lagging";
    const properties = { id: `validator-${index}`, className: index === status.validator ? `${state} own` : state };
    return createElement("li", properties, createElement("b", {}, `#${index}`), failure ?? `lag ${lag ?? "?"}`);
  };
  const regions = Map.groupBy(configuration.validators, (validator) => validator.region);
  updateChildren(getElement("regions"), [...regions].map(([region, validators]) => createElement(
    "div", {}, createElement("h3", {}, region), createElement("ul", {}, ...validators.map(createCell)),
  )));
  const respondingCount = configuration.validators.filter(({ index }) => !describeFailure(index)).length;
  setText("responding-count", `${respondingCount} of ${configuration.validators.length}`);
  return 3 * respondingCount > 2 * configuration.validators.length;
}

function renderIdentity(configuration, status) {
  const own = configuration.validators.find(({ index }) => index === status.validator);
  const { observer } = status;
  role = observer ? "observer" : "validator";
  setText("role", role);
  document.title = observer ? `Delmora observer ${observer.name}` : `Delmora validator ${status.validator}`;
  const detail = observer ? `lag ${formatLatency(observer.lag_ms)}` : own?.region ?? "not in the validator set";
  setText("title", `${document.title} · ${detail}`);
  getElement("validators").style.display = getElement("responding").style.display = observer ? "none" : "";
  setText("network", `Network ${configuration.network_id}`);
  setText("finalized-slot", formatNumber(status.finalized_slot));
}

function renderHealth(className, text, warnings) {
  getElement("health").className = className;
  setText("health", text);
  updateChildren(getElement("warnings"), warnings.map((warning) => createElement("li", {}, warning)));
}

function renderStalePage(className, cause) {
  renderHealth(className, `${cause} since ${lastContact.toLocaleTimeString()}. The figures are from then.`, []);
  document.body.className = "stale";
}

async function refreshPage() {
  const startMs = performance.now();
  const status = await fetchJson("v1/status");
  const previousNetworkId = configuration?.network_id;
  configuration = await fetchConfiguration(configuration, status);
  const unreadyReason = await fetchUnreadyReason();
  const { warnings, network_slot, time_ms } = status.health;
  const lagMs = (network_slot - status.finalized_slot) * configuration.parameters.slot_interval_ms;
  const isLagging = lagMs > LAG_THRESHOLD_MS;
  const isBehind = status.state !== "ready" || isLagging;
  // The address may serve another network after a restart.
  if (previousNetworkId !== configuration.network_id) [summaries, measuredSummaries] = [[], []];
  let summaryError;
  try {
    if (!isLagging) summaries = await fetchSummaries(summaries, status);
  } catch (error) {
    summaryError = error;
  }
  renderIdentity(configuration, status);
  renderSlots();
  if (status.state !== "ready" && status.health.stall_ms < CONNECTION_PERIOD_MS &&
    3 * status.health.unresponsive.length > 2 * status.peers.length) {
    getElement("regions").replaceChildren();
    setText("responding-count", "–");
    renderFigures(summaries, status.health, true);
    renderHealth("degraded", "Starting: connecting to the other validators", []);
    document.body.className = "behind";
    return;
  }
  // An observer has no links to the validators.
  const hasQuorum = status.observer !== undefined || renderValidators(configuration, status);
  renderFigures(summaries, status.health, isBehind || (summaries.at(-1)?.slot ?? 0) < status.finalized_slot);
  // After a pause, `network_slot` is as old as the last block, and `status` can precede the pause.
  const isDelayed = isBlockOverdue(summaries, time_ms);
  const refreshMs = performance.now() - startMs;
  if (unreadyReason !== null) renderHealth("unhealthy", `Not ready: ${unreadyReason}`, warnings);
  else if (!hasQuorum) renderHealth("unhealthy", "No quorum", warnings);
  else if (isBehind) renderHealth("degraded", `Catching up: ${formatNumber(lagMs / 1000)} s behind the network`, warnings);
  else if (summaryError) renderHealth("degraded", `Recent slots are unavailable: ${summaryError.message}`, warnings);
  else if (isDelayed) renderHealth("degraded", `Delayed: the last block is ${formatNumber((time_ms - summaries.at(-1).timestamp_ms) / 1000)} s old`, warnings);
  else if (refreshMs > SLOW_REFRESH_MS) renderHealth("degraded", `Slow response: the figures are up to ${formatNumber(refreshMs / 1000)} s old`, warnings);
  else if (warnings.length > 0) renderHealth("degraded", "Ready, with warnings", warnings);
  else renderHealth("healthy", "Ready", warnings);
  document.body.className = isBehind ? "behind" : "";
}

let configuration;
let summaries = [];
// Those of the last MAXIMUM_PERIOD_MS.
let measuredSummaries = [];
let role = "server";
let selectedSlot;
let lastContact = new Date();
getElement("slot-selector").addEventListener("input", ({ target }) => selectSlot(target.valueAsNumber));
for (;;) {
  // A page that already shows a failure keeps its message.
  const timer = getElement("health").className === "unhealthy" ? undefined :
    setTimeout(renderStalePage, SLOW_REFRESH_MS, "degraded", `Waiting for this ${role}`);
  try {
    await refreshPage();
    lastContact = new Date();
  } catch (error) {
    const cause = error instanceof Refusal ? `The ${role} refuses requests (${error.message})` : `No contact with this ${role}`;
    renderStalePage("unhealthy", cause);
  }
  clearTimeout(timer);
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
