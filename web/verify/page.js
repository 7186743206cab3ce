
// The verifier is Go's, from ../wasm. This file only feeds it and words its verdicts.
const verifier = (async () => {
  const gzip = Uint8Array.fromBase64?.(verifierGzip) ?? Uint8Array.from(atob(verifierGzip), (c) => c.charCodeAt(0));
  const wasm = await new Response(new Blob([gzip]).stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
  const go = new Go();
  go.run((await WebAssembly.instantiate(wasm, go.importObject)).instance);
  return globalThis.sliceproofVerify;
})();

// Each kind of verdict: its colour, its heading and what it means.
const verdicts = {
  "verified": ["good", "Verified", "The model with your commitment gave this result for this request."],
  "unpinned": ["warn", "Not yet verified: which model should it be?",
    "The proof holds for the model that the receipt itself names. Anyone can make such a receipt, with a model of their own. " +
    "Enter the commitment that you expect, above."],
  "false": ["bad", "Rejected: the proof does not hold",
    "The receipt was cut short, altered, damaged or forged. Don't rely on anything in it."],
  "other-model": ["bad", "Rejected: it is for another model",
    "The receipt does not come from the model whose commitment you entered. It may be from another version."],
  "other-request": ["bad", "Rejected: it is for another claim",
    "The proof holds, but not for the request file that you added. Add the right one, or remove it."],
  "no-salt": ["warn", "Not verified: the request file has no salt",
    "It does not match the receipt. A claim that was sent with submit has a salt, and the command sliceproof salt adds it to the file."],
  "other-tenant": ["bad", "Rejected: it is for another insurer", "The proof holds, but the receipt does not have the name that you entered."],
  "not-logged": ["bad", "Rejected: the log is not shown to hold it",
    "The score is right for the model, but the inclusion file is not for this receipt, or was not signed by this log's key."],
  "bad-log-key": ["warn", "Not yet verified: whose log should it be in?", "To check the inclusion file, enter the log's key above."],
  "malformed": ["bad", "Rejected: this is not a whole receipt", "The file is something else, or was damaged on its way."],
  "bad-commitment": ["warn", "That is not a model commitment", "A commitment is 64 characters of 0-9 and a-f."],
  "bad-request": ["warn", "The request file can't be read", "It should be one request in JSON, with its salt. The command sliceproof salt makes that from a table, or a file of many."],
  "too-many": ["warn", "One receipt at a time", "To check a folder of them, use the command sliceproof audit."],
  "too-many-others": ["warn", "One request file and one inclusion file at a time", "Add those that belong to the receipt."],
  "no-receipt": ["warn", "Now add the receipt", "Its name usually ends in .receipt."],
  "bulk": ["warn", "That is a folder or a list, and not one receipt",
    "To check all of a folder's receipts, use the command sliceproof audit. To take one out, use sliceproof extract."],
  "mistyped-log-key": ["warn", "That is not a log's key", "Copy all of it, as the operator gave it."],
  "broken": ["warn", "The check could not be run", "That says nothing about the receipt. Reload, or try a newer browser."],
};

// More than any receipt or request, so that a huge file is rejected without being read.
const maxBytes = 64 << 20;
const bytesOf = async (file) => new Uint8Array(await file.slice(0, maxBytes).arrayBuffer());

let receipt = null, request = null, inclusion = null, latest = 0;

function choose(files, hasFolder = false) {
  const isList = (file) => /(^|\.)receipts\.jsonl(\.zst)?$/i.test(file.name);
  if (hasFolder || files.some(isList)) return refuse("bulk");
  const isRequest = (file) => /\.(jsonl?|csv|tsv|parquet)$/i.test(file.name);
  const isInclusion = (file) => /\.(tlog-proof|inclusion)$/i.test(file.name);
  const requests = files.filter(isRequest), inclusions = files.filter(isInclusion);
  const receipts = files.filter((file) => !isRequest(file) && !isInclusion(file));
  // A request or inclusion file stays until it is removed or replaced. If a new receipt made the page
  // forget it, the verdict could be green for a claim that was never checked.
  request = requests[0] ?? request;
  inclusion = inclusions[0] ?? inclusion;
  if (receipts.length > 1) return refuse("too-many");
  if (requests.length > 1 || inclusions.length > 1) return refuse("too-many-others");
  receipt = receipts[0] ?? receipt;
  return check();
}

function refuse(kind) {
  receipt = null;
  return check().then(() => show({ kind }));
}

async function check() {
  const turn = ++latest;
  $("chosen").textContent = [receipt, request, inclusion].filter(Boolean).map((file) => file.name).join(" and ");
  $("remove").hidden = !request;
  $("log").hidden = $("remove-inclusion").hidden = !inclusion;
  $("verdict").className = "";
  $("verdict").replaceChildren(receipt ? "Checking…" : "");
  if (!receipt) return (request || inclusion) && show({ kind: "no-receipt" });
  const start = performance.now();
  let verdict;
  try {
    const [verify, file, claim, proof] = await Promise.all(
      [verifier, bytesOf(receipt), request && bytesOf(request), inclusion && bytesOf(inclusion)]);
    if (turn !== latest) return;
    verdict = JSON.parse(verify(file, $("model").value.trim().toLowerCase(), claim, proof, $("log-key").value));
    const tenant = $("tenant").value;
    if (tenant && verdict.result && verdict.result.tenant !== tenant) verdict = { kind: "other-tenant", detail: `it is for ${ascii(verdict.result.tenant)}` };
    if (verdict.kind === "other-request" && verdict.unsalted) verdict.kind = "no-salt";
    if (verdict.kind === "bad-log-key" && $("log-key").value.trim()) verdict.kind = "mistyped-log-key";
  } catch (error) {
    verdict = { kind: "broken", detail: String(error) };
  }
  if (turn === latest) show(verdict, performance.now() - start);
}

function show({ kind, detail, result, logged }, milliseconds) {
  const [colour, heading, meaning] = verdicts[kind];
  $("verdict").className = `card ${colour}`;
  $("verdict").replaceChildren(html("h2", {}, heading), html("p", {}, meaning));
  if (detail) $("verdict").append(html("p", { class: "quiet small" }, `For specialists: ${detail}`));
  if (kind === "unpinned") {
    // Enough to find the model in one's records, and too little to paste above.
    $("verdict").append(html("p", { class: "quiet small" },
      `It says that it is for request ${result.id} of ${ascii(result.tenant)}, and a model that begins ${result.model_commitment.slice(0, 12)}.`));
  }
  if (kind === "verified") {
    const marked = (unknown) => (result.saturated ?? []).filter((s) => s.index >= 0 && !!s.unknown === unknown)
      .map((s) => `${ascii(s.input)}[${s.index}]${s.near ? ` (near ${ascii(s.near)})` : ""}`).join(", ");
    if (marked(false)) {
      $("verdict").append(html("p", {},
        `The claim is outside the model's range at ${marked(false)}. The model saw the nearest value inside it.`));
    }
    if (result.saturated?.some((s) => s.index < 0)) {
      $("verdict").append(html("p", {}, "The result is marked, so its outputs may mean nothing: a value in the model overflowed or is undefined."));
    }
    if (marked(true)) {
      $("verdict").append(html("p", {}, `The claim has a category that the model doesn't know at ${marked(true)}.`));
    }
    if (logged?.retired_key) {
      $("verdict").className = "card warn";
      $("verdict").append(html("p", {},
        "Only a retired key signed the inclusion file. If that key may have been stolen, ask for the file again."));
    }
    $("verdict").append(facts(result, logged), html("p", { class: "quiet small" },
      `Checked in ${Math.round(milliseconds)} ms. The proof has ${result.security_bits} bits of soundness: that is for its weakest round, grinding included, if the hash is ideal.`));
  }
}

function facts(result, logged) {
  const row = (name, ...value) => [html("dt", {}, name), html("dd", {}, value)];
  return html("dl", {},
    result.outputs.map((t) => row(legible(t.name), html("strong", { class: "score" }, t.data.map(t.datatype === "FP32" ? shortest : (v) => legible(String(v ?? NaN))).join(", ")))),
    row("Insurer", ascii(result.tenant)),
    row("Request", result.id),
    row("Input", html("code", {}, result.input_commitment), html("div", { class: "quiet small" },
      request ? `This is the commitment to the input in ${request.name}.`
        : "This is the commitment to the input. Add the request file to see whether it is your claim's.")),
    row("Model", html("code", {}, result.model_commitment)),
    row("Log", html("div", { class: "quiet small" }, logged
      ? `The operator has signed that the network gave this very receipt, at ${logged.time}, as entry ${logged.segment} of its log. ` +
        "It can't now drop or change it without contradicting that signature."
      : "Add the inclusion file to see whether the network gave this receipt. Anyone with the model can make one.")));
}

const escaped = (character) => character.split("").map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`).join("");

// legible quotes any text but a plain word, and spells out what can't be seen.
const legible = (text) => (/^[\p{L}\p{N}_.:+-]+$/u.test(text) ? text : JSON.stringify(text)).replace(/(?! )[\p{C}\p{Z}\p{DI}]/gu, escaped);

// ascii also keeps a letter of another alphabet from passing for one of ours.
const ascii = (text) => legible(text).replace(/[^ -~]/g, escaped);

// shortest spells a float32 as the command line does: in the fewest digits that name it.
function shortest(value) {
  if (value === null) return NaN;
  for (let digits = 1; digits < 10; digits++) {
    const rounded = Number(value.toPrecision(digits));
    if (Math.fround(rounded) === value) return rounded;
  }
  return value;
}

$("model").addEventListener("input", check);
$("tenant").addEventListener("input", check);
$("log-key").addEventListener("input", check);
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
for (const type of ["dragover", "dragleave", "drop"]) {
  addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    $("drop").classList.toggle("over", type === "dragover");
    if (type === "drop") choose([...event.dataTransfer.files], [...event.dataTransfer.items].some((item) => item.webkitGetAsEntry()?.isDirectory));
  });
}
