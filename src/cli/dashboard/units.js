// Numbers as `neap` prints them.

const brief = (number) => String(Number(number.toPrecision(number >= 1000 ? 4 : 3)));

export const SIZES = [["PiB", 2 ** 50], ["TiB", 2 ** 40], ["GiB", 2 ** 30], ["MiB", 2 ** 20], ["KiB", 2 ** 10], ["B", 1]];
const DURATIONS = [["d", 86400], ["h", 3600], ["m", 60], ["s", 1], ["ms", 0.001]];

export const unitFor = (units, value) => units.find(([, unit]) => value >= unit) ?? units.at(-1);

function inUnits(units, value) {
  const [name, unit] = unitFor(units, value);
  return value === 0 ? "0" : brief(value / unit) + name;
}

// For an axis, where "1m40s" reads better than "1.67m".
export function roundDuration(seconds) {
  const [name, unit] = unitFor(DURATIONS, seconds);
  const whole = Math.floor(seconds / unit + 1e-9);
  const rest = seconds - whole * unit;
  return unit < 60 || rest < 0.5 ? duration(seconds) : whole + name + duration(rest);
}

const ROUND_SECONDS = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200];
// A step between ticks that is at least so long.
export const roundStep = (seconds) => ROUND_SECONDS.find((step) => step >= seconds) ?? 86400 * Math.ceil(seconds / 86400);

export const size = (bytes) => inUnits(SIZES, bytes);
export const duration = (seconds) => inUnits(DURATIONS, seconds);
export const percent = (share) => `${brief(100 * share)}%`;
export const count = (number) => number.toLocaleString("en");
export const fromNow = (seconds) => (seconds > 0 ? `in ${duration(seconds)}` : `${duration(-seconds)} ago`);
