// A user of the npm package, which is compiled strictly against its types. npm_test.go writes given.mts.
import { Rejected, verify, type Expected } from "sliceproof-verify";
import given from "./given.mjs";

function equal(got: unknown, want: unknown): void {
  if (JSON.stringify(got) !== JSON.stringify(want)) throw new Error(`got ${JSON.stringify(got)}, want ${JSON.stringify(want)}`);
}

const decode = (text: string) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
const { model, request, inclusion, logKey, dated, witness } = given;
const receipt = decode(given.receipt);
const forged = receipt.slice();
forged[forged.length - 1000] ^= 1;

const refusals: [Rejected["kind"] | "TypeError", Uint8Array, Expected][] = [
  ["false", forged, { model }],
  ["malformed", new Uint8Array(), { model }],
  ["other-model", receipt, { model: given.otherModel }],
  ["other-request", receipt, { model, tenant: "insurer-02" }],
  ["other-request", receipt, { model, id: "" }],
  ["other-request", receipt, { model, inputCommitment: model }],
  ["other-request", receipt, { model, request: given.otherRequest }],
  ["other-request", receipt, Object.assign(Object.create({ tenant: "insurer-02" }), { model })],
  ["other-request", receipt, new (class { model = model; get tenant() { return "insurer-02"; } })()],
  ["other-request", decode(given.line), { model: given.otherModel, request: given.lineRequest }],
  ["other-request", decode(given.line), { model: given.otherModel, request: given.lineRequest.replace("{", '{"line_of_job":"other.0",'), id: "npm.0/claim-0" }],
  ["bad-request", receipt, { model, request: "" }],
  ["not-logged", receipt, { model, inclusion: "", logKey }],
  ["bad-log-key", receipt, { model, inclusion, logKey: "" }],
  ["not-witnessed", receipt, { model, inclusion, logKey, witness }],
  ["not-witnessed", receipt, { model, inclusion: dated, logKey, witness, loggedBefore: "2020-01-01" }],
  ["bad-witness", receipt, { model, witness }],
  ["bad-witness", receipt, { model, inclusion: dated, logKey, witness: "" }],
  ["bad-witness", receipt, { model, inclusion: dated, logKey, loggedBefore: "2099-01-01" }],
  ["TypeError", receipt, { model, inclusion: dated, logKey, witness, loggedBefore: "soon" }],
  ["TypeError", receipt, { model: "" }],
  ["TypeError", receipt, { model, logKey }],
  ["TypeError", receipt, { model, tenant: undefined }],
  // @ts-expect-error
  ["TypeError", receipt, { model, tennant: "insurer-02" }],
  // @ts-expect-error
  ["TypeError", receipt, {}],
  // @ts-expect-error
  ["TypeError", "claim-0.receipt", { model }],
];
for (const [want, file, expected] of refusals) {
  equal(await verify(file, expected).catch((e: Error) => (e instanceof Rejected ? e.kind : e.name)), want);
}

const long = new Uint8Array((64 << 20) + 1);
for (const [file, expected] of [[long, {}], [receipt, { request: long }], [receipt, { inclusion: long, logKey }]] as const) {
  equal(await verify(file, { model, ...expected }).catch((e: Error) => e.message), "a file is longer than any of its kind");
}
const zeros = `{"inputs":[${"0,".repeat(6 << 20)}0]}`;
equal(await verify(receipt, { model, request: zeros }).catch((e: Rejected) => e.kind), "bad-request");

// A call with no arguments ends the verifier, as a lack of memory would. The checks below then need another.
equal((globalThis as unknown as { sliceproofVerify(): unknown }).sliceproofVerify(), undefined);
await new Promise((resolve) => setTimeout(resolve));

const inputCommitment = given.result.input_commitment;
const { logged, ...result } = await verify(receipt, { model, tenant: "insurer-01", id: "claim-0", inputCommitment, request, inclusion, logKey });
equal(result, given.result);
equal((await verify(receipt, { model })).text, given.text);
equal(logged?.checkpoint.origin.startsWith(logKey.split("+")[0]), true);
equal((await verify(decode(given.oldReceipt), { model: given.oldModel })).model_commitment, given.oldModel);
await verify(decode(given.line), { model: given.otherModel, request: given.lineRequest, id: "npm.0/claim-0" });
const { witnessed_at } = await verify(receipt, { model, inclusion: dated, logKey, witness, loggedBefore: "2099-01-01T00:00:00+01:00" });
equal(Math.abs(Date.parse(witnessed_at ?? "") - Date.now()) < 3600e3, true);
