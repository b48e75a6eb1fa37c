// Quantities in words.

const grouped = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const time = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const day = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short" });

export const whole = (number) => grouped.format(number);
export const rough = (number) => (number < 99.95 ? number.toFixed(1) : whole(number));
export const count = (number, noun, plural = `${noun}s`) =>
  `${whole(number)} ${number === 1 ? noun : plural}`;
export const percent = (share) => `${Math.floor(100 * share + 1e-9)}%`;
export const sentence = (text) => text[0].toUpperCase() + text.slice(1);
export const isEnded = (run) => ["finished", "failed", "cancelled"].includes(run.state);
/** Where a model allows only one instance, a run computes far ahead of what it has saved. */
const reachedStep = (run) => Math.max(run.saved_step ?? 0, isEnded(run) ? 0 : (run.computed_step ?? 0), 0);
export const progress = (run) => reachedStep(run) / run.steps;

export const isBroken = (run) => run.verdict === "broke a limit";
export const isUnjudged = (run) => run.verdict === "not judged";
/** Its state alone does not say why it has not passed. */
export const isFlagged = (run) => isBroken(run) || isUnjudged(run);
export const toneOf = (run) => (isBroken(run) ? "failed" : isUnjudged(run) ? "stalled" : run.state);
export const value = (each) =>
  typeof each === "number" && !Number.isSafeInteger(each) ? `${+each.toPrecision(6)}` : `${each ?? ""}`;

const NUMBER = /^[-+]?(Infinity|(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?)$/;
const names = new Intl.Collator("en", { numeric: true });

/** Labels come as text, and so do infinities and whole numbers that a double would round. Else NaN. */
export const numberOf = (each) => (typeof each === "number" || NUMBER.test(each) ? Number(each) : NaN);

/** Numbers by size, also at the start of a text such as `1.5 kW`, and then other text by the alphabet. */
export function order(a, b) {
  const [x, y] = [parseFloat(a), parseFloat(b)];
  return x - y || isNaN(x) - isNaN(y) || (x < 0 ? -1 : 1) * names.compare(a, b);
}

export function duration(seconds) {
  if (seconds == null) return "";
  if (seconds <= 0) return "0 s";
  if (seconds < 0.9995) {
    const [scaled, unit] = seconds < 0.0009995 ? [seconds * 1e6, "µs"] : [seconds * 1e3, "ms"];
    return `${scaled < 10 ? +scaled.toPrecision(2) : scaled.toFixed(0)} ${unit}`;
  }
  if (seconds < 99.5) return `${seconds.toFixed(seconds < 9.95 ? 1 : 0)} s`;
  if (seconds < 600) return `${(seconds / 60).toFixed(1)} min`;
  const minutes = Math.round(seconds / 60);
  return minutes < 60
    ? `${minutes} min`
    : `${whole(Math.floor(minutes / 60))} h ${`${minutes % 60}`.padStart(2, "0")} min`;
}

export function size(bytes) {
  const power = Math.min(Math.max(Math.floor(Math.log10(bytes || 1) / 3), 0), 4);
  return `${+(bytes / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** The time of day, with the date unless it is today. */
export function moment(unix_s, dated = false) {
  const date = new Date(Math.min(unix_s, 2 ** 35) * 1000);
  dated ||= date.toDateString() !== new Date().toDateString();
  return `${dated ? `${day.format(date)}, ` : ""}${time.format(date)}`;
}

export function listed(names, most = 4) {
  return (
    names.slice(0, most).join(", ") + (names.length > most ? ` and ${whole(names.length - most)} more` : "")
  );
}
