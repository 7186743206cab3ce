
const taskStates = { waiting: "idle", running: "work", late: "warn", done: "good" };

// tree draws a batch from the bottom up: its forward pass, its slices and ends, and
// then the joins, each above the middle of its children.
function tree(tasks) {
  const width = 1100, left = 90, row = 26, box = 14;
  const runs = tasks.filter((t) => t.kind === "run");
  const nodes = tasks.filter((t) => t.kind !== "run").sort((a, b) => a.index - b.index); // children first
  const leaves = nodes.filter((t) => !t.children);
  const spread = (i, count) => left + ((i + 0.5) / count) * (width - left);

  const places = new Map();
  for (const t of nodes) {
    const below = (t.children ?? []).map((child) => places.get(child));
    places.set(t.index, t.children
      ? { x: sum(below, (p) => p.x) / below.length, level: 1 + Math.max(...below.map((p) => p.level)) }
      : { x: spread(leaves.indexOf(t), leaves.length), level: 1 });
  }
  const top = places.get(nodes.at(-1).index).level;
  const y = (level) => (top - level + 0.5) * row;

  const draw = (t, { x, level }, w) => svg("g", { class: taskStates[t.state] },
    svg("title", {}, `${t.kind} ${t.index}: ${t.state}${t.provers ? ", " + t.provers.join(" and ") : ""}`),
    svg("rect", { x: x - w / 2, y: y(level) - box / 2, width: w, height: box, rx: 3 }),
    t.provers?.length > 1 && svg("circle", { class: "copy", cx: x + w / 2 - 1, cy: y(level) - box / 2, r: 5 }));
  const leafWidth = Math.min(48, (0.8 * (width - left)) / leaves.length);

  return svg("svg", { viewBox: `0 0 ${width} ${(top + 1) * row}`, role: "img" },
    [[0, "forward pass"], [1, "slices, ends"], [2, "joins"], [top, "stack"]].filter(([level], i) => i === 3 || level < top).map(([level, label]) =>
      svg("text", { x: 0, y: y(level) + 4 }, label)),
    nodes.map((t) => (t.children ?? []).map((child) => {
      const from = places.get(t.index), to = places.get(child);
      return svg("line", { x1: from.x, y1: y(from.level), x2: to.x, y2: y(to.level) });
    })),
    runs.map((t, i) => draw(t, { x: spread(i, runs.length), level: 0 }, Math.max(1, (width - left) / runs.length - 3))),
    nodes.map((t) => draw(t, places.get(t.index), t.children ? Math.max(leafWidth, 24) : leafWidth)));
}
