
// The verifier is Go's, from ../wasm. It gives each verdict and its words, and this file only feeds it and lays them out.
const verifier = (async () => {
  const gzip = Uint8Array.fromBase64?.(verifierGzip) ?? Uint8Array.from(atob(verifierGzip), (c) => c.charCodeAt(0));
  const wasm = await new Response(new Blob([gzip]).stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
  const go = new Go();
  go.run((await WebAssembly.instantiate(wasm, go.importObject)).instance);
  return globalThis.sliceproofVerify;
})();

// What the page says when it has nothing to ask the verifier: the heading, and what it means.
const obstacles = {
  "too-many": ["One receipt at a time", "To check a folder of them, use the command sliceproof audit."],
  "too-many-others": ["One request file and one inclusion file at a time", "Add those that belong to the receipt."],
  "no-receipt": ["Now add the receipt", "Its name usually ends in .receipt."],
  "bulk": ["That is a folder or a list, and not one receipt",
    "To check all of a folder's receipts, use the command sliceproof audit. To take one out, use sliceproof extract."],
  "broken": ["The check could not be run", "That says nothing about the receipt. Reload, or try a newer browser."],
};

// More than any receipt or request, so that a huge file is rejected without being read.
const maxBytes = 64 << 20;
const bytesOf = async (file) => new Uint8Array(await file.slice(0, maxBytes).arrayBuffer());

let receipt = null, request = null, inclusion = null, latest = 0;

// kindOf goes by how a file begins, since an editor or a mail program may have renamed it, and then by its name.
async function kindOf(file) {
  const start = await file.slice(0, 256).text().catch(() => "");
  // A request may be in UTF-16. JSON under a receipt's name is most likely a gateway's refusal, which was saved in its place.
  if (/^[\s\0\ufffd]*\{/.test(start) && !/\.receipt$/i.test(file.name)) return "request";
  if (start.startsWith("c2sp.org/tlog-proof") || /\.(tlog-proof|inclusion)$/i.test(file.name)) return "inclusion";
  return /\.(jsonl?|csv|tsv|parquet)$/i.test(file.name) ? "request" : "receipt";
}

let choosing = Promise.resolve(); // so that two drops count in their order

function choose(files, hasFolder = false) {
  const isList = (file) => /(^|\.)(receipts|results)\.jsonl(\.zst)?$/i.test(file.name);
  latest++;
  $("verdict").className = "";
  $("verdict").replaceChildren("Checking…");
  choosing = choosing.then(async () => {
    if (hasFolder || files.some(isList)) return refuse("bulk");
    const kinds = await Promise.all(files.map(kindOf));
    const [receipts, requests, inclusions] = ["receipt", "request", "inclusion"].map((kind) => files.filter((_, i) => kinds[i] === kind));
    // A request or inclusion file stays until it is removed or replaced. If a new receipt made the page
    // forget it, the verdict could be green for a claim that was never checked.
    if (requests.length === 1) [request] = requests;
    if (inclusions.length === 1) [inclusion] = inclusions;
    if (receipts.length > 1) return refuse("too-many");
    if (requests.length > 1 || inclusions.length > 1) return refuse("too-many-others");
    receipt = receipts[0] ?? receipt;
    return check();
  });
}

function obstacle(name, detail) {
  const [heading, meaning] = obstacles[name];
  return { tone: "warn", heading, meaning, detail };
}

function refuse(name) {
  receipt = null;
  return check().then(() => show(obstacle(name)));
}

// typed returns nothing for an empty field. No commitment, name or ID has a space at either end.
const typed = (id) => $(id).value.trim() || undefined;

async function check(event) {
  const turn = ++latest, isTyping = event?.type === "input";
  $("chosen").textContent = [receipt, request, inclusion].filter(Boolean).map((file) => file.name).join(" and ");
  $("remove").hidden = !request;
  $("log").hidden = $("remove-inclusion").hidden = !inclusion;
  $("verdict").className = "";
  $("verdict").replaceChildren(receipt ? "Checking…" : "");
  if (!receipt) return (request || inclusion) && show(obstacle("no-receipt"), isTyping);
  let verdict;
  try {
    const [verify, file, claim, proof] = await Promise.all(
      [verifier, bytesOf(receipt), request && bytesOf(request), inclusion && bytesOf(inclusion)]);
    if (turn !== latest) return;
    verdict = JSON.parse(verify(file,
      { model: typed("model")?.toLowerCase(), tenant: typed("tenant"), id: typed("id"), logKey: typed("log-key"),
        witness: inclusion ? typed("witness") : null, request: claim, inclusion: proof }));
  } catch (error) {
    verdict = obstacle("broken", String(error));
  }
  if (turn === latest) show(verdict, isTyping);
}

function show({ tone, heading, meaning, detail, facts, warnings = [], soundness }, isTyping = false) {
  const title = html("h2", {}, heading);
  $("verdict").className = `card ${tone}`;
  $("verdict").replaceChildren(title, html("p", {}, meaning), ...warnings.map((warning) => html("p", {}, html("strong", {}, "Warning: "), `${warning}.`)));
  if (detail) $("verdict").append(html("p", { class: "quiet small" }, `In detail: ${detail}`));
  if (facts) $("verdict").append(list(facts), html("p", { class: "quiet small" }, `The proof has ${soundness}.`));
  // Someone who is typing needs to see the field too.
  (isTyping ? title : $("verdict")).scrollIntoView({ block: "nearest" });
}

// isolated keeps each quoted name apart, since one that is written from right to left would reorder the numbers beside it.
const isolated = (text) => text.split(/("(?:[^"\\]|\\.)*")/).map((part, i) => (i % 2 ? html("bdi", {}, part) : part));

function list(facts) {
  const note = (text) => html("div", { class: "quiet small" }, text);
  const rows = (name, label, draw) => facts.filter((fact) => fact.name === name).map(({ value }) => [html("dt", {}, label), html("dd", {}, draw(isolated(value)))]);
  return html("dl", {},
    rows("output", "Output", (value) => html("strong", { class: "score" }, value)),
    rows("reasons", "Top reasons", (value) => [value, note("Each has raised the raw score by so much. The names are the model's publisher's.")]),
    rows("tenant", "Insurer", (value) => value),
    rows("id", "Request", (value) => value),
    rows("input", "Input", (value) => [html("code", {}, value), note(request ? `This is the commitment to the input in ${request.name}.`
      : "This is the commitment to the input. Add the request file to see whether it is your claim's.")]),
    rows("length", "Length", (value) => value),
    rows("model", "Model", (value) => html("code", {}, value)),
    rows("logged", "Logged", (value) => [value,
      note("The operator has signed that the network gave this very receipt. It can't now drop or change it without contradicting that signature.")]),
    rows("dated", "Dated", (value) => value),
    !inclusion && [html("dt", {}, "Log"), html("dd", {}, note("Add the inclusion file to see whether the network gave this receipt. Anyone with the model can make one."))]);
}

for (const field of ["model", "tenant", "id", "log-key", "witness"]) $(field).addEventListener("input", check);
$("remove-inclusion").addEventListener("click", () => {
  inclusion = null;
  check();
});
$("remove").addEventListener("click", () => {
  request = null;
  check();
});
$("files").addEventListener("change", ({ target }) => {
  choose([...target.files]);
  target.value = ""; // so that the same file can be chosen again
});
// The whole window takes a drop, since a near miss would make the browser leave the page.
for (const type of ["dragenter", "dragover", "dragleave", "drop"]) {
  addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    $("drop").classList.toggle("over", type === "dragenter" || type === "dragover");
    if (type === "drop") choose([...event.dataTransfer.files], [...event.dataTransfer.items].some((item) => item.webkitGetAsEntry()?.isDirectory));
  });
}
