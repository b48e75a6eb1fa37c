// Fetching a file. A broker may take minutes to make one, so silence alone does not show that it is gone.

import { Refusal, ask, session } from "./data.js";

const PREPARING_MS = 600_000;
const QUIET_MS = 2000;
const STALLED_MS = 20_000;
const TRIES = 3;

const broker = async (signal) => (await session(signal)).broker;

async function attempt(query, signal) {
  const first = await broker(signal);
  const silent = new AbortController();
  let [heard, arriving] = [performance.now(), false];
  const watch = setInterval(async () => {
    const since = heard;
    if (performance.now() - since < QUIET_MS) return;
    const stalled = arriving && performance.now() - since > STALLED_MS;
    if ((stalled || (await broker(signal).catch(() => null)) !== first) && since === heard) silent.abort();
  }, QUIET_MS);
  try {
    const response = await ask("download", query, AbortSignal.any([signal, silent.signal]), PREPARING_MS);
    const name = decodeURIComponent(response.headers.get("Content-Disposition").split("''")[1]);
    const [reader, pieces] = [response.body.getReader(), []];
    for (;;) {
      [heard, arriving] = [performance.now(), true];
      const { done, value } = await reader.read();
      if (done) return new File(pieces, name);
      pieces.push(value);
    }
  } catch (error) {
    throw silent.signal.aborted ? new Error(`${first} stopped answering`) : error;
  } finally {
    clearInterval(watch);
  }
}

/** The file, from another broker if the first goes silent. `retrying` is told why. */
export async function fetchFile(query, signal, retrying) {
  for (let tries = 1; ; tries++) {
    try {
      return await attempt(query, signal);
    } catch (error) {
      if (error instanceof Refusal || signal.aborted || tries === TRIES) throw error;
      retrying(error.message);
    }
  }
}
