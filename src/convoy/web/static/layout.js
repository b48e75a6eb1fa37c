// Places a coupling graph in layers from top to bottom (Sugiyama's method). Each loop gets layers of its own.

const GAP_PX = 44;
const BEND_PX = 4;
const LAYER_GAP_PX = 40;
const BAND_PX = 14;
const SWEEPS = 12;
const mean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;

/**
 * A loop has no direction, so its edges may point up or down. It grows from its busiest node, and each node
 * takes the layer nearest its neighbours that holds none of them. Gives each node's depth, from 0.
 */
function loopDepths(nodes, neighbours) {
  const depths = new Map();
  const widest = Math.max(4, Math.ceil(Math.sqrt(nodes.length)));
  const placed = (node) => neighbours.get(node).filter((other) => depths.has(other));
  const urgency = (node) => 1000 * placed(node).length + neighbours.get(node).length;
  for (const left = new Set(nodes); left.size;) {
    const node = [...left].reduce((a, b) => (urgency(b) > urgency(a) ? b : a));
    const [near, taken] = [placed(node).map((other) => depths.get(other)), [...depths.values()]];
    const crowd = (depth) => taken.filter((other) => other === depth).length;
    const cost = (depth) => near.reduce((sum, other) => sum + Math.abs(other - depth), crowd(depth) / widest);
    const choices = [...new Set([0, ...taken.flatMap((depth) => [depth + 1, depth - 1])])];
    const free = choices.filter((depth) => !near.includes(depth) && crowd(depth) < widest);
    depths.set(
      node,
      free.reduce((a, b) => (cost(b) < cost(a) ? b : a)),
    );
    left.delete(node);
  }
  // The end that the earlier stages feed goes on top.
  const fed = nodes.filter((node) => neighbours.get(node).some((other) => other.layer !== undefined));
  const [low, high] = [Math.min(...depths.values()), Math.max(...depths.values())];
  const flipped = mean(fed.map((node) => depths.get(node))) > (low + high) / 2;
  return new Map([...depths].map(([node, depth]) => [node, flipped ? high - depth : depth - low]));
}

function assignLayers(stages, edges) {
  const neighbours = new Map(stages.flat().map((node) => [node, []]));
  for (const { from, to } of edges) (neighbours.get(from).push(to), neighbours.get(to).push(from));
  const bands = [];
  let deepest = -1;
  for (const nodes of stages) {
    if (nodes.length > 1) {
      const top = deepest + 1;
      for (const [node, depth] of loopDepths(nodes, neighbours)) node.layer = top + depth;
      bands.push({ nodes, top, bottom: Math.max(...nodes.map((node) => node.layer)) });
    } else {
      const [node] = nodes;
      node.layer = Math.max(-1, ...neighbours.get(node).map((other) => other.layer ?? -1)) + 1;
      for (const { top, bottom } of bands)
        if (node.layer >= top && node.layer <= bottom) node.layer = bottom + 1;
    }
    deepest = Math.max(deepest, ...nodes.map((node) => node.layer));
  }
  return bands;
}

/** Moves each point towards its neighbours, in the layer's order and without overlap. */
function settle(layer, goals) {
  const apart = (a, b) => (a.width + b.width) / 2 + (a.height && b.height ? GAP_PX : GAP_PX / 3);
  const [rightwards, leftwards] = [[...goals], [...goals]];
  for (let i = 1; i < layer.length; i++)
    rightwards[i] = Math.max(goals[i], rightwards[i - 1] + apart(layer[i - 1], layer[i]));
  for (let i = layer.length - 2; i >= 0; i--)
    leftwards[i] = Math.min(goals[i], leftwards[i + 1] - apart(layer[i], layer[i + 1]));
  layer.forEach((point, index) => (point.x = (rightwards[index] + leftwards[index]) / 2));
}

