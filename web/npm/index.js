// The verifier is Go's, compiled to WebAssembly. This file loads it, and checks what it is given.
import { webcrypto } from "node:crypto";
import { readFile } from "node:fs/promises";

export class Rejected extends Error {
  constructor(kind, message) {
    super(message);
    this.name = "Rejected";
    this.kind = kind;
  }
}

let loading;

async function load() {
  globalThis.crypto ??= webcrypto; // which Go needs, and Node 18 lacks
  await import("./wasm_exec.js");
  const go = new globalThis.Go();
  const { instance } = await WebAssembly.instantiate(await readFile(new URL("verifier.wasm", import.meta.url)), go.importObject);
  // It ends only if it runs out of memory. The next call then starts another.
  go.run(instance).then(() => {
    go._scheduledTimeouts.forEach((timer) => clearTimeout(timer)); // Each would throw, and so end the caller's process.
    loading = undefined;
  });
  return globalThis.sliceproofVerify;
}

const texts = ["model", "logKey", "tenant", "id", "inputCommitment", "witness", "loggedBefore"];
const files = ["request", "inclusion"];

// An option that is misspelt or undefined would switch a check off, so both are refused.
function check(receipt, expected) {
  if (!(receipt instanceof Uint8Array)) throw new TypeError("the receipt must be a Uint8Array or a Buffer");
  if (!/^[0-9a-f]{64}$/.test(expected?.model)) throw new TypeError("model must be a commitment: 64 lower-case hex digits");
  for (const [name, value] of Object.entries(expected)) {
    const isFile = files.includes(name);
    if (!isFile && !texts.includes(name)) throw new TypeError(`${name} is not one of ${[...texts, ...files].join(", ")}`);
    if (typeof value !== "string" && !(isFile && value instanceof Uint8Array)) {
      throw new TypeError(`${name} must be a string${isFile ? " or a Uint8Array" : ""}`);
    }
  }
  if ("inclusion" in expected !== "logKey" in expected) throw new TypeError("inclusion and logKey go together");
  const isTime = /^\d{4}-\d\d-\d\d(T[\d:.]+(Z|[+-]\d\d:\d\d))?$/.test(expected.loggedBefore) && !Number.isNaN(Date.parse(expected.loggedBefore));
  if ("loggedBefore" in expected && !isTime) throw new TypeError("loggedBefore must be like 2027-01-31 or 2027-01-31T09:00:00Z");
}

const bytes = (file) => (typeof file === "string" ? new TextEncoder().encode(file) : file ?? null);

export async function verify(receipt, options) {
  const expected = {}; // the caller may change its own while the verifier loads
  for (const name in options) expected[name] = options[name]; // inherited ones, which may be misspelt too
  for (const name of [...texts, ...files]) if (name in Object(options)) expected[name] = options[name]; // and a class's getters
  check(receipt, expected);
  const verifier = await (loading ??= load());
  const question = { ...expected, request: bytes(expected.request), inclusion: bytes(expected.inclusion) };
  if ("loggedBefore" in expected) question.loggedBefore = Date.parse(expected.loggedBefore);
  const { kind, detail, result, logged, witnessed_at, text, warnings = [] } = JSON.parse(verifier(receipt, question));
  if (kind !== "verified") throw new Rejected(kind, detail);
  // These two are not enumerable, so that the result's JSON is that of the command.
  return Object.defineProperties({ ...result, ...(logged && { logged }), ...(witnessed_at && { witnessed_at }) }, { text: { value: text }, warnings: { value: warnings } });
}
