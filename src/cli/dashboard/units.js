// Numbers as `neap` prints them.

const brief = (number) => String(Number(number.toPrecision(number >= 1000 ? 4 : 3)));

export const SIZES = [["PiB", 2 ** 50], ["TiB", 2 ** 40], ["GiB", 2 ** 30], ["MiB", 2 ** 20], ["KiB", 2 ** 10], ["B", 1]];
const DURATIONS = [["d", 86400], ["h", 3600], ["m", 60], ["s", 1], ["ms", 0.001]];

export const unitFor = (units, value) => units.find(([, unit]) => value >= unit) ?? units.at(-1);

function inUnits(units, value) {
  const [name, unit] = unitFor(units, value);
  return value === 0 ? "0" : brief(value / unit) + name;
}

export const size = (bytes) => inUnits(SIZES, bytes);
export const duration = (seconds) => inUnits(DURATIONS, seconds);
export const percent = (share) => `${brief(100 * share)}%`;
export const count = (number) => number.toLocaleString("en");
export const fromNow = (seconds) => (seconds > 0 ? `in ${duration(seconds)}` : `${duration(-seconds)} ago`);