/** Gives an edge's ends their own places along a node's side. */
function spreadPorts(ends) {
  for (const [node, own] of Map.groupBy(ends, (end) => end.node)) {
    own.sort((a, b) => a.towards.x - b.towards.x);
    const gap = Math.min(18, (node.width - 20) / own.length);
    own.forEach((end, index) => (end.x = node.x + (index - (own.length - 1) / 2) * gap));
  }
}

/**
 * `stages` are lists of nodes with a `width` and a `height`; no edge leads to an earlier stage. Each node
 * gets its middle `x` and top `y`, and each edge its `points` from top to bottom, and `rises` if it points up.
 */
export function layOut(stages, edges) {
  const bands = assignLayers(stages, edges);
  const layers = [];
  const add = (point) => (
    (layers[point.layer] ??= []).push(Object.assign(point, { above: [], below: [] })),
    point
  );
  stages.flat().forEach(add);
  for (const edge of edges) {
    edge.rises = edge.from.layer > edge.to.layer;
    const [top, bottom] = edge.rises ? [edge.to, edge.from] : [edge.from, edge.to];
    const bends = Array.from({ length: bottom.layer - top.layer - 1 }, (_, index) =>
      add({ layer: top.layer + index + 1, width: BEND_PX, height: 0 }),
    );
    edge.chain = [top, ...bends, bottom];
    edge.chain
      .slice(1)
      .forEach((point, index) => (point.above.push(edge.chain[index]), edge.chain[index].below.push(point)));
  }
  for (const layer of layers)
    settle(
      layer,
      layer.map(() => 0),
    );
  for (let sweep = 0; sweep < 2 * SWEEPS; sweep++) {
    const pulls = (point) =>
      sweep >= SWEEPS ? [...point.above, ...point.below] : sweep % 2 ? point.below : point.above;
    for (const layer of sweep % 2 ? layers.toReversed() : layers) {
      for (const point of layer)
        point.goal = pulls(point).length ? mean(pulls(point).map((other) => other.x)) : point.x;
      layer.sort((a, b) => a.goal - b.goal);
      settle(
        layer,
        layer.map((point) => point.goal),
      );
    }
  }
  let y = BAND_PX;
  const rows = layers.map((layer, index) => {
    if (bands.some((band) => band.top === index)) y += BAND_PX;
    const row = { top: y, bottom: y + Math.max(...layer.map((point) => point.height)) };
    for (const point of layer) point.y = (row.top + row.bottom - point.height) / 2;
    y = row.bottom + LAYER_GAP_PX + (bands.some((band) => band.bottom === index) ? BAND_PX : 0);
    return row;
  });
  const exits = edges.map(({ chain }) => ({ node: chain[0], towards: chain[1] }));
  const entries = edges.map(({ chain }) => ({ node: chain.at(-1), towards: chain.at(-2) }));
  [exits, entries].forEach(spreadPorts);
  edges.forEach((edge, index) => {
    const [exit, entry] = [exits[index], entries[index]];
    const through = edge.chain.slice(1, -1).flatMap((bend) => [
      [bend.x, rows[bend.layer].top],
      [bend.x, rows[bend.layer].bottom],
    ]);
    const [leaves, arrives] = [rows[exit.node.layer].bottom, rows[entry.node.layer].top];
    edge.points = [
      [exit.x, exit.node.y + exit.node.height],
      [exit.x, leaves],
      ...through,
      [entry.x, arrives],
      [entry.x, entry.node.y],
    ];
  });
  const points = layers.flat();
  const left =
    points.reduce((least, point) => Math.min(least, point.x - point.width / 2), Infinity) - 2 * BAND_PX;
  const right =
    points.reduce((most, point) => Math.max(most, point.x + point.width / 2), -Infinity) + 2 * BAND_PX;
  for (const band of bands)
    Object.assign(band, {
      y: rows[band.top].top - 2 * BAND_PX,
      bottom_y: rows[band.bottom].bottom + BAND_PX,
    });
  return { bands, left, width: right - left, height: y - LAYER_GAP_PX + BAND_PX };
}
