// Drawing lanes of signals over a shared axis of steps.

import { colour, paper } from "./dom.js";

export const LEFT_PX = 76;
export const RIGHT_PX = 20;
const MARGIN_PX = 8;

/** Round values between two ends, each with its label. */
export function ticks(low, high, wanted) {
  const raw = high / wanted - low / wanted || 1;
  const power = Math.floor(Math.log10(raw));
  const gap = [1, 2, 5, 10].map((factor) => factor * 10 ** power).find((each) => each >= raw);
  const last = Math.floor(Math.log10(gap) + 1e-9);
  const first = Math.floor(Math.log10(Math.max(Math.abs(low), Math.abs(high), gap)));
  const plain = first < 7 && (first > -4 || last > -6);
  const label = (value) =>
    plain ? value.toFixed(Math.max(-last, 0)) : value ? value.toExponential(Math.min(first - last, 15)) : "0";
  const start = Math.ceil(low / gap);
  const values = Array.from({ length: wanted + 2 }, (_, index) => (start + index) * gap + 0);
  return values.filter((value) => value <= high).map((value) => [value, label(value)]);
}

const across =
  ({ first, last }, width) =>
  (step) =>
    LEFT_PX + ((step - first) / (last - first)) * (width - LEFT_PX - RIGHT_PX);
const timeTicks = (view, width) =>
  ticks(view.first * view.step_s, view.last * view.step_s, Math.max(Math.floor(width / 85), 2));

/** The step at the middle of a point. `scale` turns a baseline's steps into this run's. */
const stepOf = (trace, index) =>
  trace.scale * Math.min(trace.first_step + index * trace.stride + (trace.stride - 1) / 2, trace.last_step);
export const indexAt = (trace, step) =>
  Math.floor((Math.round(step / trace.scale) - trace.first_step) / trace.stride);

function visible(trace, view) {
  return [
    Math.max(indexAt(trace, view.first) - 1, 0),
    Math.min(indexAt(trace, view.last) + 2, trace.low.length),
  ];
}

function extent(traces, view) {
  let [low, high] = [Infinity, -Infinity];
  for (const trace of traces) {
    const [start, end] = visible(trace, view);
    for (let index = start; index < end; index++) {
      for (const value of [trace.low[index], trace.high?.[index]]) {
        if (value != null) [low, high] = [Math.min(low, value), Math.max(high, value)]; // an infinity is null
      }
    }
  }
  if (low > high) return [0, 1];
  const flat = high - low <= Math.abs(high) * 1e-13 + 1e-300;
  const room = flat ? Math.abs(high) * 0.01 || 1 : high * 0.04 - low * 0.04;
  return [Math.max(low - room, -Number.MAX_VALUE), Math.min(high + room, Number.MAX_VALUE)];
}

function drawTrace(pen, trace, view, x, y) {
  const [start, end] = visible(trace, view);
  const dots = !trace.high && x(trace.scale) - x(0) > 7;
  let before = null;
  pen.strokeStyle = pen.fillStyle = colour("tone", trace.tone);
  pen.globalAlpha = trace.baseline ? 0.4 : 1;
  pen.setLineDash(trace.baseline && !trace.high ? [4, 3] : []);
  pen.beginPath();
  for (let index = start; index < end; index++) {
    const at = x(stepOf(trace, index));
    const ends = trace.high ? [trace.low[index], trace.high[index]] : [trace.low[index]];
    if (before !== null && Math.abs(ends.at(-1) - before) < Math.abs(ends[0] - before)) ends.reverse();
    for (const value of ends) {
      if (value !== null && before === null) pen.moveTo(at, y(value));
      if (value !== null && before !== null && trace.discrete) pen.lineTo(at, y(before));
      if (value !== null) pen.lineTo(at, y(value));
      if (value !== null && (dots || end - start === 1)) pen.fillRect(at - 1.5, y(value) - 1.5, 3, 3);
      before = value;
    }
  }
  pen.stroke();
}

/** `view` has `first`, `last`, `step_s` and `saved`, and may have a `cursor` and a `brush`, all in steps. */
export function drawLane(canvas, traces, view) {
  const { pen, width, height } = paper(canvas);
  const [low, high] = extent(traces, view);
  const x = across(view, width);
  const y = (value) => MARGIN_PX + ((high / 2 - value / 2) / (high / 2 - low / 2)) * (height - 2 * MARGIN_PX);
  const [inner, tall] = [width - LEFT_PX - RIGHT_PX, height - MARGIN_PX];
  const unsaved = Math.max(x(view.saved), LEFT_PX);
  pen.fillStyle = colour("hover");
  pen.fillRect(unsaved, MARGIN_PX / 2, Math.max(LEFT_PX + inner - unsaved, 0), tall);
  [pen.textAlign, pen.textBaseline] = ["right", "middle"];
  const levels = ticks(low, high, Math.min(Math.max(Math.round(height / 28), 3), 9));
  for (const [value, label] of levels) {
    if (traces.length && traces.every((trace) => trace.discrete) && !Number.isInteger(value)) continue;
    pen.fillStyle = colour("well");
    pen.fillRect(LEFT_PX, Math.round(y(value)), inner, 1);
    pen.fillStyle = colour("dim");
    if (traces.some((trace) => trace.low.length)) pen.fillText(label, LEFT_PX - 8, y(value), LEFT_PX - 10);
  }
  pen.fillStyle = colour("well");
  for (const [time_s] of timeTicks(view, width))
    pen.fillRect(Math.round(x(time_s / view.step_s)), MARGIN_PX / 2, 1, tall);
  pen.strokeStyle = colour("line");
  pen.strokeRect(LEFT_PX + 0.5, MARGIN_PX / 2 + 0.5, inner, tall - 1);
  pen.beginPath();
  pen.rect(LEFT_PX, 0, inner + 1, height);
  pen.clip();
  [pen.lineWidth, pen.lineJoin] = [1.4, "round"];
  for (const trace of traces) drawTrace(pen, trace, view, x, y);
  [pen.fillStyle, pen.globalAlpha] = [colour("dim"), 0.8];
  if (view.cursor != null) pen.fillRect(Math.round(x(view.cursor)), 0, 1, height);
  [pen.fillStyle, pen.globalAlpha] = [colour("running"), 0.15];
  if (view.brush) pen.fillRect(x(view.brush[0]), 0, x(view.brush[1]) - x(view.brush[0]), height);
}

/** `lanes_px` is the lanes' width, which a scroll bar makes less than the axis's own. */
export function drawAxis(canvas, view, lanes_px) {
  const { pen } = paper(canvas);
  const x = across(view, lanes_px);
  [pen.fillStyle, pen.textAlign] = [colour("dim"), "center"];
  for (const [time_s, label] of timeTicks(view, lanes_px)) pen.fillText(label, x(time_s / view.step_s), 14);
  pen.textAlign = "left";
  pen.fillText("time [s]", 14, 14);
}
