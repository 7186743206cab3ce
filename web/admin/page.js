
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
const count = (n) => (n ?? 0).toLocaleString(undefined, { maximumFractionDigits: n < 10 ? 1 : 0 });
const seconds = (s) => `${count(s)} s`;
const hoursSince = (time) => Math.max(0, Date.now() - Date.parse(time)) / 3.6e6;
const dot = (state, text) => html("span", { class: `dot ${state}` }, text);
const quiet = (text) => html("p", { class: "quiet small" }, text);
const partialCounts = () => quiet("Some counts may be missing: a gateway does not answer, or started less than ten minutes ago.");
const short = (commitment) => html("code", { title: commitment }, commitment.slice(0, 12));

function table(headings, rows, ifNone) {
  if (!rows.length) return quiet(ifNone);
  const line = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("table", {}, line("th", headings), rows.map((cells) => line("td", cells)));
}

// Each function here fills the element of its name from GET /v1/admin/overview.
const panels = {
  summary: ({ status }) => [
    !status.ready ? dot("bad", "not ready") : status.warnings.length ? dot("warn", "ready, with warnings") : dot("good", "ready"),
    status.redundant ? dot("good", "redundant") : dot("warn", "not redundant"),
    status.nodes.some((n) => n.zone) && (status.zone_redundant ? dot("good", "any zone may be lost") : dot("warn", "no zone to spare")),
    status.last_backup ? dot(status.warnings.some((w) => w.about === "backup") ? "warn" : "good", `backed up ${count(hoursSince(status.last_backup))} h ago`) : dot("idle", "no backup"),
    html("span", { class: "quiet" }, `seen from ${status.gateway}`),
  ],

  warnings: ({ status }) => status.warnings.map((w) => html("li", {}, html("strong", {}, `${w.about}: `), w.text)),

  figures({ status, load, scheduler, deadline_seconds: deadline }) {
    const figure = (value, label, state = "") =>
      html("div", { class: state }, html("strong", {}, value), html("span", { class: "quiet small" }, label));
    const recent = load.slice(1, 3); // the newest step is not over
    const rate = (answer) => sum(recent, (answers) => answers[answer] ?? 0) / (recent.length * step);
    const rates = [figure(count(rate("accepted")), "accepted a second"), figure(count(rate("busy")), "busy a second", rate("busy") ? "warn" : "")];
    if (!scheduler) return [...rates, figure("none", "scheduler", "bad")];
    const late = sum(scheduler.latencies, (l) => l.late), all = sum(scheduler.latencies, (l) => l.requests);
    return [
      ...rates,
      figure(count(scheduler.open), "open requests"),
      ...["live", "standard", "bulk"].map((name) => figure(count(scheduler.open_by_class?.[name] ?? 0), `of them ${name}`)),
      figure(count(scheduler.open_jobs), "open jobs"),
      figure(seconds(scheduler.oldest_seconds), "age of the oldest that is not bulk", scheduler.oldest_seconds > deadline ? "bad" : ""),
      figure(seconds(scheduler.backlog_seconds), "backlog of work that is not bulk"),
      figure(count(late), `late, of the last ${count(all)}`, late ? "bad" : ""),
      figure(seconds(status.target_latency_seconds), "target latency"),
      figure(`${count(status.bytes_per_day / 1e9)} GB`, "a day in each store, at this rate"),
    ];
  },

  load: ({ load, partial }) => [loadChart(load), partial && partialCounts()],
  latency: ({ status, scheduler }) => latencyChart(scheduler?.latencies ?? [], status.target_latency_seconds, status.deadline_seconds),
  waiting: ({ status }) => table(["Requests", "Waiting for"], status.waiting.map((w) => [count(w.requests), w.for]),
    status.scheduler ? "None." : "Unknown, since no scheduler answers."),

  batches({ scheduler }) {
    if (!scheduler?.batches.length) return quiet(scheduler ? "None." : "No scheduler answers.");
    return scheduler.batches.map((b) => html("div", { class: "batch" },
      html("div", { class: "row small" },
        html("strong", {}, b.trial ? "Trial of a new version" : `${count(b.requests)} of ${count(b.rows)} rows filled`),
        short(b.model),
        !b.trial && html("span", {}, `oldest ${seconds(b.age_seconds)}`),
        html("span", {}, `${b.tasks.filter((t) => t.state === "done").length} of ${b.tasks.length} tasks done`)),
      tree(b.tasks),
      b.tasks.filter((t) => t.state === "late").slice(0, 5).map(({ kind, index, provers: [first, ...others] }) =>
        quiet(`${kind} ${index} is straggling on ${first}${others.length ? `, with a second copy on ${others.join(" and ")}` : ""}`))));
  },

  nodes({ status, gateways, scheduler: snapshot }) {
    const down = status.nodes.filter((n) => !n.up && n.role !== "store" && n.role !== "gateway").map((n) =>
      n.role !== "prover" ? [dot("bad", n.name), "unreachable"]
        : snapshot ? [dot("bad", n.name), "not heard from"] : [dot("warn", n.name), "unknown, since no scheduler answers"]);
    const provers = snapshot?.provers ?? [];
    const store = (s) => [
      dot(s.phase === "unreachable" || s.full ? "bad" : s.quorum && s.caught_up ? "good" : "warn", s.name),
      s.phase === "unreachable" ? html("span", { title: s.detail }, s.phase)
        : [s.phase, !s.quorum ? "no quorum" : !s.caught_up && "catching up", s.full && "disk full", `${count(s.segments)} segments`, s.detail]
          .filter(Boolean).join(", "),
    ];
    const gateway = (g) =>
      !g.reachable ? [dot("bad", g.name), "unreachable"]
        : status.nodes.some((n) => n.name === g.name && n.refusing) ? [dot("bad", g.name), "refusing work"] : [dot("good", g.name), "serving"];
    const scheduler = status.scheduler ? [dot("good", status.scheduler), "the scheduler"] : [dot("bad", "scheduler"), "none is elected"];
    const sealers = [dot(status.sealers ? "good" : "bad", "sealers"), `${status.sealers} live`];
    const prover = (p) =>
      p.banned_seconds ? [dot("bad", p.name), `banned for wrong answers, for another ${seconds(p.banned_seconds)}`]
        : p.resting_seconds ? [dot("warn", p.name), `rested for not delivering, for another ${seconds(p.resting_seconds)}`]
          : [dot("good", p.name), `${p.tasks} of ${p.slots} slots busy`];
    // Among a thousand provers, those in trouble must come first.
    const fine = (p) => !(p.banned_seconds || p.resting_seconds);
    provers.sort((a, b) => fine(a) - fine(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
    return table(["Node", "State"], [...down, ...status.stores.map(store), ...gateways.map(gateway),
      ...(status.witnesses ?? []).filter((w) => w.problem).map((w) => [dot("bad", w.url), w.problem]), scheduler, sealers, ...provers.map(prover)]);
  },

  zones({ status: { nodes } }) {
    const distinct = (field) => [...new Set(nodes.map((n) => n[field] ?? ""))].sort();
    const cell = (zone, role) => {
      const there = nodes.filter((n) => (n.zone ?? "") === zone && n.role === role), up = there.filter((n) => n.up).length;
      return there.length ? dot(up === there.length ? "good" : up ? "warn" : "bad", `${up} of ${there.length}`) : "";
    };
    return table(["Zone", ...distinct("role").map((role) => `${role}s`)],
      distinct("zone").map((zone) => [zone || "none", ...distinct("role").map((role) => cell(zone, role))]));
  },

  tenants({ tenants, partial }) {
    const refusals = ["busy", "unavailable", "invalid", "conflict"];
    const refused = ([, answers]) => sum(refusals, (answer) => answers[answer] ?? 0);
    const cell = (n) => (n ? count(n) : html("span", { class: "quiet" }, "–"));
    return [table(["Tenant", "Accepted", "Busy", "Unavailable", "Invalid", "Conflict"],
      Object.entries(tenants).sort((a, b) => refused(b) - refused(a)).map(([name, answers]) =>
        [name, ...["accepted", ...refusals].map((answer) => cell(answers[answer]))]),
      partial ? "None are known." : "No tenant has submitted anything."), partial && partialCounts()];
  },

  versions: ({ status, scheduler }) => table(["Model", "Commitment", "State", "Queued", "Capacity a second"],
    status.models.flatMap((m) => [...m.versions.toReversed(), ...m.retired ?? []].map((version) => {
      const queue = scheduler?.models.find((v) => v.commitment === version);
      const canaries = Object.keys(m.canary ?? {}).filter((tenant) => m.canary[tenant] === version);
      const state = version === m.active ? dot("good", "active")
        : canaries.length ? dot("good", `active for ${canaries.join(", ")}`) : dot("idle", m.versions.includes(version) ? "published" : "retired");
      return [m.name, html("code", {}, version), queue?.refused ? dot("bad", `refused: ${queue.refused}`) : state,
        queue ? count(queue.queued) : "", queue ? count(queue.capacity_per_second) : ""];
    })),
    status.ready || status.stores.some((s) => s.quorum) ? "No model has been published." : "Unknown, since the stores do not answer."),
};

function render(overview) {
  for (const [id, panel] of Object.entries(panels)) patch($(id), fill($(id).cloneNode(), {}, [panel(overview)]));
}

// patch replaces only what has changed. Redrawing the rest would take away a tooltip, or the selection of one who is copying a commitment.
function patch(old, fresh) {
  if (!old.cloneNode().isEqualNode(fresh.cloneNode())) return old.replaceWith(fresh);
  const [olds, freshes] = [[...old.childNodes], [...fresh.childNodes]];
  if (olds.length !== freshes.length) return old.replaceChildren(...freshes);
  olds.forEach((child, i) => patch(child, freshes[i]));
}

function askForToken(reason) {
  sessionStorage.removeItem("token");
  $("trouble").textContent = reason;
  $("summary").replaceChildren();
  $("live").hidden = true;
  $("login").hidden = false;
  $("token").focus();
}

// doubt takes back all that says that the cluster is well.
function doubt(reason) {
  $("summary").replaceChildren();
  $("trouble").textContent = reason;
  $("live").className = "stale";
}

let timer;

async function poll() {
  const token = sessionStorage.getItem("token");
  if (!token) return askForToken("");
  const overdue = setTimeout(doubt, 3000, "This gateway has not answered for 3 s. Still waiting.");
  try {
    const response = await fetch("v1/admin/overview", {
      headers: { Authorization: `Bearer ${encodeURI(token)}` }, signal: AbortSignal.timeout(10_000),
    });
    if (response.status === 401 || response.status === 403) return askForToken("That is not the admin's token.");
    const body = await response.json();
    if (response.ok) render(body); else $("summary").replaceChildren();
    $("trouble").textContent = response.ok ? "" : `The gateway says: ${body.detail}. Trying again.`;
    $("live").className = "";
    $("live").hidden = !response.ok;
    $("login").hidden = response.ok; // since it may be unable to check this token
  } catch (error) {
    doubt(`This gateway does not answer (${error.message}). Trying again.`);
  } finally {
    clearTimeout(overdue);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, 1000);
}

$("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("token").value.trim());
  $("token").value = "";
  $("login").hidden = true;
  poll();
});
poll();
