
// Both charts cover the last ten minutes, in steps of five seconds.
const span = 600, step = 5;

// chart draws the axes up to at least most, and then marks(x, y). The scale x takes
// an age in seconds.
function chart(most, marks) {
  const width = 560, height = 160, left = 38, right = 12, top = 14, bottom = 20;
  const unit = 10 ** Math.floor(Math.log10(most));
  const ceiling = unit * [1, 2, 4, 6, 8, 10].find((n) => n * unit >= most);
  const x = (age) => width - right - (age / span) * (width - left - right);
  const y = (value) => height - bottom - (value / ceiling) * (height - top - bottom);
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" },
    [0, ceiling / 2, ceiling].map((value) => [
      svg("line", { x1: x(span), x2: x(0), y1: y(value), y2: y(value) }),
      svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, value.toLocaleString()),
    ]),
    [[span, "10 min ago", "start"], [span / 2, "5 min ago", "middle"], [0, "now", "end"]].map(([age, label, anchor]) =>
      svg("text", { x: x(age), y: height - 4, "text-anchor": anchor }, label)),
    marks(x, y));
}

// loadChart stacks each step's answers. The newest step comes first.
function loadChart(steps) {
  const layers = { accepted: "work", busy: "warn", unavailable: "bad" };
  const rate = (answers, answer) => (answers[answer] ?? 0) / step;
  const most = Math.max(1, ...steps.map((answers) => sum(Object.keys(layers), (answer) => rate(answers, answer))));
  return chart(most, (x, y) => steps.map((answers, i) => {
    let below = 0;
    return Object.entries(layers).filter(([answer]) => answers[answer]).map(([answer, state]) => {
      const value = rate(answers, answer);
      below += value;
      return svg("rect", { class: state, x: x((i + 1) * step), width: x(0) - x(step) - 1, y: y(below), height: y(0) - y(value) },
        svg("title", {}, `${value} ${answer} a second`));
    });
  }));
}

// The deadline is drawn only once latencies near it, or those around the target could not be told apart.
function latencyChart(latencies, target, deadline) {
  const slowest = Math.max(target, ...latencies.map((l) => l.slowest_seconds));
  const most = 3 * slowest < deadline ? 1.5 * slowest : Math.max(deadline, slowest);
  const limit = (x, y, name, state, at) => [
    svg("line", { class: `${state} limit`, x1: x(span), x2: x(0), y1: y(at), y2: y(at) }),
    svg("text", { x: x(span) + 4, y: y(at) + (at < 0.9 * most ? -4 : 13) }, `${name}, ${at} s`), // above the latencies, if it fits
  ];
  return chart(most, (x, y) => [
    limit(x, y, "target", "warn", target),
    deadline <= most ? limit(x, y, "deadline", "bad", deadline) : [],
    latencies.map((l) => svg("g", { class: l.late ? "bad" : "good" },
      svg("title", {}, `${l.requests} requests: mean ${seconds(l.mean_seconds)}, slowest ${seconds(l.slowest_seconds)}`),
      svg("line", { x1: x(l.age_seconds), x2: x(l.age_seconds), y1: y(l.mean_seconds), y2: y(l.slowest_seconds), "stroke-width": 2 }),
      svg("circle", { cx: x(l.age_seconds), cy: y(l.mean_seconds), r: 2.5 }))),
  ]);
}
